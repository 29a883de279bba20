# Writes that wait for COMMIT

*2027-01-05. In force.* An NFS write waits in a front-end's memory only if its client is known to send it again before `close`
returns, which Linux's client does not. Everybody else gets a durable write, made cheaper by keeping a file's last chunks next to its inode
and by letting a burst share a stripe.

## The problem

At 22+2 a durable WRITE of 1 MiB cost three swaps of metadata and a read of the inode, once its file had outgrown a leaf at about 40 MiB. It also went
at once, into whatever stripe the queue made. One writer's strips were about 60 KiB, and 4 KiB if it wrote 64 KiB at a time. Each later read pays for that.
NFS lets a server answer first and store later, and the promise is made only at fsync or close.

## Unstable writes

The bytes are copied, answered for, and gathered until there are strips of 1 MiB, or for 250 ms. A file's stored writes are then published
together. `internal/fs/data_unstable.go` has the invariants. These were the choices.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a late write avoid undoing a newer one? | It only fills holes, under an inode that is as it was before the answer. Overwrites are durable | Stamps with no grace. A client can move, resend and overwrite in less time than two clocks differ by, so every write within 150 ms of a create would have had to be dropped |
| Whose verifier changes when a write is dropped? | That file's, and its writes are durable from then on. The session's changes only after 65,536 such files | The session's. One truncate would make every client of the front-end send its whole checkpoint again |
| What bounds the bytes? | The gate that durable writes pass, which holds 0.4 s of measured work, and a share of the memory budget | A fixed 128 MiB. On slow drives a COMMIT would outlast its client's patience, which is [how overload begins](overload.md) |
| What attributes does the reply carry? | None | The last that were seen, which may be older than the client's |

### Linux's close does not wait

The code passed its own tests and 10,500 operations of fsx. Then a front-end was killed and restarted under `cp` of 100 MiB, on Linux 6.1.
COMMIT returned a new verifier, as it should. `cp` exited with 0, **31 MB were dirty again in the client, and another mount read zeros for 23 s.**
The kernel marks the pages dirty when verifiers differ, and `close` does not go round again. That breaks promises 1 and 2, and
the new front-end cannot prevent it: it does not know what was lost, and an error would fail a program that a failover should only delay.

So a client must say that it resends, by the stamp of its credential. `shoal mount` does. `frontend --unstable-writes` trusts every client,
for sites whose programs all call fsync.

## A cheaper durable write

**Chunks are numbered downwards.** An append then always finds its chunks in the inode's leaf, and takes one swap where it took three and a read:
two trips in place of four ([costs](../../docs/internals/costs.md)). The price is that leaves split in half, since the tree leaves full ones only behind keys that rise. A large
file's extents take about 1.6 times the pages, which is still about a thousandth of its bytes.

**A burst shares a stripe.** A client that says UNSTABLE usually has more on the way, so its write waits a moment for them.

| One writer, 16 of 1 MiB in flight | MB/s | CPU-s per GB | Writes and swaps on drives, per MiB |
|---|---|---|---|
| Before | 703, 824, 1,018 | 14.9, 14.2, 12.0 | 26 |
| Chunks numbered downwards | 772, 807, 951 | 13.3, 13.1, 12.4 | 23 |
| ...and wait until none has come for 1 ms | 734, 787, 792 | 10.3, 8.2, 9.2 | 14 |
| ...for 2 ms | 540, 561, 598 | 7.1, 6.5, 6.3 | 6 |

Waiting for a pause takes the client's whole window into one stripe, and the client then idles while that is stored. So a burst now
waits only for half of the most that the appender has lately had in hand, and the pause is its fallback.

S3 bodies are gathered as unstable writes are, since nobody waits for a block until the last has come.

## The result

Two front-ends over 24 enclosures on tmpfs, on 32 cores, with `shoal bench single --depth 16`; c402a56 against 5e60140, three runs in turn.
CPU counts front-ends, servers and enclosures, and the copy into tmpfs.

| One writer | MB/s | CPU-s per GB | Reads of drives for each MiB, written and read back |
|---|---|---|---|
| 1 MiB, before | 1,211, 1,179, 1,198 | 10.6, 10.8, 10.7 | 15.6 |
| 1 MiB, durable | 1,262, 1,241, 1,261 | 6.0, 6.3, 6.1 | 7.4 |
| 1 MiB, unstable | 1,865, 1,850, 1,871 | 4.6, 4.7, 4.7 | 4.5 |
| 64 KiB, before | 133, 128, 139 | 97, 97, 89 | 148 |
| 64 KiB, durable | 216, 219, 217 | 33, 34, 34 | 49 |
| 64 KiB, unstable | 772, 771, 776 | 5.9, 5.9, 5.9 | 4.5 |

The last column includes metadata: a read checks three copies of a leaf. A durable write cannot make a stripe taller than its client's window, so
only unstable writes lay small pieces out well.

**A crowd gains little.** Its queue made tall stripes already, and its CPU goes to copying bytes. With 48 writers a GB cost 5.4 to 5.5 CPU-s unstable, and about 6.1 durable;
0f42d24 took 6.5 in its best run, on another machine of the same kind. Over S3 it was 7.1 to 8.2 against 7.4 in that run.

| Stall, s; durable writes | Before | After |
|---|---|---|
| 80 over 24, 4 GiB from 2,000 writers; median of three rounds | 4.53, 3.03, 3.21 | 3.43, 3.61, 2.68 |
| The same, with a front-end killed | 4.48, 4.05, 3.39 | 3.39, 4.21, 2.88 |
| The same, with one frozen, and a time-out of 3 s | 4.81, 3.97, 3.96 | 4.25, 4.39, 4.07 |
| 3 over 4 on one disk, 1 GiB from 64 writers | 0.73, 0.80, 0.86 | 0.83, 0.79, 0.76 |

The stall with unstable writes and a lost front-end was not measured at that size, nor behind a balancer. A client must then send again all that it has not committed.

## What failed

- **Copy, checksum and parity in one pass.** With stripes too large for the cache, the plain way ran at 3.5 to 4.2 GB/s. Tiles that added each
  strip to the parity ran at 2.8 to 3.1, and tiles in groups of ten strips, which lets the library use GFNI, at 4.0 to 6.0. The best would save under 2% of a GB's cost.
- **MD5** is half of a front-end's time over S3. [Hashing streams side by side](s3-hashing.md) pays only when many have a block ready at once, and was left.

## Wrong guesses

- I took it that a client which follows RFC 1813 is safe. Only a real kernel and a real kill showed otherwise.
- I expected the one writer to be bound by the front-end. With unstable writes it was bound by the load generator, which made its bytes as it sent them.
- Tall strips were taken to cost a reader nothing. A read of 1 MiB from a lost one needs 1 MiB of every other, and 32 such reads held
  over 500 MiB that no budget knew of. Degraded reads now share 256 MiB.
- A fifth of a front-end's time went to clearing new buffers for stripes, while dozens lay idle in the `sync.Pool`s of other processors.
