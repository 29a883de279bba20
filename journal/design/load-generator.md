# A load generator that is cheap and hard to fool

*2027-01-04. In force.* The benchmark has its own lean clients, and writes new, incompressible data that it can check at any offset. Its readers send at a fixed rate whether or not
they are answered, so that a stall cannot hide from their percentiles.

**Commits.** a3bb29e has the clients, and 1539d05 the workloads. c5fae36 and ede2d3f mend two faults of measurement. The rejected client and data generator have no commits of their own.

Load and servers share cores, so whatever the benchmark spends is taken from what it measures. All figures here are from
a busy 32-core machine.

**Its own clients.** We measured the client's CPU for each signed HEAD, with 64 goroutines on 4 cores. The server was a `net/http` one that does
nothing, in another process. There were three runs of 64,000 requests.

| Client | CPU per request |
|---|---|
| `net/http` with the AWS SDK's signer | 72-77 µs |
| `internal/s3client`: HTTP/1.1 written in the caller's goroutine | 28-29 µs |

The NFS client is ours for another reason: fault tests must know that a call was sent once, or sent again with the same xid.

**The data** must be new in every run, incompressible, and checkable at any offset without being stored. ChaCha8 from
`math/rand/v2` gave 1.0 GB/s on a core, and cannot seek. AES-CTR keyed by the run and counted by (file, offset) gives
4.7 GB/s, making or checking (`go test -bench Content ./internal/bench`). Stamping a reused random buffer would be faster
still, but would miss a misplaced range between two stamps, and reward a server that deduplicates.

**Readers are an open loop.** Readers that wait for each answer send fewer reads while the cluster stalls, so the stall
all but vanishes from their percentiles. In `TestStalledReadsCountFromWhenTheyWereDue` the store freezes for 0.9 s of
1 s: just two reads are in flight meanwhile, yet the median is reported as 400 ms, as a training job would feel it.

The backlog outlives its cause, though: on two overloaded cores the p99 "before" a checkpoint was 692 ms against a median of
8 ms, because the previous restore's backlog ran into it. A round now starts once the readers have caught up.

**Time-outs measure silence,** not a request's age. Otherwise a client with megabytes queued behind an overloaded but
healthy front-end would send them all again elsewhere, and add to the overload.

**Machines that generate load synchronise through the store itself,** so they need no open port and no common clock. Their polling slows to every 20 ms, and a
measured stall includes two polls: one to start, and one to learn that all are done. So the error always makes the cluster look slower.

**A frozen front-end once cost two time-outs** (a stall of 4.4 s with `--timeout 2s`). The checkpoint's manifest was always written by the
first client. That client could finish its shard before the freeze, and so meet the frozen front-end only after the others had already waited out their time-out. Now the last writer to finish
publishes it.

**A wrong guess:** that fio's network engine stops cleanly after `--size` bytes. Its receiver quit after about a third,
killing the sender, so in `scripts/compare.sh` receivers read until the sender hangs up.
