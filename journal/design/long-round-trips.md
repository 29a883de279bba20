# What long round trips expose

On 128 machines Shoal made 1,700 to 4,200 PUTs a second into a new directory, took 9 and 18 s to list 60,000 names, and 13 and 18 s to delete 18,000.
On one machine none of that showed, since there a round trip is short and the processors are the limit.
The review of 25d8cf4e reproduced it in virtual time, and traced it. This entry has the steps that were needlessly in series. [Far enclosures](far-enclosures.md) has the rest.

    SHOAL_TESTS=full go test ./test/crowd -v -run LatencyOf -cycle    # -waits 200ms shows where requests wait

That simulates 80 front-ends, 24 enclosures and 2,000 writers of 4 KiB files. Round trips take 3 ms; to three enclosures 7 to 15 ms; to one 25 to 70 ms. Syncs take 1.2 ms, and processors are nearly free.

## All the changes together

The first column is the review's. The second is one run, of seed 0, with storms of 1.5 s. Rates count the time until the last file has ended.

| | 25d8cf4e | Now | Aim |
|---|---|---|---|
| PUTs a second into a new directory | 300 to 5,300 | 34,800 | 30,000 |
| Everybody's first PUT, s | 1.9 to 9.9 | 0.26, 0.31, 0.32 | 0.5 |
| ...into a directory that was made beforehand | | 0.40; an earlier build with 20 front-ends took 1.13 | |
| NFS files a second in one directory | 12,900 | 31,100; an earlier build made 29,700 on seed 1 | 30,000 |
| ...in a directory each | 23,000 | 36,900 | |
| Listing 60,000 names, s: NFS; S3 | 10.0; 54 | 1.52; 1.61 | 2 |
| Listing and deleting 18,000, s: NFS; S3 | 15.7; 18.0 | 4.81; 2.93 | 5; 3 |

