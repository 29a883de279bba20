# Fewer trips for a small file, within the tree

*2027-01-10.* The aim was 30,000 files a second in one directory on 32 cores, and 40,000 PUTs, without [the nursery](nursery.md). **It was missed.**
What was kept makes a tenth more files where round trips are long, and about 4% where processors are the limit. This entry says what a file's cost is made of, and how far each way could go.

## What a file costs

These are turns of a page for each file, counted by the caller that began the turn, on real processes at cb572c16: 10 front-ends over 24 enclosures, with 25 writers each.
A turn is three ops, and one that swaps a shared page is six or more.

| | CREATE and WRITE | PUT | With Linux's calls | REMOVE | DELETE |
|---|---|---|---|---|---|
| Swap the lane | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| Write the inode; commit the bytes | 0.21; 0.34 | 0.35 | 0.39; 0.46 | | |
| Check the directory, or the path | 0.30 | 0.86 | 0.21 | 0.59 | 0.93 |
| LOOKUP and ACCESS | | | about 4 | | |
| Place intents; resolve them | | | | 0.81; 0.92 | 0.77; 0.94 |
| Look for a neighbour | | | | | 1.0 |
| Afterwards: the flush; the sweep's decisions | 0.29 | 0.24 | 0.27 | 1.3 | 1.4 |
| Splits | 0.15 | 0.15 | 0.15 | | |
| Trips in series, with no rival | 6 | 5 | 8, in the last three calls | 8 to 10 | 9 |

The profile is flat. Front-ends have half of the CPU, and the requests' own goroutines a third of that. No function of `fs`, `txn`, `tree` or `cell` has 3% of a front-end's.
So all the logic together is about a sixth of a file's 1,500 µs. The rest goes with its ten messages, of which the lane has over half.

## Kept

Rates are from `test/crowd` with 20 front-ends, 500 writers and [uneven round trips](long-round-trips.md). `-calls linux` and `-calls rename` choose the other ways to make a file.

| Change | By itself | Price |
|---|---|---|
| **Leaves are kept ready** for a session's next files, from eight at once, each for as many as fitted lately | NFS: 7,705 and 7,728 files a second to 8,503 and 8,536. Eight files each: 0.69 and 0.67 s to 0.60 and 0.63 | A third more splits, and so more leaves to list. Two leaves are left over after a storm |
| The maker of an implied directory makes it busy before its first claims | Two PUTs from each of 1,000 writers: 0.39 s to 0.34, as the mean of five | One uploader with 16 threads has its directories busy sooner |
| Whoever widens for a crowd of PUTs lists the directory at once | Claims in a storm: 453 and 567 to 71 and 29. No time is gained | |
| **Intents that lose races do not split their leaf** | 9,000 deletes: over S3 2,636 splits to 97, and 61 ops each to 45. Over NFS 29 ops to 26 | More races are lost: 2.5 a key to 3.7. The time is the same |
| A DELETE finds its neighbour in the leaf that its commit left | One trip and one read fewer | |
| A flush settles each leaf once, and the sweep does not read a leaf to learn that two keys are apart | Too small to time. They were 5% of a front-end's CPU, and part of the seventh row above | |

[An earlier trial](steps-of-a-small-file.md) of leaves cut ahead gained 1 to 3%. Its writes had no ids, and so no receipts, and its leaves filled more slowly than real ones.

On 32 cores at 80 over 24, with drives in memory, cb572c16 and 1d0dcc88 took turns three times. The first run of cb572c16 was disturbed.

| | cb572c16 | 1d0dcc88 |
|---|---|---|
| NFS files a second | 15,010; 19,316; 19,164 | 19,123; 19,917; 20,440 |
| PUTs a second | 16,524; 18,055; 17,019 | 17,143; 17,954; 17,947 |
| Deletes a second, NFS | 18,125; 22,066; 23,584 | 22,208; 23,775; 23,384 |
| ...S3 | 12,889; 14,249; 15,004 | 14,799; 13,482; 13,766 |
| Stall for 4 GiB, the median of two, s | 6.93; 2.66; 2.71 | 2.74; 2.75; 2.75 |

On 128 machines one storm made 22,700 files a second, where an earlier build on other machines had made 17,600. That build also read pages from one copy.

## Tried and dropped

[The patch](fewer-trips-churn.patch) has the first and the third, and applies to cb572c16. The second is the third without its condition `tx.first == nil`.

| Idea | Files a second: NFS; Linux's calls; by rename; PUT | Messages for each |
|---|---|---|
| None | 8,168; 6,409; 4,341; 8,804 | 11.1; 14.8; 20.4; 12.1 |
| Swap from a hint while it is likelier good than stale, by how often its page has changed | 8,220; 6,382; 4,575; 9,215 | 10.9; 14.7; 20.3; 12.7 |
| ...and read the lane beside the inode's write | 8,360; 6,092; 4,554; 9,231 | 12.0; 14.4; 22.1; 13.1 |
| ...3 ms after that write has begun | 8,288; 6,324; 4,423; 9,509 | 12.0; 14.4; 22.1; 12.9 |
| Read ahead only for a transaction over several leaves | Deletes: 2.42 s to 2.38 | 19.8 to 20.1 |
| An implied directory is born busy if 16 PUTs wait for it | No time gained | |

**The wrong guess** was that a trip saved is time saved. A lane's leaf is in use for a third of the time. Whatever lengthens the time from its read to its swap loses
that many more races, 0.26 a file to 0.45, and each costs two trips. A lone request does gain a trip. A directory was seldom born busy, because the PUT that makes it is the earliest to arrive.

## How far the tree could go

To lift that limit, the same 20 front-ends were given all 1,024 leaves, as 80 would have with 4,096 lanes.

| Each adds to the last | NFS; Linux's calls; by rename; PUT |
|---|---|
| Four times the leaves | 8,873; 6,757; 5,082; 9,997 |
| The lane is read beside the inode's write | 9,092; 6,924; 5,130; 11,382 |
| Its three copies are swapped at once | 9,919; 7,182; 5,542; 12,219 |

That is 1.2 times the files over NFS, and 1.4 times the PUTs. It needs a new layout of keys and cookies, and an S3 listing would read four times the leaves. It was not built.
**So the tree will not reach 60,000 from 2,000 writers.** That takes a create which reads nothing, as the nursery's does.

## Reasoned, and not built

| Idea | Would save | Its trouble |
|---|---|---|
| The bytes inline in the leaf | A trip of six | 4 KiB is over half a leaf, so each file would claim a page |
| The bytes in the commit's own swap, on the same drives | The same | Whoever completes a half-done swap copies the page and not the bytes |
| A PUT's inode beside its bytes | A trip of five | If the front-end dies, an inode points at rows that were never written, and upkeep reports damage |
| The inode in the lane, with its name | A trip, and under an op | A handle has only the number, and every reader finds an inode by that |
| Read two copies of a lane, and let the first swap check the third | 0.6 ops of 15 | A rival's swap is then met only by losing to it |
| All lanes on three enclosures, so that their ops share messages | Perhaps half the messages, on one machine | On separate machines those three would be the limit |
| A LOOKUP that finds no record, not even a tombstone, need not check the directory a second time | A trip of Linux's | It would rest on a tombstone outliving any pause |
