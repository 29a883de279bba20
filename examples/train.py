#!/usr/bin/env python3
"""Train a small model on a corpus in Shoal, with sharded checkpoints.

    examples/train.py /mnt/shoal/demo                        # over a mount
    examples/train.py s3://demo --endpoint http://HOST:9000  # the same files over S3

Stop it at any moment and run it again, either way: it resumes from the newest
checkpoint that has a manifest. It needs numpy, and boto3 for S3. The ranks are
threads here; in a real job they are machines, and nothing else changes.
"""

import argparse
import hashlib
import io
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

RANKS, FEATURES, ROWS, SAMPLES = 8, 256, 146, 64  # a sample has about 150 KB


class Mount:
    def __init__(self, root):
        self.root = Path(root)

    def read(self, name):
        return (self.root / name).read_bytes()

    def write(self, name, data):
        """Close makes the bytes durable, and rename shows all of them at once."""
        path, partial = self.root / name, self.root / (name + ".partial")
        path.parent.mkdir(parents=True, exist_ok=True)
        partial.write_bytes(data)
        partial.rename(path)

    def list(self, directory):
        return sorted(str(p.relative_to(self.root)) for p in (self.root / directory).rglob("*") if p.is_file())

    def delete(self, name):
        path = self.root / name
        path.unlink()
        if not any(path.parent.iterdir()):
            path.parent.rmdir()


class Bucket:
    def __init__(self, name, endpoint):
        import boto3

        self.name, self.s3 = name, boto3.client("s3", endpoint_url=endpoint)
        self.s3.create_bucket(Bucket=name)

    def read(self, name):
        return self.s3.get_object(Bucket=self.name, Key=name)["Body"].read()

    def write(self, name, data):
        """A PUT is durable and atomic. boto3 sends a large one in parts."""
        self.s3.upload_fileobj(io.BytesIO(data), self.name, name)

    def list(self, directory):
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=directory + "/")
        return [o["Key"] for page in pages for o in page.get("Contents", [])]

    def delete(self, name):
        self.s3.delete_object(Bucket=self.name, Key=name)


def corpus(store, ranks):
    """Return the names of the samples, after making up any that are missing."""
    truth = np.random.default_rng(0).normal(size=FEATURES)

    def make(i):
        x = np.random.default_rng(i + 1).normal(size=(ROWS, FEATURES))
        store.write(names[i], np.column_stack([x, x @ truth]).astype(np.float32).tobytes())

    names, present = [f"corpus/{i:06}.f32" for i in range(SAMPLES)], set(store.list("corpus"))
    list(ranks.map(make, [i for i, name in enumerate(names) if name not in present]))
    return names


def save(store, ranks, step, weights):
    """Every rank writes its shard into one directory. The manifest, last, commits them."""
    directory = f"checkpoints/{step:08}"

    def save_shard(rank, shard):
        name, data = f"{directory}/rank-{rank:04}.f32", shard.tobytes()
        store.write(name, data)
        return {"name": name, "sha256": hashlib.sha256(data).hexdigest()}

    shards = list(ranks.map(save_shard, range(RANKS), np.split(weights, RANKS)))
    store.write(f"{directory}/manifest.json", json.dumps({"step": step, "shards": shards}).encode())
    # Names sort by step, and a manifest before its shards, so it is deleted before them.
    for name in store.list("checkpoints"):
        if name < directory:
            store.delete(name)


def restore(store, ranks):
    manifests = [name for name in store.list("checkpoints") if name.endswith("/manifest.json")]
    if not manifests:
        return 0, np.zeros(FEATURES, np.float32)

    def load_shard(shard):
        data = store.read(shard["name"])
        if hashlib.sha256(data).hexdigest() != shard["sha256"]:
            raise SystemExit(f"{shard['name']} is not what was saved")
        return np.frombuffer(data, np.float32)

    manifest = json.loads(store.read(manifests[-1]))
    return manifest["step"], np.concatenate(list(ranks.map(load_shard, manifest["shards"])))


def train(store, ranks, steps, every):
    samples = corpus(store, ranks)
    done, weights = restore(store, ranks)
    print(f"starting after step {done}")

    def learn(name):
        sample = np.frombuffer(store.read(name), np.float32).reshape(ROWS, -1)
        x, y = sample[:, :-1], sample[:, -1]
        error = x @ weights - y
        return np.mean(error**2), x.T @ error / ROWS

    for step in range(done + 1, steps + 1):
        batch = np.random.default_rng(step).choice(samples, RANKS, replace=False)
        losses, gradients = zip(*ranks.map(learn, map(str, batch)))
        weights -= 0.1 * np.mean(gradients, axis=0)
        if step % every == 0 or step == steps:
            save(store, ranks, step, weights)
            print(f"step {step}: loss {np.mean(losses):.4f}, checkpoint saved")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("where", help="a directory, or s3://BUCKET")
    parser.add_argument("--endpoint", help="a front-end's S3 address")
    parser.add_argument("--steps", type=int, default=50)
    parser.add_argument("--checkpoint-every", type=int, default=10)
    args = parser.parse_args()
    bucket = args.where.removeprefix("s3://")
    store = Mount(args.where) if bucket == args.where else Bucket(bucket, args.endpoint)
    with ThreadPoolExecutor(RANKS) as ranks:
        train(store, ranks, args.steps, args.checkpoint_every)


if __name__ == "__main__":
    main()
