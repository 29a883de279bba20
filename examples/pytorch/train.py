#!/usr/bin/env python3
"""Train a small model with PyTorch's sharded checkpoints. It resumes from the newest.

    torchrun --nproc-per-node 4 train.py /mnt/shoal/job --steps 20

Nothing here is special to Shoal. "{rank}" in the directory is replaced by the rank,
so that on one machine each rank can have a mount of its own.
"""

import argparse
import hashlib
import io
import os
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

FEATURES, HIDDEN, ROWS, SAMPLES = 1024, 6144, 36, 48  # a sample has 150 KB, and a checkpoint 150 MB


def say(text):
    if dist.get_rank() == 0:
        print(text, flush=True)


def make_corpus(corpus):
    """Each rank makes its share of the samples, and will read those of the others."""
    corpus.mkdir(parents=True, exist_ok=True)
    for i in range(dist.get_rank(), SAMPLES, dist.get_world_size()):
        path = corpus / f"{i:04}.pt"
        if not path.exists():
            # A job that is killed must leave no half of a sample under its final name.
            partial = path.with_suffix(".partial")
            torch.save(torch.randn(ROWS, FEATURES, generator=torch.Generator().manual_seed(i)), partial)
            partial.rename(path)
    dist.barrier()


def make_model():
    """Every rank holds a slice of each layer, and of the optimizer's state."""
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(FEATURES, HIDDEN), torch.nn.GELU(), torch.nn.Linear(HIDDEN, FEATURES))
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    parallelize_module(model, mesh, {"0": ColwiseParallel(), "2": RowwiseParallel()})
    return model, torch.optim.AdamW(model.parameters(), lr=1e-3)


def state_of(model, optimizer):
    weights, moments = get_state_dict(model, optimizer)
    return {"model": weights, "optimizer": moments}


def digest(value):
    """Hash every bit of a state, however it is divided among the ranks."""
    if isinstance(value, dict):
        return hashlib.sha256("".join(f"{key}={digest(value[key])}" for key in sorted(value)).encode()).hexdigest()
    if isinstance(value, DTensor):
        value = value.full_tensor()
    if isinstance(value, torch.Tensor):
        return hashlib.sha256(value.detach().numpy().tobytes()).hexdigest()
    return repr(value)


def restore(checkpoints, model, optimizer):
    """Return the number of steps that have been done. PyTorch writes .metadata last."""
    complete = sorted(path.parent for path in checkpoints.glob("*/.metadata"))
    if not complete:
        return 0
    state = state_of(model, optimizer)
    say(f"restoring step {int(complete[-1].name)} on {dist.get_world_size()} ranks")
    dcp.load(state, checkpoint_id=complete[-1])
    set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
    say(f"restored {digest(state_of(model, optimizer))}")
    return int(complete[-1].name)


def train(job, steps, every):
    make_corpus(job / "corpus")
    model, optimizer = make_model()
    done = restore(job / "checkpoints", model, optimizer)
    for step in range(done + 1, steps + 1):
        sample = torch.load(io.BytesIO((job / "corpus" / f"{step % SAMPLES:04}.pt").read_bytes()))
        loss = torch.nn.functional.mse_loss(model(sample), sample)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        if step % every == 0 or step == steps:
            state = state_of(model, optimizer)
            say(f"saving step {step} on {dist.get_world_size()} ranks; loss {loss.item():.3f}")
            dcp.save(state, checkpoint_id=job / "checkpoints" / f"{step:08}")
            say(f"saved {digest(state)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--checkpoint-every", type=int, default=10)
    args = parser.parse_args()
    dist.init_process_group("gloo")
    train(Path(args.directory.format(rank=os.environ["RANK"])), args.steps, args.checkpoint_every)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
