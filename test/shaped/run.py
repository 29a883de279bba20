#!/usr/bin/env -S python3 -B
"""Runs the training cycle once on a new cluster, with shaped links or pinned cores, and prints its figures as JSON.

    test/shaped/run.py [OPTION...] SHOAL [-- FLAG OF shoal bench train...]

scripts/data-path.sh has the usual settings. The load checks every byte. All that this starts is
in namespaces of its own. It needs curl, ip, tc, nsenter and unshare.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading

import network
import nodes

FAULT_DELAY = 0.3  # seconds into the last checkpoint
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
    option("--drive-size", default="8GiB")
    option("--frontends", type=int, default=16)
    option("--frontend-flag", action="append", default=[], help="one more flag for each front-end")
    option("--link", type=float, default=0, help="MB/s of each enclosure's link, each way")
    option("--swing", type=float, default=0, help="make half the links in slower by this share, and half quicker")
    option("--period", type=float, default=0.5, help="seconds after which those halves are drawn again")
    option("--seed", type=int, default=1, help="of those draws")
    option("--slow", type=int, default=0, help="hold so many of the links to half the rate, for good")
    option("--ignore-mark", action="store_true", help="give the switch no priority class")
    option("--fault", choices=["throttled-server", "frozen-server"], help="strikes during the last checkpoint")
    for role in "frontend", "enclosure", "load":
        option(f"--{role}-cores", help="as for taskset")
    option("--metrics", type=os.path.abspath, help="a file for the front-ends' metrics at the end")
    options = parser.parse_args()
    if options.swing and (not options.link or options.enclosures % 6):
        parser.error("--swing needs --link, and a multiple of six enclosures")
    if options.slow and (not options.link or options.swing):
        parser.error("--slow needs --link, and does not go with --swing")
    if options.fault and options.link:
        parser.error("--fault does not go with --link")
    return options


def start_cluster(options, directory, cleanup):
    """Returns the cluster, and its enclosures' machines."""
    network.start_switch()
    has_network = options.link or options.fault
    count = 1 + options.enclosures + options.frontends
    client, *machines = (network.Machine(n) if has_network else network.Loopback for n in range(count))
    enclosures, frontends = machines[: options.enclosures], machines[options.enclosures :]

    cluster = nodes.Cluster(options.shoal, directory, client)
    cleanup.callback(cluster.stop)  # An enclosure would make its drive again while that is removed.
    for number, machine in enumerate(enclosures):
        if options.link:
            machine.limit(options.link / 2 if number < options.slow else options.link, not options.ignore_mark)
        cluster.add_enclosure(machine, options.enclosure_cores, options.drive_size)
    cluster.format()
    cores_each = max(len(os.sched_getaffinity(0)) // options.frontends, 1)
    sharing = [] if options.frontend_cores else ["--crowded", f"--cpus={cores_each}"]
    for machine in frontends:
        cluster.add_frontend(machine, options.frontend_cores, sharing + options.frontend_flag)
    cluster.await_service()
    return cluster, enclosures


def strike(options, cluster, enclosures):
    server = cluster.file["enclosures"][-1]["servers"][0]
    if options.fault == "frozen-server":
        os.kill(server["pid"], signal.SIGSTOP)
    else:
        enclosures[-1].limit(THROTTLED_MB_PER_S, not options.ignore_mark, tcp_port=server["addr"].split(":")[1])


def train(options, cluster, enclosures, on_last_checkpoint):
    """Returns the load's result. To that it adds the bytes that links carried into the enclosures during checkpoints."""
    carried = 0
    argv = [options.loader or options.shoal, "bench", "train", "--cluster", cluster.path, "--json", "--keep", *options.load]
    with tempfile.TemporaryFile() as result:
        load = subprocess.Popen(cluster.client.enter + nodes.pinned(options.load_cores) + argv, stdout=result, stderr=subprocess.PIPE, text=True)
        line = ""
        for line in load.stderr:
            match line.split():
                case ["checkpoint", number, "of", rounds, "started"]:
                    before = network.bytes_into(enclosures)
                    if number == rounds:
                        on_last_checkpoint()
                case ["checkpoint", _, "of", _, "saved", *_]:
                    carried += network.bytes_into(enclosures) - before
        if load.wait():
            raise SystemExit(f"the load failed: {line}")
        result.seek(0)
        return json.load(result) | {"carried": carried}


def figures_of(options, cluster, result):
    figures = result["summary"]
    last = result["rounds"][-1]
    written = sum(p["bytes"] for p in result["phases"] if p["name"].startswith(("save", "write")))
    figures.update(last_stall_s=last["stall_s"], last_restore_s=last["restore_s"], retries=result["retries"])
    figures["stored_to_written"] = cluster.bytes_in_stripes() / written
    figures["cleaned_to_written"] = cluster.total('shoal_stripe_upkeep_bytes_total{task="clean"}') / written
    for phase in result["phases"]:
        if phase["name"].startswith(("reads", "streams")):
            figures[phase["name"].replace("s ", "_p50_") + "_ms"] = phase["latency_ms"]["p50"]
    if options.link:
        links = options.link * (options.enclosures - options.slow / 2)
        width = min(options.enclosures, WIDEST_STRIPE)
        figures["roofline_mb_per_s"] = links * (width - PARITY_STRIPS) / width
        figures["save_percent"] = 100 * figures["stall_mb_per_s"] / figures["roofline_mb_per_s"]
        figures["carried_to_saved"] = result["carried"] / sum(r["bytes"] for r in result["rounds"])
        figures["restore_percent"] = 100 * figures["restore_mb_per_s"] / links
    return figures


def main():
    options = parse_options()
    if os.getpid() != 1:  # When process 1 ends, so does every node.
        user = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *user, "--net", "--pid", "--mount-proc", "--kill-child", *sys.argv])
    with tempfile.TemporaryDirectory(prefix="shoal-shaped.", dir=options.dir) as directory, contextlib.ExitStack() as cleanup:
        cluster, enclosures = start_cluster(options, directory, cleanup)
        if options.swing:
            unevenness = enclosures, options.link, options.swing, options.period, options.seed
            threading.Thread(target=network.keep_uneven, args=unevenness, daemon=True).start()
        fault = threading.Timer(FAULT_DELAY, strike, (options, cluster, enclosures))
        result = train(options, cluster, enclosures, fault.start if options.fault else lambda: None)
        print(json.dumps(figures_of(options, cluster, result)))
        if options.metrics:
            with open(options.metrics, "w") as file:
                file.write(cluster.ask_frontends("metrics"))


main()