Of those last, the listings took 0.53 and 1.20 s. The test holds each part to a limit of its own.
They were also [timed on 32 cores](#on-32-cores).

## Each change by itself

These figures are the review's, of its own patches, on three seeds. The code here was written afresh from them, and its parts were not timed again.

| Change | Gain | Price |
|---|---|---|
| Widen another session's new directory when eight requests are on their way to it | First PUTs: 2.5, 6.0, 6.2 to 1.3, 1.3, 1.2 s | One parallel uploader may widen directories, which makes listing them dearer |
| One session at a time takes over a widening | ...to 2.4, 2.2, 2.6 s | It borrows the inode's `Burst`. Each further death delays the takeover by 0.4 s |
| The fence leaves the intents that it decides | ...to 1.5, 6.0, 11.1 s: **no gain alone.** With the last, 1.8, 2.1, 2.1 | |
| A page of a listing is read in one batch | S3 54 to 8.7 s; NFS 10.0 to 7.9 s | Some lanes are read too early |
| DeleteObjects runs 256 keys at once, not 64 | 2.3 to 1.7 s, after the others | Lost races for a key rise from 0.66 to 0.92 |

**The widening starved itself,** even at a uniform 3 ms. Claims filled the home leaf with intents, which forbade the widening in one swap, and split it.
The fence then cleared the intents one by one. After 400 ms every waiting session fenced the same leaves too.
Raising a leaf's barrier already aborts every transaction that is anchored there, so their intents can stay. One that is anchored elsewhere must be waited for,
or a name could be made both at home and in its lane. `TestEveryOrderOfWritesAcrossAWidening` has two new cases for that.

The early widening differs from the review's in three ways. It needs more than five sessions, so a small cluster never pays its price. It needs [sixteen requests](#one-uploader), not eight.
And it covers creates too: on a very far leaf, a crowd of those made next to nothing in its first second. With 20 front-ends, the worst first second of five seeds went from 144 files to 1,516.

**An S3 page took 49 round trips.** Names at home that earlier pages had listed shortened its batch, and each replacement was then read alone. An NFS page read its lanes in batches of 2, 8 and 32.
It now counts on 16 names in a lane, where the review's patch counted on 8 and so read twice as many.

## One uploader

A tester had one program PUT 40 directories in order, through real front-ends, of which the cluster had eight. These are the directories that became wide, and so dear to list for good, in one run each.

| Front-ends used; threads; files in a directory | 25d8cf4e | Widening at 8 requests | At 16 |
|---|---|---|---|
| 1; 64; 24 | 0 | 0 | 0 |
| 2; 10; 24 | 0 | **16** | 0 |
| 2; 64; 12 | 0 | 0 | 0 |
| 2; 64; 24 | 0 | **40** | 1 |
| 2; 64; 100 | 34 | 40 | 40 |
| 8; 64; 24 | 40 | 40 | 39 |

Ten threads are the AWS CLI's default. Sixteen is also the number of names by which lost races show a crowd, so the early rule now widens little that the late one would not.
The crowd of 2,000 has 25 writers for each front-end, and hardly notices: its first PUTs take 0.29, 0.30 and 0.34 s, and 0.49 s in a directory that was made beforehand.
One with 8 to 15 for each is back to the late rule, and was not measured.

## On 32 cores

`shoal up --frontends 80 --enclosures 24 --drive-size 1GiB --buffer-size 32MiB`, on tmpfs, on a machine that ran nothing else. Each run had a new cluster, and the builds took turns, the old one first.
The new one is f6cea032, which has other changes besides these, and still widened at eight requests. The host was busy during the first pair of runs, and most of all during the old build's.

    shoal bench creates --protocol P --writers 2000 --file-size 4KiB --duration 2s --kinds rank
    shoal bench metadata --protocol P --baseline --duration 2s
    shoal bench train --protocol P --size 2GiB --writers 2000 --small-files 8 --rounds 3 --interval 500ms

| | NFS: 25d8cf4e | NFS: new | S3: 25d8cf4e | S3: new |
|---|---|---|---|---|
| Thousands of creates a second, one directory | 11.8, 19.3, 20.2 | 18.4, 20.7, 20.4 | 10.9, 17.0, 19.5 | 17.4, 18.7, 19.5 |
| ...a directory each | 8.8, 15.1, 19.2 | 14.4, 18.1, 18.1 | 3.6, 5.1, 7.1 | 4.2, 5.4, 6.9 |
| Thousands of deletes a second, one directory | 9.9, 19.1, 23.7 | 21.5, 24.6, 23.5 | 11.4, 13.2, 14.3 | 11.4, 13.4, 15.5 |
| ...a directory each | 14.5, 21.4, 26.8 | 22.0, 25.6, 24.0 | 3.3, 5.2, 6.9 | 4.0, 5.6, 6.5 |
| Listing the one directory, s | 0.63, 0.73, 0.75 | 0.69, 0.71, 0.70 | 1.54, 1.59, 1.78 | 1.58, 1.42, 1.55 |
| Thousands of lookups a second | 26.2, 31.3, 34.6 | 28.8, 33.2, 32.7 | 14.0, 17.4, 18.6 | 15.3, 18.8, 18.7 |
| ...with 5% of writes | 28.8, 32.5, 36.0 | 27.3, 34.7, 34.4 | 10.5, 12.7, 12.4 | 11.0, 14.0, 12.9 |
| Median stall, s | 3.90, 2.21, 2.00 | 2.48, 1.95, 1.92 | 3.31, 2.45, 2.36 | 2.34, 2.19, 2.12 |
| Worst stall, s | 4.49, 2.41, 2.14 | 2.64, 2.17, 2.13 | 3.65, 2.64, 2.43 | 2.44, 2.21, 2.15 |
| Restore, s | 1.81, 1.41, 1.38 | 1.45, 1.44, 1.43 | 1.58, 1.29, 1.20 | 1.32, 1.22, 1.23 |
| Deleting a checkpoint, s | 2.89, 2.52, 2.39 | 2.63, 2.33, 2.40 | 3.26, 3.08, 2.81 | 2.90, 2.60, 2.71 |
| p99 of samples during a save, ms | 2,441, 762, 635 | 770, 696, 729 | 1,163, 475, 508 | 602, 387, 422 |
| ...of streams | 2,195, 598, 469 | 631, 537, 586 | 1,114, 430, 408 | 489, 420, 455 |

No median is worse by more than 6%. The last pair of runs was the quietest, and there the new build lost a tenth of NFS deletes in a directory each, 15% on the p99 of NFS samples, and 25% and 12% on those of streams.
Three runs cannot tell that from noise. The new cluster took about 6 s longer to start. That is not from these changes:
with 32 front-ends on four cores, the start went from 4.5 and 5.0 s to 6.6 and 6.8 s with 3cfe39a1, which admits a crowd of front-ends in one epoch. 25d8cf4e took 2.0 and 3.3 s.

On 128 machines, a later build made 17,600 files a second over NFS and 14,700 over S3. **Its listings still took 7.5 s and 10 to 14 s,** so the simulation lacked something that those wait for: [lanes that span leaves](guessed-listings.md).

## Wrong guesses

The [patches](far-enclosures-tried) of all but the last are the review's, and apply to 25d8cf4e with its changes. All were tried with pages kept off far enclosures, unless it says otherwise.

| Guess | Result |
|---|---|
| Directories born wide | First PUTs took 2.4 to 2.8 s |
| Inodes dealt over eight leaves | The mean file went from 51.6 to 53.0 ms, with more messages |
| 32 files to a leaf | 51.6 to 50.9 ms |
| Small writes never gather | 51.6 to 50.1 ms, for 20% more messages |
| All three copies swapped at once after a read | 62.9 to 76.7 ms from a slow start, and then 4% quicker |
| The lane read beside the inode's write | 62.9 to 63.2 ms, with twice the lost races |
| Overlapping rounds of reads, with pages anywhere | NFS deletes 11.2 to 10.6 s, within the noise |
| 32 files to a leaf, cut ahead from three creates on | 1% and 3% more files, with 20 front-ends. Leaves of empty files would be half empty |

## What is left

A file over NFS takes six trips in series: the inode; the lane's read, its first copy and the others; the data; the commit. Its median in a storm is 54 ms.

| Share of the waiting in a storm | |
|---|---|
| The lane: its swap, its read, and finishing others' swaps | 33% |
| The inode's write, with the round before it | 17% |
| The data, with the batch before it | 16% |
| The commit, with the round before it | 17% |
| To and from the client | 10% |
| Splits of the inodes' leaves | 6% |

No one step is worth more than a sixth but the lane, and both tries at that failed. A REMOVE takes ten trips: three learn what to delete, one checks the directory, and six swap.
The first page of a listing can take 0.6 s. Part of that is leaves whose parents' hints are stale, which are fetched one by one.
