#!/usr/bin/env -S python3 -B
"""Runs the training cycle once on a new cluster, with shaped links or pinned cores, and prints its figures as JSON.

    test/shaped/run.py [OPTION...] SHOAL [-- FLAG OF shoal bench train...]

scripts/data-path.sh has the usual settings, and docs/bench.md explains the figures. The load checks every byte.
All that this starts is in namespaces of its own. It needs curl, ip, tc, nsenter and unshare, and for mounts FUSE.
"""

import argparse
import contextlib
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable

import network
import nodes

FAULTS = ["throttled-server", "frozen-server", "killed-enclosure", "destroyed-enclosure", "frozen-frontend", "late-frontends"]
FROZEN_SECONDS = 20
THROTTLED_MB_PER_S = 2.5
PARITY_STRIPS, WIDEST_STRIPE = 2, 24


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    option = parser.add_argument
    option("shoal", type=os.path.abspath, help="the binary to measure")
    option("load", nargs="*", help="flags of shoal bench train")
    option("--loader", type=os.path.abspath, help="the binary that makes the load (default SHOAL)")
    option("--dir", default="/dev/shm", help="where to put the drives")
    option("--enclosures", type=int, default=24)
    option("--drives", type=int, default=1, help="in each enclosure")
    option("--drive-size", default="8GiB")
    option("--frontends", type=int, default=16)
    option("--frontend-flag", action="append", default=[], help="one more flag for each front-end")
    option("--protocol", choices=["nfs", "s3", "mount"], default="nfs")
    option("--mounts", type=int, default=4, help="native mounts, with write-behind, that share the clients")
    option("--mount-flag", action="append", default=[], help="one more flag for each mount")
    option("--link", type=float, default=0, help="MB/s of each enclosure's link, each way")
    option("--swing", type=float, default=0, help="make half the links in slower by this share, and half quicker")
    option("--period", type=float, default=0.5, help="seconds after which those halves are drawn again")
    option("--ragged", action="store_true", help="hold 3 links in 24 to 25%% and 5 to 60%%; one of each moves every 3 s")
    option("--seed", type=int, default=1, help="of the draws for --swing and --ragged")
    option("--slow", type=int, default=0, help="hold so many of the links to half the rate, for good")
    option("--frontend-link", type=float, default=0, help="MB/s of each front-end's link, each way")
    option("--slow-frontends", type=int, default=0, help="slow the first so many, by one or both of the next two options")
    option("--slow-frontend-link", type=float, default=0, help="MB/s of their links, each way")
    option("--slow-frontend-cpu", type=float, default=0, help="the share of every 100 ms for which they may run")
    option("--clients", type=int, default=1, help="machines that share the load, over NFS or S3")
    option("--slow-clients", type=int, default=0, help="give the last so many a slow link")
    option("--slow-client-link", type=float, default=0, help="MB/s of that, each way")
    option("--floating", type=int, default=0, help="floating addresses for each front-end; every client keeps to one")
    option("--ignore-mark", action="store_true", help="give the switch no priority class")
    option("--fault", choices=FAULTS, action="append", default=[],
           help="strikes during the last checkpoint, and may be repeated; with late-frontends, every second one starts only then")
    option("--fault-delay", type=float, default=0.3, help="seconds into that checkpoint")
    for role in "frontend", "enclosure", "load":
        option(f"--{role}-cores", help="as for taskset")
    option("--table", action="store_true", help="run bare relays too, and print where the time went on standard error")
    option("--logs", type=os.path.abspath, help="a directory for the nodes' logs at the end")
    option("--metrics", type=os.path.abspath, help="a file for the front-ends' metrics at the end")
    options = parser.parse_args()
    if options.swing and (not options.link or options.enclosures % 6):
        parser.error("--swing needs --link, and a multiple of six enclosures")
    if options.slow and (not options.link or options.swing):
        parser.error("--slow needs --link, and does not go with --swing")
    if options.ragged and (not options.link or options.swing or options.slow or options.enclosures < 4):
        parser.error("--ragged needs --link and four enclosures, and goes with neither --swing nor --slow")
    if bool(options.slow_frontends) != bool(options.slow_frontend_link or options.slow_frontend_cpu):
        parser.error("--slow-frontends goes with --slow-frontend-link or --slow-frontend-cpu")
    if not 0 <= options.slow_frontends <= options.frontends or not 0 <= options.slow_frontend_cpu < 1:
        parser.error("--slow-frontends must be at most --frontends, and --slow-frontend-cpu a share below 1")
    if bool(options.slow_clients) != bool(options.slow_client_link) or not 0 <= options.slow_clients < options.clients:
        parser.error("--slow-clients goes with --slow-client-link, and must be less than --clients")
    if options.clients > 1 and options.protocol == "mount":
        parser.error("--clients does not go with mounts")
    if "throttled-server" in options.fault and options.link:
        parser.error("--fault throttled-server does not go with --link")
    return options


