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

## Lending read-ahead to the kernel

A READ is answered straight from read-ahead, which saves a copy. At first that lost: streams gained 6% to 14%, but tensors lost 26% to 34%, and it was taken out.
We had two guesses: cold memory, or a target that lies a few bytes further into its page than its source. The second was right. These are MB/s for 768 MiB, on 32 quiet cores, with each mount in turn against one cluster:

| | A stream | Tensors |
|---|---|---|
| The mount of b52cb85 | 1,197, 1,301, 1,112 | 1,540, 1,483, 1,391 |
| Copying | 1,205, 1,142, 1,150 | 1,515, 1,344, 1,588 |
| Lending | 1,343, 1,246, 1,386 | 1,038, 951, 1,065 |
| ...from huge pages | 1,398, 1,533, 1,535 | 1,085, 1,146, 1,088 |
| ...with buffers that start in the middle of a page | 1,386, 1,611, 1,511 | 1,907, 1,988, 1,889 |

What is left is the kernel's copy, and two wake-ups for each MiB. One thread now polls for a lone stream's next READ, and further fetches start after the answer. On a slower host:

| | A stream | Tensors |
|---|---|---|
| All of it | 1,241, 1,226, 1,294 | 1,666, 1,771, 1,813 |
| Without the poll | 1,059, 1,222, 1,184 | 1,500, 1,627, 1,739 |
| Fetching before the answer | 1,101, 1,214, 1,202 | 1,654, 1,721, 1,624 |
| Not kept: loading a later piece into the processor's cache | 1,129, 1,138, 1,184 | 1,681, 1,708, 1,657 |
| Not kept: no timer for a READ | 1,171, 1,263, 1,209 | 1,743, 1,777, 1,654 |

The poll costs up to 0.3 ms of CPU for each MiB, and backs off for a slow reader. Fewer threads on `/dev/fuse` gained nothing.

`scripts/mount-speed.py --rows behind --mib 1024` then gave this, with each build on its own cluster. The loopback moved half as much.

| | b52cb85 | Now | Medians | The loopback |
|---|---|---|---|---|
| Writing a stream | 572, 606, 809 | 978, 970, 948 | 1.60 times | 1,081, 1,130, 1,095 |
| ...tensors | 607, 727, 810 | 1,207, 1,194, 1,253 | 1.66 | 1,248, 1,175, 1,289 |
| ...eight ranks | 1,386, 1,902, 1,643 | 1,845, 2,007, 1,814 | 1.12 | 4,981, 5,910, 6,621 |
| ...4 KiB at a time | 28, 29, 29 | 28, 27, 26 | 0.93 | 33, 31, 38 |
| Reading a stream | 919, 817, 961 | 1,268, 1,240, 1,274 | 1.38 | 1,502, 1,633, 1,603 |
| ...tensors | 1,334, 1,464, 1,435 | 2,002, 2,035, 2,023 | 1.41 | 972, 1,074, 920 |
| ...through a mapping | 921, 968, 935 | 880, 871, 870 | 0.93 | 731, 825, 814 |
| ...eight ranks | 2,970, 3,869, 4,100 | 3,270, 2,880, 3,528 | 0.85 | 4,156, 4,726, 4,392 |
| ...4 KiB at a time | 53, 58, 43 | 35, 52, 51 | 0.96 | 49, 55, 54 |

We had wanted 1.5 times for a reader, and missed that. The loopback's tensors probably meet the same slow copy.
Eight readers take a third of a second, and their ranges overlap, but they may have become slower. That was not looked into.
Only larger READs would save more wake-ups, and those need `fs.fuse.max_pages_limit`, which is a setting of the whole machine.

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
