#!/usr/bin/env python3
"""Times small calls through a native mount, on a new local cluster. Prints a line of JSON for each row.

    sudo scripts/mount-names.py bin/shoal [--rows small,samples,tree,train] [--packages SITE_PACKAGES] [-o trust-clock]

Each figure is a pair: operations a second, and requests to the cluster for each. Every answer is checked.
With --packages, a further row copies torch and sympy into the mount. It gives the seconds and the requests of "import torch",
twice each: from the live files, from a snapshot by its path through the project, and from a mount of that snapshot.
"""
import argparse
import contextlib
import json
import os
import random
import runpy
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

rig = runpy.run_path(str(Path(__file__).with_name("mount-speed.py")))
check = rig["check"]


def requests_served(cluster):
    return rig["total_of"](cluster, b"shoal_nfs_request_seconds_count")


def shoal(cluster, options, *words):
    command = [options.tool or options.binary, *words, "--cluster", "/dev/stdin"]
    done = subprocess.run(command, input=json.dumps(cluster), text=True, capture_output=True)
    return done.stdout if done.returncode == 0 else sys.exit(done.stderr)


def for_each(work, items, threads=1):
    def share(first):
        for item in items[first::threads]:
            work(item)
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(share, range(threads)))


def cost_of(cluster, work, *arguments):
    before = requests_served(cluster)
    seconds = rig["seconds_of"](work, *arguments)
    return seconds, requests_served(cluster) - before


def rate_of(cluster, work, items, threads=1):
    seconds, requests = cost_of(cluster, for_each, work, items, threads)
    return [round(len(items) / seconds), round(requests / len(items), 2)]


def small(top, cluster, options):
    """One thread, and files of 4 KiB that lie four directories deep. Each is met once in each phase."""
    home = top / "a/b/c/d"
    home.mkdir(parents=True)
    files = {home / str(i): random.randbytes(4096) for i in range(options.files)}
    paths = list(files)
    return {
        "create": rate_of(cluster, lambda path: path.write_bytes(files[path]), paths),
        "stat": rate_of(cluster, lambda path: check(path.stat().st_size, 4096), paths),
        "read": rate_of(cluster, lambda path: check(path.read_bytes(), files[path]), paths),
        "unlink": rate_of(cluster, os.unlink, paths),
    }


def samples(top, cluster, _):
    """Eight threads read files of 150 KB in a shuffled order. They lie four deep, in 20 directories of very different sizes."""
    classes = [top / f"corpus/data/train/c{i}" for i in range(20)]
    for_each(lambda home: home.mkdir(parents=True), classes)
    homes = random.choices(classes, [1 / (i + 1) for i in range(len(classes))], k=3000)
    content = random.randbytes(200_000)
    starts = {home / f"{i}.jpg": i for i, home in enumerate(homes)}
    paths = list(starts)

    def sample(path):
        return content[starts[path]:starts[path] + 150_000]
    for_each(lambda path: path.write_bytes(sample(path)), paths, 8)
    time.sleep(2)  # A corpus is not read while it is being written.
    return {epoch: rate_of(cluster, lambda path: check(path.read_bytes(), sample(path)), random.sample(paths, len(paths)), 8) for epoch in ("first", "second")}


def tree(top, cluster, _):
    """The worst case for leases: each directory is walked until it has one, and is then changed at once."""
    homes = [top / f"d{i}" for i in range(30)]

    def use_and_remove(home):
        for _ in range(80):
            home.stat()
        home.rmdir()
    figures = {"mkdir": rate_of(cluster, os.mkdir, homes), "rmdir": rate_of(cluster, os.rmdir, homes)}
    for_each(os.mkdir, homes)
    return figures | {"80_stats_and_rmdir": rate_of(cluster, use_and_remove, homes)}


def train(top, cluster, options):
    """The training cycle, with eight ranks on each of eight mounts. Each figure is the seconds of the stall, the restore and the delete."""
    def cycle(*flags):
        sizes = "--size 256MiB --writers 64 --small-files 8 --readers 0 --interval 0s".split()
        summary = json.loads(shoal(cluster, options, "bench", "train", "--json", *sizes, *flags))["summary"]
        return [round(summary[phase + "_median_s"], 2) for phase in ("stall", "restore", "delete")]
    figures = {protocol: cycle("--protocol", protocol) for protocol in ("nfs", "s3")}
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(rig["new_mount"](options.binary, cluster, "--write-behind", "-o", options.o)) for _ in range(8)]
        return figures | {"mounts": cycle("--protocol", "posix", "--mounts", ",".join(mounts))}


def torch(top, cluster, options):
    def copy(source):
        target = top / "env" / source.relative_to(options.packages)
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(source, target)

    def imports_from(home):
        script = f"import sys; sys.path.insert(0, '{home}'); import torch; assert torch.__file__.startswith('{home}')"
        libraries = dict(os.environ, LD_LIBRARY_PATH=sys.prefix + "/lib")  # A conda build finds them by its own place.
        costs = [cost_of(cluster, lambda: subprocess.check_call([sys.executable, "-c", script], env=libraries)) for _ in range(2)]
        return [[round(seconds, 2), round(requests)] for seconds, requests in costs]
    shoal(cluster, options, "project", "add", "/env")
    packages = [Path(options.packages, name) for name in ("torch", "sympy")]
    for_each(copy, [path for package in packages for path in package.rglob("*") if path.is_file() and not {"include", "tests"} & set(path.parts)], 16)
    figures = {"live": imports_from(top / "env")}
    shoal(cluster, options, "snapshot", "create", "/env", "v1")
    figures["snapshot"] = imports_from(top / "env/.snapshot/v1")
    with rig["new_mount"](options.binary, cluster, path="/env/.snapshot/v1") as home:
        return figures | {"mounted_snapshot": imports_from(home)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", default="small,samples,tree")
    parser.add_argument("--packages", help="where the Python that runs this script has torch and sympy")
    parser.add_argument("--files", type=int, default=1500, help="of the row small")
    parser.add_argument("--tool", help="another shoal, whose bench is to make the load")
    parser.add_argument("-o", default="", help="the options of the mount")
    options = parser.parse_args()
    known = {row.__name__: row for row in (small, samples, tree, train)}
    rows = [known.get(name) or parser.error(f"there is no row {name}") for name in options.rows.split(",") if name]
    with rig["new_cluster"](options.binary) as cluster, rig["new_mount"](options.binary, cluster, "-o", options.o) as top:
        for row in rows + ([torch] if options.packages else []):
            print(row.__name__, json.dumps(row(Path(top), cluster, options)), flush=True)


if __name__ == "__main__":
    main()
