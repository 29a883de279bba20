# Usage without a counter

2027-01-05. Built. Each inode names its project, and a project's usage is derived from the inodes in the background.
Front-ends count again the ranges that they have changed, under coarse marks that others inherit when they die.

**The problem.** A lab asks daily who uses the space, and wants quotas. The answer must be at most 10 s old, with no walk. But nothing may
add a shared page to a create or a write: [one hot page](wide-directories.md) is enough to set the stall. And a front-end may die at any instruction.

| Option | Outcome |
|---|---|
| A counter for each project, in the change's transaction | Not built. Every create would span two leaves, and 80 front-ends would queue for one |
| A counter for each session and project, in that transaction | Not built. No queue, but one CAS becomes four: an intent, the commit, and clearing both. Every write would pay |
| Counters in memory, flushed every second | Not built. A death loses that second for good, and only a count of everything finds the error |
| A sum in the header of each leaf | Not built. It is exact and free to write, but adding it up means reading every leaf, and the tree would have to know of files |
| Count changed ranges, and count everything after a death | Not built. It needs no marks, but a billion files take the sweep a quarter of an hour |
| **Count changed ranges, under durable marks** | Chosen |

**Why it is right.** The first sketch had versions on the tallies, so that a paused front-end could not store an old count. They do not suffice. A counts and is paused,
B deletes the file, finds the tally right and writes nothing, and A's write then succeeds. `TestALateTallyIsPutRight` plays that race at every write.

The first build had whoever wrote a tally count again, until the two agreed. That needs no clock, but with 20 front-ends a checkpoint of small files cost 14% more operations:
one count in the middle of it, one at its end, one to confirm, and two transactions over two leaves. Now a range is left until it has been quiet for a second,
and a count that is stored within a second needs no confirming. One of A and B must break those limits for the race to happen, and that one counts again.
Only the rates of their own clocks matter.

A death is handled by the same code as a change. The heir marks the zone for itself and calls every range in it dirty.

**A hot page in the background is still a hot page.** We expected 80 small transactions a second to cost nothing. But a checkpoint ends for all at once, and one page takes
about a hundred swaps a second among rivals. Each row is the growth over the same work outside a project, at 80 over 24 in virtual time, with the counting included.

| Creates in one directory | Bytes | Lost races |
|---|---|---|
| Tallies and totals in shared leaves, counted at random moments (two seeds) | +6 to +10% | +14 to +20% |
| Each session counts at its own moment, 25 ms apart (three seeds) | +6 to +9% | +7 to +11%. Once that leaf had split, the total fell behind |
| **Also a leaf of tallies for each session, moments 40 ms apart, and 4 bytes less in each inode** (nine seeds) | +3.4% (-1 to +11) | +0.3% (-5 to +8) |

Checkpoints then cost 1.5% more operations (-3 to +7), 1.6% more bytes (-3 to +5), and 2% fewer lost races (-8 to +9). One seed proves nothing here.
The price is age: the period grows with the number of front-ends, and beyond about 150 a quota takes more than 10 s to bite. Totals in several leaves would lift that.

**When everybody changes everything.** If all 80 delete files that all 80 made, each has 80 ranges to count. That cost 137% more operations than the same deletes outside a project.
A receipt with each correction lets the others skip that range, but at first all had counted before the first receipt was written. Going zone by zone from a random start
brought it to 47 to 67%, most of it in the deletes themselves. Receipts are the one place where usage relies on the cluster's clocks agreeing, within 200 ms.
If they do not, a tally can stay wrong until its range next changes, and fsck reports it.

**One place.** The commit shows `fs` each record before and after its edits. No operation says what it adds or takes away, so none can forget to.

**Sizes.** A range is 256 inode numbers, or about four leaves. A zone is 64 ranges. Inode numbers belong to the session that made them, so a
front-end that creates and writes its own files changes one zone, which upkeep has marked in advance. A count leaps over the extents of large files.
Otherwise counting a 3 TB checkpoint would read twelve million records.

**The project is in the inode,** because a write has only a handle, and a file does not know its directories. The price is XFS's: a directory cannot be
renamed into another project. Nested projects were left out for the same reason, since an inode has room for one.

**Adding a project over a tree in use** needed no new mechanism. The fence that lets `rmdir` shut out creates also shuts out those that saw a directory before it had a project.
The one surprise was that a half-adopted directory could be renamed to a place that a resumed walk had passed. So such a directory cannot be renamed.

**What fsck can say.** A tally may rightly be behind for seconds, and a front-end's own zone is always marked. Excusing all marked zones would
have checked nothing in a small cluster. So fsck reports a difference that stays exactly the same for 30 s, unless a dead session or a tool has the zone marked.

## What a project costs

With 80 front-ends over 24 enclosures in virtual time, work in a project with a quota and a trash costs this much more than outside one.
The table's figures are the sums over nine seeds, and include the counting afterwards. `SHOAL_TESTS=full go test ./test/crowd -v -run InAProject -cycle -timeout 1h` repeats them.

| | Time | Operations | Bytes | Lost races |
|---|---|---|---|---|
| Checkpoints | -2% | +1.5% | +1.6% | -2% |
| Creates in one directory | -3% | +0.9% | +3.4% | +0.3% |
| Every front-end deleting files that all the others made (three seeds) | +4% | +55% | +20% | -40% |

On real processes at that size, on one machine, a project costs about 4% of the time. In four runs each, taken in turn, a checkpoint of 2 GiB stalled for 3.07, 3.20, 3.18 and 3.24 s
in a project, and for 2.84, 3.00, 3.10 and 3.13 s outside. One directory took 10,700 to 11,200 files a second, against 11,000 to 11,900.

A front-end's first change to files that another has made waits for one more write, and again after two idle minutes.
