#!/usr/bin/env python3
"""Times large transfers through one native mount of a new local cluster, and prints a line of JSON for each row.

    sudo scripts/mount-speed.py bin/shoal [--rows behind,default,windows,stutter] [--mib 2048]
    scripts/mount-speed.py --only-dir DIR     # the same transfers on any file system, as a roofline

Rates are MB/s. A write is timed up to its close. Every byte that is read is checked.
A stream goes through one buffer of 1 MiB. The other transfers have the whole file in memory, as a checkpoint's do.
"""
import argparse
import contextlib
import json
import mmap
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

MIB = 1 << 20
# torch.save writes a short header, and then a whole tensor in one call.
TENSORS = (192, 32_000_000)


@contextlib.contextmanager
def process(command, is_ready):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
        try:
            while not is_ready():
                if child.poll() is not None:
                    sys.exit(f"{command} has failed")
                time.sleep(0.05)
            yield child
        finally:
            child.terminate()


@contextlib.contextmanager
def new_cluster(binary):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as top:
        path = top + "/cluster/cluster.json"
        with process([binary, "up", "--dir", top + "/cluster", "--base-port", "0"], lambda: os.path.exists(path)):
            with open(path) as file:
                yield json.load(file)


@contextlib.contextmanager
def new_mount(binary, cluster, *flags, path="/"):
    top = tempfile.mkdtemp()
    source = f"nfs://{cluster['frontends'][0]['nfs']}{path}"
    with process([binary, "mount", "--foreground", source, top, *flags], lambda: os.path.ismount(top)):
        yield top
    os.rmdir(top)


def pieces(buffer, sizes):
    view, start = memoryview(buffer), 0
    while start < len(view):
        for size in sizes:
            yield view[start:start + size]
            start += size


def save(path, content, sizes):
    with open(path, "wb", buffering=0) as file:
        for piece in pieces(content, sizes):
            file.write(piece)


def load(path, buffer, sizes):
    with open(path, "rb", buffering=0) as file:
        for piece in pieces(buffer, sizes):
            file.readinto(piece)


def load_mapped(path, buffer, _):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as pages:
        # A single memcpy may run backwards.
        for start in range(0, len(buffer), MIB // 8):
            part = slice(start, start + MIB // 8)
            memoryview(buffer)[part] = memoryview(pages)[part]


def check(got, wanted):
    if got != wanted:
        sys.exit("wrong bytes have been read")


def seconds_of(work, *arguments):
    began = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - began


def by_ranks(transfer, ranks):
    """Returns a transfer in which each rank takes its share of the bytes, in a file of its own."""
    def together(path, buffer, sizes):
        shares = pieces(buffer, [len(buffer) // ranks])
        with ThreadPoolExecutor(ranks) as pool:
            list(pool.map(lambda rank, share: transfer(f"{path}{rank}", share, sizes), range(ranks), shares))
    return together


def stream(path, size):
    pattern, buffer = memoryview(random.randbytes(2 * MIB)), bytearray(MIB)
    blocks = [pattern[i:i + MIB] for i in range(size // MIB)]

    def write():
        with open(path, "wb", buffering=0) as file:
            file.writelines(blocks)

    def read():
        with open(path, "rb", buffering=0) as file:
            for block in blocks:
                file.readinto(buffer)
                check(buffer, block)

    return {f"{work.__name__}_stream": round(size / 1e6 / seconds_of(work)) for work in (write, read)}


def transfers(top, size):
    stream(top + "/warm-up", size // 4)
    content, rates = random.randbytes(MIB + 1) * (size // MIB), stream(top + "/stream", size)

    def measure(name, size, sizes, write, **reads):
        path, wanted = f"{top}/{name}", memoryview(content)[:size]
        rates["write_" + name] = round(size / 1e6 / seconds_of(write, path, wanted, sizes))
        for kind, read in reads.items():
            buffer = bytearray(b"-") * size
            rates[f"{kind}_{name}"] = round(size / 1e6 / seconds_of(read, path, buffer, sizes))
            check(buffer, wanted)

    measure("tensors", size, TENSORS, save, read=load, mmap=load_mapped)
    measure("8_ranks", size, TENSORS, by_ranks(save, 8), read=by_ranks(load, 8))
    measure("4k", size // 512, [4096], save, read=load)
    return rates


def total_of(cluster, metric):
    total = 0
    for frontend in cluster["frontends"]:
        with urllib.request.urlopen(frontend["admin"] + "/metrics") as lines:
            total += sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
    return total


def bytes_served(cluster):
    return total_of(cluster, b'shoal_nfs_client_bytes_total{direction="read"}')


def windows(top, cluster):
    """A loader maps a file anew for each batch, and reads windows of 2 KB at random."""
    size, window, batches, batch = 256 * MIB, 2048, 100, 32
    content = random.randbytes(MIB + 1) * (size // MIB)
    save(top + "/tokens", content, [MIB])
    before, began = bytes_served(cluster), time.perf_counter()
    for _ in range(batches):
        with open(top + "/tokens", "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as pages:
            for start in random.sample(range(size - window), batch):
                check(pages[start:start + window], content[start:start + window])
    took, count = time.perf_counter() - began, batches * batch
    return {"times_the_bytes": round((bytes_served(cluster) - before) / count / window, 1), "a_second": round(count / took)}


def stutter(pid, is_over):
    while not is_over.is_set():
        os.kill(pid, signal.SIGSTOP)
        is_over.wait(0.45)
        os.kill(pid, signal.SIGCONT)
        is_over.wait(0.05)


def stalls(top, cluster, size):
    """16 ranks save a checkpoint, and then another while a front-end runs for only 50 ms in every 500."""
    content, is_over = random.randbytes(MIB + 16) * (size // MIB), threading.Event()
    seconds = {"no_fault_s": seconds_of(by_ranks(save, 16), top + "/first", content, TENSORS)}
    fault = threading.Timer(0.1, stutter, (cluster["frontends"][1]["pid"], is_over))
    fault.start()
    try:
        seconds["stall_s"] = seconds_of(by_ranks(save, 16), top + "/second", content, TENSORS)
        buffer = bytearray(len(content))
        seconds["restore_s"] = seconds_of(by_ranks(load, 16), top + "/second", buffer, TENSORS)
    finally:
        is_over.set()
        fault.join()
    check(buffer, content)
    return {name: round(value, 2) for name, value in seconds.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("binary", nargs="?")
    target.add_argument("--only-dir")
    parser.add_argument("--rows", default="behind,default,windows,stutter")
    parser.add_argument("--mib", type=int, default=2048, help="the size of a file; /dev/shm needs room for six times that")
    options = parser.parse_args()
    size = options.mib * MIB
    if options.only_dir:
        with tempfile.TemporaryDirectory(dir=options.only_dir) as top:
            print(json.dumps(transfers(top, size)))
        return
    rows = {
        "behind": (["--write-behind"], lambda top, _: transfers(top, size)),
        "default": ([], lambda top, _: transfers(top, size // 4)),
        "windows": (["--write-behind"], windows),
        "stutter": (["--write-behind"], lambda top, cluster: stalls(top, cluster, size)),
    }
    for row in options.rows.split(","):
        flags, run = rows.get(row) or parser.error(f"there is no row {row}")
        with new_cluster(options.binary) as cluster, new_mount(options.binary, cluster, *flags) as top:
            print(row, json.dumps(run(top, cluster)), flush=True)


if __name__ == "__main__":
    main()
