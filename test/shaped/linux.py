#!/usr/bin/env -S python3 -B
"""Has Linux's own NFS client write through every floating address of a new cluster, and prints how long each file took.

    test/shaped/linux.py [OPTION OF run.py...] SHOAL

Give --floating and --frontend-link, and either --fault frozen-frontend, or slow front-ends.
One emulated machine has all the mounts, so keep the links to a few MB/s. It checks every byte, that each small change
takes effect once, and that no old write lands on a newer one. It needs what run.py does, and test/clients/with-linux-nfs --install.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import network
import nodes
import run

FILE_MIB = 10
TAP, GUEST_ADDRESS = "guest", "10.88.200.2/16"
FIRST_SERVER = "10.0.2.2/24"  # from which with-linux-nfs makes a mount of its own
NFS_PORT = nodes.FIRST_FRONTEND_PORT + 1


def in_guest(addresses: list[str]) -> None:
    subprocess.run(["busybox", "ip", "addr", "add", GUEST_ADDRESS, "dev", "eth0"], check=True)
    for address in addresses:
        os.makedirs(f"/mnt/{address}")
        options = f"addr={address},port={NFS_PORT},mountport={NFS_PORT},vers=3,proto=tcp,mountproto=tcp,nolock,nosharecache"
        subprocess.run(["busybox", "mount", "-i", "-t", "nfs", "-o", options, f"{address}:/", f"/mnt/{address}"], check=True)
    random = os.urandom(1 << 20)
    has_ended, changes = threading.Event(), dict.fromkeys(addresses, 0)

    def piece(address: str, number: int) -> bytes:
        return f"{address} {number}".encode().ljust(32) + random[32:]

    def save(address: str) -> float:
        with open(f"/mnt/{address}/{address}", "wb") as file:
            for number in range(FILE_MIB):
                file.write(piece(address, number))
        return round(time.monotonic() - began, 1)

    def longest_wait(address: str) -> float:
        """Makes small changes. A mkdir that took effect twice would fail."""
        longest, directory = 0.0, f"/mnt/{address}/{address}.small"
        os.mkdir(directory)
        with open(f"{directory}/last", "wb", buffering=0) as last:
            while not has_ended.wait(0.2):
                changes[address] += 1
                asked = time.monotonic()
                os.mkdir(f"{directory}/{changes[address]}")
                longest = max(longest, time.monotonic() - asked)
                os.pwrite(last.fileno(), b"%8d" % changes[address], 0)
                os.fsync(last)
        return round(longest, 1)

    def is_right(address: str) -> bool:
        path = f"/mnt/{addresses[-1 - addresses.index(address)]}/{address}"
        with open(f"{path}.small/last", "rb") as last:
            if int(last.read() or 0) != changes[address] or len(os.listdir(f"{path}.small")) != changes[address] + 1:
                return False
        with open(path, "rb") as file:
            return file.read() == b"".join(piece(address, number) for number in range(FILE_MIB))

    print("started", flush=True)
    began = time.monotonic()
    with ThreadPoolExecutor(2 * len(addresses)) as threads:
        waits = threads.map(longest_wait, addresses)
        saves = list(threads.map(save, addresses))
        has_ended.set()
        print(json.dumps({"saved_after_s": saves, "longest_wait_of_a_small_call_s": list(waits)}), flush=True)
        began = time.monotonic()
        if not all(threads.map(is_right, addresses)):
            raise SystemExit("a file is wrong")
        print(f"every byte was right, and read in {time.monotonic() - began:.1f} s")


def main() -> None:
    options = run.parse_options()
    if not options.floating:
        raise SystemExit("give --floating")
    run.enter_namespaces()
    with tempfile.TemporaryDirectory(prefix="shoal-shaped.", dir=options.dir) as directory, contextlib.ExitStack() as cleanup:
        if options.logs:
            cleanup.callback(run.keep_logs, directory, options.logs)
        cluster, enclosures = run.start_cluster(options, directory, cleanup)
        cluster.tool("export", "add", "/", "--network", "10.0.2.0/24", "--no-root-squash", cluster.seed_flag())
        network.batch([], "ip", [f"tuntap add {TAP} mode tap", f"link set {TAP} mtu {network.MTU} master {network.BRIDGE} up"])
        network.batch(cluster.frontend_machines[len(cluster.frontend_machines) // 2].enter, "ip", [f"addr add {FIRST_SERVER} dev eth0"])
        with open(cluster.path) as file:
            addresses = [frontend["nfs"].split(":")[0] for frontend in json.load(file)["frontends"]]
        run.start_disturbing(options, cluster, enclosures)
        boot = [f"{sys.path[0]}/../clients/with-linux-nfs", str(NFS_PORT), "/", "--"]
        job = ["/usr/bin/python3", "-B", os.path.abspath(__file__), "--in-guest", *addresses]
        guest = subprocess.Popen(boot + job, env=os.environ | {"NFS_GUEST_TAP": TAP, "NFS_GUEST_MEM": "1024"}, stdout=subprocess.PIPE, text=True)
        for line in guest.stdout:
            print(line, end="", flush=True)
            if line == "started\n" and options.fault:
                threading.Timer(options.fault_delay, run.strike, (options, cluster, enclosures)).start()
        print(f"shed {sum(cluster.values('shoal_shed_connections_total')):.0f}")
        sys.exit(guest.wait())


if sys.argv[1:2] == ["--in-guest"]:
    in_guest(sys.argv[2:])
else:
    main()
