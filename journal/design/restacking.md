# Restacking samples, and sparing what is being deleted

2027-01-10. In use. It needs no new format.

A segment of scattered samples is copied into tall stripes once it has been quiet for five minutes. At 22+2 a sample that was written alone then lies on 1.2 drives, and not on 19.
`internal/stripe/upkeep_restack.go` has that, and `upkeep_dying.go` the second part.

## The problem

[Company](sample-company.md) helps only writers that share a front-end. A corpus that 64 clients write through 80 has none, and each read of 150 KB is then 17 to 19 messages.
A prototype of the review of 25d8cf4e halved the CPU by copying such samples. It had no budget, and waited only 2 s.

## The options

| Question | Chosen | Instead of |
|---|---|---|
| How is a scattered segment known? | From its back-references, which a session reads once for each segment of its share, the newest first | A count in the segment's record. That needs a feature, and would leave out every corpus that is stored already |
| | | The audit's survey, which has those pieces at hand. By arithmetic its pass takes a day for a PB |
| What is scattered? | Over twice the cuts that tall stripes would make, beyond one stripe's, and over one for every four samples | The prototype's "on more than three strips". Samples with company lie on 2 to 2.7, and the aim is 1.4 |
| How much is copied at once? | A tall stripe, which is 23 MB at 22+2 | Cleaning's 8 MiB. Its strips of 372 KB would leave 1.4 reads |
| Where to? | The clients' open segment | The cleaner's own, which is closed when idle, and would then be cleaned for being sparse |
| What of open segments? | The owner closes a scattered one that has been idle for five minutes | Leaving them. 80 front-ends hold gigabytes in those, which may be a whole corpus |

**Cleaning now copies in tall steps too.** Otherwise each would undo the other's work. It takes up to 32 MiB of memory, where it took 8.

The budget is that of the audit for examining. For copying it is the time of four sessions, and a quarter of that while clients wait. It stops between two steps when its front-end stores something large.
A restart costs one more reading of the share's back-references, which is less than one pass of the audit.

## What it gains

In virtual time, four front-ends each wrote 400 samples alone, 240 MB in all, at 22+2.

| Zones | Strips for a sample: at first; after 8 minutes | Copied by then, MB | ...in 24 minutes more |
|---|---|---|---|
| 2 MiB | 19.0; 1.21 | 240 | 0 |
| 16 MiB | 19.0; 1.16 | 240 | 0 |

**Much of that counts as cleaning:** 86 MB in the first row, and all in the second. A segment that its owner has closed early is sparse, and the cleaner comes sooner.

On real processes, 16 writers wrote 4,000 samples through 16 front-ends over 24 enclosures. After 12 minutes a second such corpus was written, and 128 readers took turns at the two.
This had four cores of a busy machine. Upkeep had copied 786 MB for 600, all of it as cleaning. `fsck` was clean.

    shoal bench read --corpus c --files 4000 --patterns samples --readers 128 --duration 4s

| Four turns | Scattered | Restacked |
|---|---|---|
| The cluster's CPU-seconds for a GB | 22.2, 22.1, 21.5, 20.8 | 10.1, 12.1, 12.5, 12.0 |
| MB/s | 157, 168, 161, 176 | 325, 278, 281, 282 |
| p99, ms | 253, 231, 266, 256 | 145, 162, 161, 165 |
| The fabric's reads for a sample, with metadata and upkeep | 25 | 8.3 |

**That is 0.55 of the CPU, where the aim was half.** Seven of the eight reads that are left are not the sample's bytes.

The price is that the corpus is written twice, whether or not anybody reads it. Files of 1 MiB or more are left as they are.

## Is it safe, and does it end?

The simulation is too short to restack. These checks found no loss.

| Check | Runs |
|---|---|
| `TestRestackingAgainstAModel`: the copier is killed or paused in mid-copy, while its files are changed, cloned, snapshotted and deleted. The copying must then end | 60 seeds. In 8 of them the cleaner came first, and no copier was stopped |
| [Real processes](../runs/upgrade-from-25d8cf4e.md#restacking), beside front-ends of 25d8cf4e, with kills and pauses, and nearly full | 3 runs |
| The simulation, on a build that closes segments every 0.2 s and restacks most of them at once | 320 seeds, with unstable writes, hung drives and slow enclosures |
| Mixed sizes, restacked until nothing was scattered, on 3 to 12 enclosures | 64 seeds. None needed a second copy |

## A checkpoint that is being deleted

From 94% full, cleaning has no patience. In virtual time it copied 179 of 966 files while they were being deleted over 8 s.

| Option | Verdict |
|---|---|
| Wait until a segment has been unchanged for a few seconds, however full the cluster is | Not built. Under steady overwrites nothing would be cleaned until a writer had found no room |
| **Spare a segment while it loses an eighth of what it has left in every 3 s** | Chosen. None of the 966 was copied. Segments that each lose 2% every 2 s are still cleaned |

A segment that has only begun to lose data is spared for 3 s. Nothing is spared while a writer has no room. The review's run that filled a cluster on 32 cores was not repeated.
