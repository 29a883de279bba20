# A mount's large transfers, and slow front-ends

## The roofline

For a file that goes round its pages, the kernel sends one MiB at a time, and waits for each. So one thread can have no more than a FUSE loopback of a directory in memory gives.
These are MB/s from `scripts/mount-speed.py --mib 1024`, on 32 quiet cores. **Each column is one run,** and runs of one build have differed by a third.

| | b52cb85 | With the cluster's other changes | And the three below | The loopback |
|---|---|---|---|---|
| With `write-behind`: writing a stream | 624 | 897 | 993 | 1,220 |
| ...tensors | 671 | 937 | 1,230 | 1,294 |
| ...eight ranks | 1,551 | 2,212 | 2,180 | 7,999 |
| Without it: a stream | 170 | 171 | 168 | |
| ...tensors | 137 | 144 | 244 | |
| ...eight ranks | 751 | 793 | 1,004 | |
| Reading a stream, on each kind of mount | 993; 1,049 | 1,143; 1,029 | 1,216; 1,168 | 1,955 |
| ...tensors | 1,425; 1,323 | 1,602; 1,336 | 1,055; 991 | 1,257 |

The three changes touch different rows, so each row shows one by itself. In an earlier run, b52cb85 wrote nearly aligned tensors at 836, and at 193 without `write-behind`.
On four cores that the cluster shares, CPU is the limit, and the rows with `write-behind` show no gain beyond the noise.

## Blocks that do not wait for answers

A reader who follows a file must find no hole, so each block waited for the answer to the one before it. That is a MiB for each round trip, with the sending, the hashing and the copying in turn.

| Option | |
|---|---|
| Send a block but for its last bytes, until its predecessor is answered | It would hold a connection that other files share. Not built |
| Have a front-end keep blocks that come out of order | A new state for every unstable write. Not built |
| **Send it as a write into a hole** | Chosen. A front-end already refuses that unless the file reaches its offset. So order matters only for speed, and `rpc/stream.go` keeps it |

Up to four blocks are unanswered. One that is refused is sent again in its turn. Followers found no zeros while front-ends were killed, frozen and stuttered, and while the files were renamed or given another mode.

## A durable write as one WRITE

A write that crossed the end of a MiB took a WRITE, a COMMIT and another WRITE. It now takes one call.

The pieces of one large `write` could overlap too, if only the last waited. But the mount would have to trace the call to know the last. And if one failed, `write` would count earlier pieces that had failed too. Not built.

## Lending read-ahead to the kernel, which lost

[The patch](mount-transfers-lending.patch) saves the copy from read-ahead into the reply's buffer. Streams gained 6% to 14%, but tensors lost 26% to 34%, so it was taken out.
We guess that the kernel's copy, a page at a time, is slow from cold memory, or when its target lies a few bytes after its source within a page. On a newer processor a bare FUSE server showed neither effect.
Buffers that start in the middle of a page would tell the two apart. So a reader is no faster than it was.

## Slow front-ends

A front-end that stutters, or has a throttled link, answers too often to be given up.

| Option | |
|---|---|
| Give it up sooner | Its unstable blocks are all sent again, and race with their first copies. A wrong verdict adds to an overload. Not built |
| Probe it and a fellow, and compare | 4,000 mounts would probe at every checkpoint. Not built |
| **Send it no new calls, and let it end those it has** | Chosen (`pool/slow.go`). A wrong verdict costs a file one COMMIT, so a lone writer can simply try another front-end |

Seconds for 16 ranks on one mount, with one front-end of three at fault, on four busy cores:

| | No fault, b52cb85; now | Save, b52cb85 | Now | Restore, b52cb85 | Now |
|---|---|---|---|---|---|
| 1 GiB, stopped for 450 ms in each 500 | 1.5 to 2.0; 1.3 to 1.5 | 4.6, 5.1, 5.1 | 2.0, 1.8, 2.1 | 4.5, 3.0, 4.5 | 0.7, 0.7, 0.8 |
| 640 MiB, a link of 100 Mbit/s | 1.1 to 1.2; 1.1 | 26.9, 10.1, 16.8 | 1.7, 2.0, 1.5 | 20.5, 13.5, 14.1 | 0.5, 0.6, 0.5 |

The restore follows the save at once, and so has the verdict already. A verdict lasts 30 s, and each mount pays about a second to renew it.
A project's limit also makes calls late, and can have one healthy front-end named in the log.
