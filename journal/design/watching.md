# Watching a large cluster

*2027-01-05. In force.* A session reads only eight bytes of each other session's heartbeat, plus a fixed number of whole heartbeats, and probes the
enclosures at a fixed rate. Status no longer reads every segment's record,
but adds up what each session reports about its own *share*, the part of the data that it looks after.

Commits: all of it is in 6c8090a. The design that read everything is last seen in 0f42d24.

## Heartbeats and probes

Every session read every heartbeat from three witnesses, twice a second, and probed every enclosure every four seconds. So the
load on the seven witness drives grew with the square of the front-ends: 15 MB/s at 80, and 228 MB/s at 320.

| Option | What came of it |
|---|---|
| Beat less often | Not built. Others would take longer to take over a dead front-end's addresses and upkeep |
| A few sessions read everything, and write a digest for the rest | Not built. The death of the digest's writer has to be noticed too, and adds its time to every other fault's |
| Each session watches a few neighbours, and raises an alarm | Not built. Silence would be counted by one session and acted on by another |
| **Split the beat** | Built. Every session still judges every other by what it has read itself |

Each heartbeat is split into a short *tick* and the rest. The tick holds a count of beats, and an edition number that changes when the beat has news.
News is a vote on an enclosure, a change in whether the session serves, or a share that has filled or is in trouble. In each round a session
reads all the ticks, the whole beats that have news, and 80 other beats in rotation. The total for ticks still grows with the square of the front-ends, but even
for the most sessions that a map can hold they take only 8 KiB. The price is that plain figures, such as free
space and traffic, reach a front-end among 320 every two seconds, and not twice a second.

A session probes at most six healthy enclosures a second. The oldest session probes each enclosure four times a second, since any other session that finds
a drive lost has to wait its turn to change the map. The search for [slow drives](slow-drives.md) runs only while clients transfer data. It
now asks 24 enclosures at a time, and keeps asking those that looked slow. With 96, it may find a slow drive 0.6 s later than with 24.

For each idle front-end and second, in virtual time (`go test ./test/crowd -v -cycle -run IdleCrowd -frontends 320`):

| Front-ends, enclosures | Heartbeats before | Now | Probes before | Now | Other upkeep |
|---|---|---|---|---|---|
| 80, 24 | 183 KB | 82 KB | 6.0 | 7.0 | 45 Ops |
| 320, 96 | 714 KB | 94 KB | 23.9 | 7.3 | 23 Ops |

Faults are noticed as soon as before. These are the seconds until *every* session knows, before and now. Those of 80 are medians of 16
seeds with bare sessions, among which each time varies by up to 0.6 s. Those of 320 are from one run of the command above.

| | A dead session's work is shared out again | It is evicted | A drive is lost | An enclosure is frozen |
|---|---|---|---|---|
| 80 | 2.28, 2.17 | 5.62, 5.65 | 0.78, 0.67 | 1.50, 1.51 |
| 320 | 2.47, 2.03 | 5.79, 5.40 | 0.49, 0.42 | 1.77, 1.61 |

There were two wrong guesses, each caught by its new test.

- We thought that jitter would spread the rare probes evenly over time. But a session's probers start together, so for seconds it heard
  no enclosure's clock, and it took 5.8 s to see that the clocks had been set.
- The search for slow drives compared each earlier sample with the drives of the latest sample. Now that each sample covers different
  enclosures, none of those drives was in an earlier one, so it never found a slow drive.

## Status

Status read the record of every segment, and one front-end takes a status every ten seconds for its metrics.

| Option | What came of it |
|---|---|
| Counters in each arena's record | Not built. A segment's health changes with the map, when nobody writes its record |
| Read only the shares that report trouble | Not built. One lost drive troubles every share, just when status is needed most |
| **Each session reports its share's health** | Built. It reads that share every two seconds anyway |

A false "healthy" loses data, and a report is a moment old. But redundancy is lost only when a drive changes in the map. So a report carries a
checksum of the drives' state, and is believed only under the same state, and for about ten seconds. Status reads for itself any arenas for which it has no
such report, one share at a time, and looks for new reports in between. With no front-end running it reads them all, as it must.

With 80 front-ends and no data, status takes 195 Ops, of which 192 sample the metadata's ledgers. Reading the segments took 273 more, and grew
with them (`go test ./test/crowd -v -run StatusDoes`).

## What else goes round periodically

| Work | What one session reads | Budget | While clients wait |
|---|---|---|---|
| Scrub | its share's data | bytes a second, for the cluster | 8 times slower |
| Sweep, and the merges that it finds | its tracts (ranges of metadata pages) | pages a second and merges a period, for the cluster | 4 times slower |
| Audit of what is live | its share's back-references | the whole cluster gets what four sessions used to have. Each session had its own before | 5 times slower |
| Cleaning, flushing, freeing | its share's records, at most 20,000 a second | none: they keep up with the writers | cleaning rests, unless space is short |
| Rebuild of data, rebalancing | the same | none: more front-ends should heal sooner | they rest, but less when more is at risk |
| Rebuild of metadata | its groups | four groups at a time | it does not yield |
| Free metadata space | 64 ledgers | | |

Three things still read every [arena](arenas.md). `shoal fsck` does. A drain does once, to prove that it is over, or at each poll while another drain runs too.
And a claim may, for a minute after a drive's *host* has run out of space, since no report says which free zones have been written before.

## The training cycle at 320 front-ends, and at 576 drives

`go test ./test/crowd -v -cycle -run CycleInVirtual -timeout 30m`, with the flags below; one run each, in virtual time. The one of 320 takes
a quarter of an hour and 10 GB. The counts are for each file that is saved, restored and deleted. No request was sent again.

| Flags | Front-ends, drives, writers | Stalls, s | Lost races | Waits | Ops | Messages | Writes that waited for a claim, in all |
|---|---|---|---|---|---|---|---|
| | 80, 72, 2,000 | 0.79, 0.74, 0.73 | 0.62 | 0 | 56 | 35 | 0 |
| `-drives 24` | 80, 576, 2,000 | 0.72, 0.73, 0.63 | 0.80 | 0.003 | 57 | 37 | 0 |
| `-frontends 320`¹ | 320, 288, 8,000 | 5.51, 1.73, 2.24 | 2.03 | 0.23 | 80 | 59 | 941 |
| `-frontends 320 -forming 12s` | the same | 0.94, 1.31, 1.28 | **1.99** | 0 | 63 | 48 | 0 |
| The same, built with 4,096 lanes | the same | 1.27, 0.99, 1.01 | 0.61 | 0 | 58 | 42 | 0 |
| The test's limits | | | 1.2 | 0.01 | 80 | 55 | 0 |

¹ Before a wide directory was [always busy](wide-directories.md#a-wide-directory-is-always-busy), which is what the waits were.

Four times the front-ends save four times the files in less than twice the time. Two things still grow.

- **A new cluster takes longer to form.** All its sessions make their leaves and first claims in what is at first one leaf. With 320 that takes up to
  eight seconds, once in the cluster's life. A checkpoint that begins after four, as the test's does by default, waits for claims.
- **At 320, one directory loses more races than the test allows.** It has 1,024 lanes, and then 8,000 writers. With 4,096 lanes a file costs
  what it does at 80. We kept 1,024: it is enough at the size that Shoal is built for, and every listing and rmdir of a wide directory
  visits every lane. The number is part of the format, so it must be settled before that is.
