# A quota bounds a project's part of the metadata

**The problem.** A quota counted only bytes. A team with a quota of 1 KiB could fill the metadata with empty files, and every other team then got ENOSPC ([HOARD2](../bugs/hoard2-number-of-files.md)).
So could directories, links, S3's tags, and the records that renames and small writes leave for two minutes.

| Option | Outcome |
|---|---|
| A limit on inodes, as XFS has | Not built. It protects nobody until it is set, and any default would refuse projects that work today. It misses links, tags, tombstones and receipts |
| Count each kind of record in the tallies | Not built. It needs a new format, a count of every inode at the upgrade, and a mark in the ledger before each `mkdir` |
| Charge each inode some bytes | Not built. It changes what `du` says, and puts projects over their quotas |
| **Draw records at random while room is short, and look up whose they are** | Chosen. It has no format, covers every record of a file or a directory, and costs a request one load of a pointer |

**The rule** is in `fs/project_metadata.go`. A project with a quota is entitled to the same part of the metadata as its quota is of the capacity. Beyond that it may hold four times what is still free.
One project alone can thus take 4/5 of the room, and the next 4/5 of the rest. A fixed share would refuse many small projects at once, although none of them is to blame.
Nothing is read until 3/4 of the room for files has gone, and nobody is refused before 4/5.

**The estimate** rests on 256 draws, so a part of 80% is known to about 2.5 points. Front-ends may disagree about a project that is at its bound, and its clients then get some changes through.
A front-end renews at least 32 draws whenever it measures the free space, at three or four reads each. A tool draws a sample of its own. Status names a project from three times the free room on,
so that it does not say "ok" of one that a front-end has just refused.

**What it gains.** In a simulated cluster with room for 7,431 files, a team with a tenth of the capacity made each change without a pause. Without the rule, each fills the metadata. These are from one run.

| Change | Made before EDQUOT | Room left |
|---|---|---|
| Empty files with long names | 1,587 | 11% |
| Directories | 1,609 | 9% |
| Links | 2,849 | 15% |
| Renames | 2,785 | 13% |
| Uploads with no parts | 1,763 | 9% |
| Clones | 1,825 | 14% |
| Writes of one byte | 17,975 | 13% |

## What the first version missed

| Case | Room left without the cure | Cure | With it |
|---|---|---|---|
| The team goes on after its refusal: 2,000 more creates, or as many removes or DELETEs of names that are not there. Each such answer leaves a trace for two minutes | None | Those answers are paced, so that their traces take about a quarter of the free room. The rest are told to try again | 13% |
| The team deletes its files after each snapshot. Their inodes have gone, so their versions were nobody's | None | A record belongs to the project of its inode's latest version | 14% |
| It has deleted half of its files. Their leaves were half empty, and the sweep packs leaves only once 80% of all cells are in use | It stayed refused | The sweep also packs while any project is near its limit | It goes on |

The traces could have gone on the record that refusals for lack of space share. But that has every slow change of every project sent again, so a refused team could have failed another's long PUTs.

**The test that held it back.** In one run of ten, a team that had deleted half of its files was still refused ten minutes later. On 75 seeds, three were refused after six.
A census of the pages showed the leaves of its directory still half empty. One of the test's two front-ends did no upkeep, and so its share of the pages was never packed.
With upkeep on both, all 75 went on within 130 s, which is when the tombstones go, and at least 23% of the room came back. The rule was sound, and the test was not.

## What a review found

**Teams within their entitlement were refused, and named in status.** The margin of four times the free room shrinks to nothing as the metadata fills, but the sample's error does not.
Sixteen teams had about 1% each and were entitled to 1.25%, and a project with no quota took the rest. Each survey blamed five to eight of them.
A project must now exceed its entitlement by four standard errors too (`leastLikelyShare`). That is 2 points for a tiny quota, and 12 for half of the capacity. It decides only when under about 3% of the room is free.

**A tool's clone or restore** knew nothing of the limit for its first 2 s, so a short one always passed. It now surveys before it begins.

**`ATeamThatHasTooMuchMetadata…` had become weaker.** It accepted ENOSPC for its second team, and nothing else checked that such a team leaves room.
`ASecondTeamCannotTakeWhatTheFirstHasLeft` has those assertions again, at the same pace, in a cluster four times as large, where the limit leaves enough pages.

On real processes, a team that made objects without a pause was refused at 81%. Two more then began, and were refused at 99%. A fourth could still write, the first could complete an upload, and fsck was clean.

## What it costs

Nothing that could be measured. In virtual time, with 20 front-ends, empty files in one directory took 0.5% less time in a project than outside, and 4.3% more operations (`CreatesInAProject`, two pairs).

On real processes, 200 writers made files of 4 KiB over NFS for 2 s, through two front-ends on three busy cores. The storms took turns, and kept their files. The messages are steadier than the rates.

| Medians | Files a second: outside; in a project | Messages for a file |
|---|---|---|
| Before this rule, six storms each | 1,355; 999 | 2.0; 3.3 |
| With it, eight each | 1,497; 1,085 | 1.8; 3.2 |

**So a project already cost that storm about a quarter,** which is far more than [was measured at 80 front-ends](usage.md#what-a-project-costs). That was not traced. A cluster's first storm in a project was the cheapest. Three storms each over S3 showed no such gap.

On real processes that 25d8cf4e had formatted, with no `shoal upgrade`, a storm was refused at 81% of the metadata, after about 200,000 files. Status named the project, and another went on.
That release's `du` and `fsck` agreed with this build's while a counted PUT was open. The price of the surveys on a large cluster that is nearly full was not measured.

## What it does not cover

- A project with no quota has no bound, as for its bytes.
- A survey comes up to half a second late. In that tiny cluster a second team, at full speed, used up the last 300 KB within that time. At 50 files a second it did so in 2 runs of 75, since its limit leaves only eight pages there.
- Locks, receipts of S3's attempts, and records that are filed by segment count for nobody. Locks have a limit of their own. A team that makes many of the others is stopped later, by the rest of its records.
- A front-end of 25d8cf4e does not apply the rule.
