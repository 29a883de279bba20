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
These changes have not been timed on 32 cores, or on separate machines.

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

The early widening differs from the review's in two ways. It needs more than five sessions, so a small cluster never pays its price.
And it covers creates too: on a very far leaf, a crowd of those made next to nothing in its first second. With 20 front-ends, the worst first second of five seeds went from 144 files to 1,516.

**An S3 page took 49 round trips.** Names at home that earlier pages had listed shortened its batch, and each replacement was then read alone. An NFS page read its lanes in batches of 2, 8 and 32.
It now counts on 16 names in a lane, where the review's patch counted on 8 and so read twice as many.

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
