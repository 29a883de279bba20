# A mount sends each transfer where the wait is least

*2027-01-10. In force.* A mount chooses the front-end of each long READ or WRITE by its own recent calls, and withdraws calls that are stuck. It replaces the [advice to leave](shedding.md) that front-ends gave mounts.
`internal/mount/pool/backlog.go` has the choice, and `window.go` the bound on reads in flight.

## The problem

The advice came in a reply, so it waited in the very queue that it was about. Equal front-ends gave it too, since a mount's connections are busy in bursts: 190 times in one checkpoint, whose restore went from 9.1 to 11.5 s.
And it moved no call that had been sent. A restore sends hundreds of READs before the first answer comes.

## The options

| Option | Verdict |
|---|---|
| Compare pings | Not built. Where all links are full, each has a full queue, and a slow one's is no longer |
| Tell mounts all the front-ends' loads | Not built. The list is read every 5 s, and a checkpoint lasts 10 |
| Send a second copy of each late call | Not built. Most late reads wait for a slow enclosure, and the copy would join the same queue |
| A verdict on each link, as `slow.go` has | Kept for small calls and appends. It needs a link to be four times slower, so it evens nothing out |
| **The least expected wait for each call** | Chosen. A wrong guess only picks another front-end that is as good |

## What each step gave

The rig has 8 front-ends with links of 30 MB/s, 8 enclosures, 16 mounts and 64 writers of 1.5 GiB in all. Two slow links have 7.5 MB/s.
The links allow 8.7 s for a save and 6.6 for a restore, and 10.8 and 8.1 with the slow two. **Each figure is one run, on four cores of a busy machine.** The first 1.5 to 2 s of each save go to copying into the mounts.

    test/shaped/run.py --enclosures 8 --frontends 8 --drive-size 4GiB --frontend-link 30 --slow-frontends 2 --slow-frontend-link 7.5 --protocol mount --mounts 16 SHOAL \
        -- --table --size 1500MiB --writers 64 --small-files 1 --rounds 1 --readers 0 --interval 1s --timeout 60s

| Seconds | Equal: save | Restore | Two slow: save | Restore |
|---|---|---|---|---|
| With the advice | 14.7 | 10.0 | 16.5 | 14.6 |
| The least delay times calls; one block in flight while late | 13.6, 13.7 | 8.6, 8.8 | 18.3, 15.1 | 11.8, 15.8 |
| Blocks that come out of order form a stream; mounts with 96 MiB | 11.8 | 8.7 | 14.6 | 16.1 |
| A window for reads, and the delay squared | 12.8 | 8.5 | 15.6 | 10.5 |
| All of this entry, with the same day's other work | **12.1** | **8.7** | **15.1** | **10.3** |

**Reads must wait in the mount.** Without the window each slow front-end was given 13 s of work in the first moment. It served those reads side by side, and answered none for 8 s.
The mounts withdrew 339, which used up their ration, and the quick links then stood idle. With it, 84 were withdrawn. The window starts at 12, and widens only while answers take under 250 ms more than the quickest ever did.

**The delay is squared.** A link whose calls had just been withdrawn had none, and so looked best: 4 s times one, against 2 s times ten.
But a delay includes the mount's own queue. In the model of `backlog_test.go` equal links then took turns to stand idle, and needed 1.22 times what they allow. Dividing by that queue's length gave 1.01, and 1.03 to 1.16 with slow links.

**A file can only move at a COMMIT,** since a follower must find no hole. It does so when its link takes 1.6 times as long as the median one, or has none to be compared with.
While its writes are late it keeps one block in flight, and not four, so there is little to wait for.

**Threads that share a file fill it only roughly in order.** Each block that came too soon waited for a COMMIT of all below it. That was not what I was looking for: a trace of the last writers showed a COMMIT for every three blocks.
Such a block now follows its predecessor whenever that was written. COMMITs fell from 516 to 143 for 1,600 blocks.

## Calls that are stuck

A link's long calls are withdrawn once it has answered none for a second, and for three times as long as the slowest of the last 32 answers elsewhere. Their connection is reset, which also discards what the link had yet to carry.
At twice, equal front-ends lost 24 calls of 3,300 that way. Beyond the first 32, a mount may withdraw one call in 16.

Promise 3 rests on what it did before: each copy bears the date of its sending, and the next goes no sooner than 500 ms after that, with the same xid.

**A withdrawn block goes again as a durable write.** At first it went as unstable. The first copy then landed after all, the second lost its race for the hole, and the new front-end dropped the 33 blocks that had followed it.

## A frozen front-end

| Change | Gain, by reasoning |
|---|---|
| A dated change waits 500 ms from its own sending, and not from the reset. The network could always hold a copy for longer, so safety never rested on the reset | No call waits over 0.75 s, where it was 1.25 |
| Blocks that were lost with a front-end go again as a stream, once. They went as durable writes, each after the last | Under load that was 0.8 s for each block |
| A COMMIT goes once a block has been unstable for 2 s | One traced file sent 18 blocks again that had long been stored |

With one of the eight frozen 6 s into the save, and before the last of those changes, the stall was 13.0 s, against 12.8 with no fault. The restore that followed took 9.4 s. With the advice they were 14.1 and 12.0.

## Samples

Short reads and writes now have a connection of their own. A front-end stops reading a connection while a long call waits for memory, so they used to wait behind the mount's own bulk.

**I expected that to be why samples were slow, and it is not.** On ragged links, front-ends answered a mount's LOOKUP in 24 to 38 ms on average, and an NFS client's in 104.
But a sample took about eight calls in a row, against two: with readers enough, its median in a save was 1.08 s against 0.13. The benchmark's 24 readers then fall behind their schedule, and that is counted: the median was 2.5 s.
So the cure is fewer calls for a path. A slow link of the client's own was not tried.

## On 128 machines

With this, and the same day's changes to the walk and to stripes, 192 mounts stalled for 13.2 s twice, where the limit was 8.4 to 8.8. Before, they took 54 s. Their samples' p99 in a save was still 3.5 s, against 0.28 over NFS.
It was 0.7 to 0.8 s in restores, and the typical sample took 0.2 s. So I guess that the first seconds are to blame, in which each client copies 2.1 GB into fresh memory on four cores.
A file whose writes are answered late now keeps only eight unsent blocks. **That has not been measured on machines.**

## A bug on the way

While the blocks of a COMMIT were retired, a flush lost its hurry, and the blocks that followed waited for a timer of 500 ms. A test that stops that timer hung.