def frontend_links(options: argparse.Namespace) -> list[float]:
    """Returns the MB/s of each front-end's link, or 0 where it has no limit."""
    slow = options.slow_frontend_link or options.frontend_link
    return [slow if n < options.slow_frontends else options.frontend_link for n in range(options.frontends)]


def late_frontends(options: argparse.Namespace) -> range:
    return range(1, options.frontends, 2)


def enclosure_links(options: argparse.Namespace) -> float:
    """Returns the MB/s of all the enclosures' links together."""
    if options.ragged:
        return options.link * sum(network.ragged_levels(options.enclosures))
    return options.link * (options.enclosures - options.slow / 2)


def start_cluster(options, directory, cleanup):
    """Returns the cluster, and its enclosures' machines."""
    network.start_switch(bool(options.floating))
    has_network = options.floating or options.link or options.fault or options.clients > 1 or any(frontend_links(options))
    count = options.enclosures + options.frontends + options.clients
    client, *machines = (network.Machine(n, bool(options.floating)) if has_network else network.Loopback for n in range(count))
    enclosures, others = machines[: options.enclosures], machines[options.enclosures :]
    frontends, more_clients = others[: options.frontends], others[options.frontends :]
    for machine in more_clients[len(more_clients) - options.slow_clients :]:
        machine.limit(options.slow_client_link, not options.ignore_mark)

    cluster = nodes.Cluster(options.shoal, directory, client)
    cluster.more_clients = more_clients
    cleanup.callback(cluster.stop)  # An enclosure would make its drive again while that is removed.
    for number, machine in enumerate(enclosures):
        if options.link:
            machine.limit(options.link / 2 if number < options.slow else options.link, not options.ignore_mark)
        cluster.add_enclosure(machine, options.enclosure_cores, options.drives, options.drive_size)
    cluster.format()
    cores_each = max(len(os.sched_getaffinity(0)) // options.frontends, 1)
    sharing = [] if options.frontend_cores else ["--crowded", f"--cpus={cores_each}"]
    for machine, link in zip(frontends, frontend_links(options)):
        if link:
            machine.limit(link, not options.ignore_mark)
        cluster.add_frontend(machine, options.frontend_cores, sharing + options.frontend_flag, bool(options.floating))
    if options.table:
        cluster.add_relays(options.loader or options.shoal)
    cluster.await_service()
    if options.floating:
        cluster.float_addresses(options.floating)
    if "late-frontends" in options.fault:
        cluster.stop_frontends(late_frontends(options))
    for _ in range(options.mounts if options.protocol == "mount" else 0):
        cluster.add_mount(options.load_cores, ["--write-behind", *options.mount_flag])
    return cluster, enclosures


def start_disturbing(options: argparse.Namespace, cluster: nodes.Cluster, enclosures: list[network.Machine]) -> None:
    """Starts whatever keeps changing the speed of links and front-ends."""

    def in_background(target: Callable[..., None], *arguments: object) -> None:
        threading.Thread(target=target, args=arguments, daemon=True).start()

    if options.swing:
        in_background(network.keep_uneven, enclosures, options.link, options.swing, options.period, options.seed)
    if options.ragged:
        in_background(network.keep_ragged, enclosures, options.link, options.seed)
    if options.slow_frontend_cpu:
        pids = [frontend["pid"] for frontend in cluster.file["frontends"][: options.slow_frontends]]
        in_background(nodes.keep_throttled, [p for p in cluster.processes if p.pid in pids], options.slow_frontend_cpu)


def strike(options, cluster, enclosures):
    victim = cluster.file["enclosures"][-1]
    server = victim["servers"][0]
    if "destroyed-enclosure" in options.fault:
        enclosures[-1].drop_everything()
    if {"destroyed-enclosure", "killed-enclosure"} & set(options.fault):
        for process in victim, *victim["servers"]:
            os.kill(process["pid"], signal.SIGKILL)
    if "late-frontends" in options.fault:
        cluster.restart_frontends(late_frontends(options))
    if "frozen-server" in options.fault:
        os.kill(server["pid"], signal.SIGSTOP)
    if "throttled-server" in options.fault:
        enclosures[-1].limit(THROTTLED_MB_PER_S, not options.ignore_mark, tcp_port=server["addr"].split(":")[1])
    if "frozen-frontend" in options.fault:
        pid = cluster.file["frontends"][-1]["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(FROZEN_SECONDS)
        os.kill(pid, signal.SIGCONT)


def choice_of_frontends(options: argparse.Namespace) -> list[str]:
    if options.floating:
        return ["--pinned"]
    return ["--balanced"] * ("--behind-balancer" in options.frontend_flag and options.protocol != "mount")


def train(options, cluster, enclosures, on_last_checkpoint):
    """Returns the load's result. To that it adds the epochs, and the bytes that left the client and reached the enclosures during checkpoints."""
    carried, sent, first_epoch = 0, 0, cluster.epoch()
    route = ["--protocol=posix", "--mounts=" + ",".join(cluster.mounts)] if cluster.mounts else [f"--protocol={options.protocol}"]
    argv = [options.loader or options.shoal, "bench", "train", "--cluster", cluster.path, "--json", "--keep", *route, *["--table"] * options.table, *choice_of_frontends(options), *options.load]
    clients = [cluster.client, *cluster.more_clients]
    if cluster.more_clients:
        argv += [f"--clients={len(clients)}", "--run-id=shaped"]
    for index, machine in enumerate(cluster.more_clients, 1):
        prefix = machine.enter + nodes.pinned(options.load_cores)
        cluster.processes.append(subprocess.Popen([*prefix, *argv, f"--client-index={index}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    with tempfile.TemporaryFile() as result:
        load = subprocess.Popen(cluster.client.enter + nodes.pinned(options.load_cores) + argv, stdout=result, stderr=subprocess.PIPE, text=True)
        line = ""
        for line in load.stderr:
            match line.split():
                case ["checkpoint", number, "of", rounds, "started"]:
                    carried -= network.bytes_into(enclosures)
                    sent -= network.bytes_out_of(clients)
                    if number == rounds:
                        on_last_checkpoint()
                case ["checkpoint", _, "of", _, "saved", *_]:
                    carried += network.bytes_into(enclosures)
                    sent += network.bytes_out_of(clients)
                case _ if options.table or "--table" in options.load:
                    print(line, end="", file=sys.stderr)
        if load.wait():
            raise SystemExit(f"the load failed: {line}")
        result.seek(0)
        return json.load(result) | {"carried": carried, "sent": sent, "epochs": cluster.epoch() - first_epoch}


def figures_of(options, cluster, result):
    figures = result["summary"]
    if "table" in result:
        figures["table"] = result["table"]
    last = result["rounds"][-1]
    written = sum(p["bytes"] for p in result["phases"] if p["name"].startswith(("save", "write")))
    figures.update(last_stall_s=last["stall_s"], last_restore_s=last["restore_s"], retries=result["retries"], epochs=result["epochs"])
    width = min(options.enclosures, WIDEST_STRIPE)
    data_share = (width - PARITY_STRIPS) / width
    figures["stored_to_written"] = cluster.bytes_in_stripes() / written
    # The drives are sparse, so their files do not show the holes that stripes leave in their zones.
    holes_to_written = sum(cluster.values("shoal_stripe_skipped_bytes_total")) / written
    figures["extra_space_percent"] = 100 * ((figures["stored_to_written"] + holes_to_written) * data_share - 1)
    figures["cleaned_to_written"] = sum(cluster.values('shoal_stripe_upkeep_bytes_total{task="clean"}')) / written
    figures["shed"] = sum(cluster.values("shoal_shed_connections_total"))
    for phase in result["phases"]:
        if phase["name"].startswith(("reads", "streams")):
            figures[phase["name"].replace("s ", "_p50_") + "_ms"] = phase["latency_ms"]["p50"]
    if result["sent"]:
        saved = sum(r["bytes"] for r in result["rounds"])
        figures["carried_to_saved"] = result["carried"] / saved
        figures["resent_percent"] = 100 * (result["sent"] / saved - 1)
    bounds = [enclosure_links(options)] if options.link else []
    if all(frontend_links(options)):
        bounds.append(sum(frontend_links(options)))
    if bounds:
        links = min(bounds)
        figures["roofline_mb_per_s"] = links * data_share
        figures["save_percent"] = 100 * figures["stall_mb_per_s"] / figures["roofline_mb_per_s"]
        figures["restore_percent"] = 100 * figures["restore_mb_per_s"] / links
    return figures


def brief(figures: dict[str, float]) -> str:
    """Returns the figures that matter most, in one line."""
    forms = {
        "stall_worst_s": "worst stall {:.2f} s",
        "save_percent": "save {:.0f}% of the roofline",
        "restore_percent": "restore {:.0f}%",
        "extra_space_percent": "extra space {:.0f}%",
        "epochs": "epochs {:.0f}",
        "shed": "shed {:.0f}",
        "resent_percent": "resent {:.0f}%",
        "read_p99_during_ms": "samples' p99 {:.0f} ms while saving",
        "read_p99_after_ms": "{:.0f} ms afterwards",
    }
    return ", ".join(form.format(figures[name]) for name, form in forms.items() if name in figures)


def keep_logs(directory: str, destination: str) -> None:
    os.makedirs(destination, exist_ok=True)
    for log in glob.glob(f"{directory}/*.log"):
        shutil.copy(log, destination)


def enter_namespaces() -> None:
    if os.getpid() != 1:  # When process 1 ends, so does every node.
        user = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *user, "--net", "--pid", "--mount-proc", "--kill-child", *sys.argv])


def main():
    options = parse_options()
    enter_namespaces()
    with tempfile.TemporaryDirectory(prefix="shoal-shaped.", dir=options.dir) as directory, contextlib.ExitStack() as cleanup:
        if options.logs:
            cleanup.callback(keep_logs, directory, options.logs)
        cluster, enclosures = start_cluster(options, directory, cleanup)
        start_disturbing(options, cluster, enclosures)
        fault = threading.Timer(options.fault_delay, strike, (options, cluster, enclosures))
        result = train(options, cluster, enclosures, fault.start if options.fault else lambda: None)
        figures = figures_of(options, cluster, result)
        print(json.dumps(figures))
        print(brief(figures), file=sys.stderr)
        if options.metrics:
            with open(options.metrics, "w") as file:
                file.write(cluster.ask_frontends("metrics"))


if __name__ == "__main__":
    main()
