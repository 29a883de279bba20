# The speed work on separate machines

2027-01-08. Two questions that 32 cores cannot answer, written before the machines were borrowed:

1. [Stragglers](../design/stragglers.md) and [the judge of slow enclosures](../design/slow-enclosures.md) were tuned on shaped links, and [made the NFS stall worse](main-job-after-the-speed-work.md) where 80 over 24 share one machine.
   With links and cores of their own, do they beat b52cb85, and is a healthy enclosure avoided?
2. On one machine, CPU sets the rate of small files. What sets it when every node has cores to spare?

## The setting

32 virtual machines, [as before](crowd-on-machines.md#the-setting), with drives of 2 GiB on their disks, run by `scripts/machines.sh`. Their tunnels ignore DSCP.
The bare network carried 4.04 GB/s, or 558,000 small calls a second. During the first run the hosts withheld from 3% to 42% of the CPU time that a node wanted.

    bench train --size 16GiB --writers 2000 --small-files 8 --rounds 3
    bench creates --writers 2000 --file-size 4KiB --duration 4s --kinds rank --spreads one,many

## The first set of machines

Each row is one run, in this order. No answer was wrong.

| Build | | Stalls, s | Restore, s | Sent again | Enclosures avoided |
|---|---|---|---|---|---|
| 9d9a19c | NFS | **ENOSPC in the third round** | | | 29 over both runs, in 730 epochs |
| | S3 | median 18.2, worst **32.1** | 10.3 | 4,559 | |
| b52cb85 | NFS | median 13.0, worst 18.2 | 12.5 | 90 | |
| | S3 | median 10.9, worst 11.1 | 7.0 | 6 | |
| 253ae92, with no judge and no stretch | NFS | 13.8, 12.5, 8.1 | 10.0 | 4 | |
| The judge that counts work, and repeats no trial; no stretch | NFS | 11.9, 8.1, 10.2 | 6.5 | 0 | 1 |
| No judge, and no stragglers | NFS | 15.6, 12.4, 15.6 | 10.6 | 1 | |
| That judge, with the stretch | NFS | 13.4, 8.0, 11.4 | 7.9 | 0 | 1 |

**The first judge did real harm,** which no run on one machine had shown at that size. Stragglers seem to help. Whether the stretch does is undecided.

The enclosures sent about 85% of a restore in its first 6 s. The rest was a tail, probably of the front-ends whose hosts withheld the most.

Small files in one directory came at 13,400 a second, against b52cb85's 7,400; in a directory each, at 7,500 against 10,700. The enclosures' machines then spent 45% of their time in the kernel and 10% in programs.
So messages set that rate, as they do on one machine.

## The second set

The question, written first: with the new judge, no repeated trials, and a stretch only where the mark is honoured, has the harm gone over S3 too, and what are the bytes that front-ends send beyond the parity?

The bare network carried 3.70 GB/s, or 604,000 small calls a second. Each build ran once, the new one first. **By mistake it had only the new judge:** the other two changes were merged minutes later.

| | ab095be | b52cb85 |
|---|---|---|
| NFS stalls, s | 10.6, 10.2, 7.3 | 11.4, 11.3, 7.6 |
| S3 stalls, s | 12.4, 8.6, 11.3 | 11.4, 14.1, 10.4 |
| The worst rounds' share of the network, less parity: NFS, S3 | 49%, 41% | 45%, 36% |
| Requests sent again | 0, 1 | 28, 212 |
| Samples' p99 while saving, s | 5.4, 6.2 | 5.1, 4.8 |
| ...while restoring and deleting | **9.4, 10.2** | 7.3, 5.4 |
| Deleting a checkpoint, s | 7.1, 6.1 | 6.8, 8.2 |
| Files a second: in one directory, in one each | 10,000; 13,400 | 12,500; 11,400 |
| Listing that directory once it is empty, s | 3.6 | 2.2 |

The collapse has gone, but one run shows no sure gain, and samples may wait longer. Enclosures were still avoided three times, for 4 to 5 s each; whether their hosts had held them up is not known.

**The extra bytes are the cleaner's.** It copied 27 GB while clients wrote 104 GB, in a cluster that was at most half full. b52cb85's copied about 20 GB.
The guess is that segments are closed half empty: a rest of an enclosure sets one aside, and each front-end has only about two for a checkpoint of this size.
`leastWorth` then has them compacted, though their checkpoint is deleted a minute later. That was [later confirmed, and mended](../design/when-to-clean.md).
