"""Machines as network namespaces behind one switch, whose links can be held to a rate."""

import os
import random
import subprocess
import time

MTU = 9000
BRIDGE = "segment"
BUFFER_SECONDS = 0.5  # of each class of a port, at the rate that it was first given
EXPEDITED = "0xb8"  # the type of service that stands for DSCP 46
RAGGED_LEVELS = {0.25: 3, 0.6: 5}  # a share of the rate, and how many of 24 links have it
RAGGED_SECONDS = 3


def batch(prefix, program, commands):
    subprocess.run([*prefix, program, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Loopback:
    """Stands for every machine when there is no network."""

    address, clients, enter = "127.0.0.1", "127.0.0.0/8", []
    port = None


class Machine:
    """A namespace with a link to the switch, which is the caller's own namespace."""

    clients = "10.88.0.0/16"

    def __init__(self, number: int, is_bridged: bool = False) -> None:
        """Bridged machines share one Ethernet segment, on which addresses can float. Others are routed."""
        self.port, self.address, gateway = f"port{number}", f"10.88.{number}.2", f"10.88.{number}.1"
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.001)
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        batch([], "ip", [
            f"link add {self.port} up mtu {MTU} type veth peer eth0 mtu {MTU} netns {holder.pid}",
            f"link set {self.port} master {BRIDGE}" if is_bridged else f"addr add {gateway}/24 dev {self.port}",
        ])
        batch(self.enter, "ip", [
            "link set lo up",
            "link set eth0 up",
            f"addr add {self.address}/{16 if is_bridged else 24} dev eth0",
            f"route add default via {gateway}",
        ])

    def limit(self, mb_per_s, honours_mark, tcp_port=None):
        """Holds each direction of the link to a rate, or only the traffic of one TCP port."""
        for prefix, device, side in ([], self.port, "dport"), (self.enter, "eth0", "sport"):
            chosen = f"match ip {side} {tcp_port} 0xffff" if tcp_port else "match u32 0 0"
            commands = [f"qdisc add dev {device} root handle 1: htb direct_qlen 100000", *classes(device, mb_per_s)]
            commands += [f"qdisc add dev {device} parent 1:{n} bfifo limit {mb_per_s * BUFFER_SECONDS * 1e6:.0f}" for n in (2, 3)]
            if honours_mark:
                commands.append(f"filter add dev {device} protocol ip prio 1 u32 {chosen} match ip tos {EXPEDITED} 0xfc flowid 1:2")
            commands.append(f"filter add dev {device} protocol ip prio 2 u32 {chosen} flowid 1:3")
            batch(prefix, "tc", commands)

    def change_rate(self, mb_per_s: float) -> None:
        """Changes both directions of a link that has a limit, and keeps what waits in them."""
        batch([], "tc", classes(self.port, mb_per_s))
        batch(self.enter, "tc", classes("eth0", mb_per_s))

    def drop_everything(self) -> None:
        """Makes the machine vanish, with neither a reset nor an ICMP message to say so."""
        batch(self.enter, "ip", ["route replace blackhole default"])


def classes(device, mb_per_s):
    """Returns the commands that set a port's rate. Class 2 goes strictly before class 3."""
    ceiling = f"ceil {mb_per_s}mbps burst 128k cburst 128k quantum 65000"
    whole = f"class replace dev {device} parent 1: classid 1:1 htb rate {mb_per_s}mbps {ceiling}"
    return [whole] + [f"class replace dev {device} parent 1:1 classid 1:{n} htb rate {mb_per_s / 100}mbps prio {n} {ceiling}" for n in (2, 3)]


def bytes_into(machines: list[Machine]) -> int:
    """Returns what the switch has sent to the machines so far."""
    return port_counter(machines, column=9)


def bytes_out_of(machines: list[Machine]) -> int:
    """Returns what the switch has received from the machines so far."""
    return port_counter(machines, column=1)


def port_counter(machines: list[Machine], column: int) -> int:
    ports = {machine.port for machine in machines}
    with open("/proc/net/dev") as table:
        rows = [line.replace(":", " ").split() for line in table]
    return sum(int(row[column]) for row in rows if row[0] in ports)


def start_switch(has_bridge: bool) -> None:
    batch([], "ip", ["link set lo up", *[f"link add {BRIDGE} up mtu {MTU} type bridge"] * has_bridge])
    with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
        setting.write("1")


def keep_uneven(machines, mb_per_s, swing, period, seed):
    """Makes half of the links into the machines slower, and half quicker, so that their sum stays.

    The halves are drawn afresh in each period. Links change in threes, as if they shared a host.
    """
    dice = random.Random(seed)
    factors = [1 - swing, 1 + swing] * (len(machines) // 6)
    while True:
        dice.shuffle(factors)
        batch([], "tc", [command for n, m in enumerate(machines) for command in classes(m.port, mb_per_s * factors[n // 3])])
        time.sleep(period)


def ragged_levels(count: int) -> list[float]:
    """Returns the share of the full rate that each of so many ragged links has, slowest first."""
    slow = [level for level, of_24 in RAGGED_LEVELS.items() for _ in range(max(1, round(of_24 * count / 24)))]
    return slow + [1.0] * (count - len(slow))


def keep_ragged(machines: list[Machine], mb_per_s: float, seed: int) -> None:
    """Holds three links in 24 to a quarter of the rate, and five to 60%, as busy hosts hold back their guests.

    In each period one link of either kind changes places with one at the full rate, so that the sum stays.
    """
    dice = random.Random(seed)
    levels = ragged_levels(len(machines))
    dice.shuffle(levels)
    in_force = [1.0] * len(machines)
    while True:
        for machine, old, new in zip(machines, in_force, levels):
            if new != old:
                machine.change_rate(mb_per_s * new)
        in_force = list(levels)
        time.sleep(RAGGED_SECONDS)
        for kind in RAGGED_LEVELS:
            slow, full = (dice.choice([n for n, level in enumerate(levels) if level == k]) for k in (kind, 1.0))
            levels[slow], levels[full] = levels[full], levels[slow]
