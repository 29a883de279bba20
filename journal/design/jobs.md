# Work on a whole tree is a job that the cluster shares

*2027-01-10. In force, under the feature `jobs`.* A job is cut into ranges with saved cursors. Any session claims one by compare-and-swap, works on it for a second, and saves what is left.
[The manual](../../docs/jobs.md) says what operators see, and the comment of `internal/job` has the invariants.

## The problem

The review of 25d8cf4e found that everything which works on a whole tree ran on one machine. At 40 billion files, taking a tree apart would take 115 days, freeing a snapshot 32, a clone 23,
lifecycle's walk 19, `project add` 13 and `fsck` 6. Each had a walk of its own, with its place in memory.

## Decisions

The rejected designs lost on reasoning, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a range of a tree? | A directory with all below it, or some of its lanes. Cookies are hashes, so one page tells how large a directory is | Ranges of inode numbers. They are even, but do not say which tree a file is in, and a removal needs its directories in order |
| How is a directory left after its contents? | A range forks, and counts its forks. The last of those frees it | Phases, one for each depth. Every depth would wait for its slowest range. A stack in the cursor does not fit in a record |
| Who works on a range? | Whoever claims it | Dealing by hash, as for upkeep. It needs no claim, but every session must read every range, a command cannot help, and one large range holds up the end |
| When is a claim taken away? | When its holder has been evicted | After a lease. A paused holder could then wake, and add a file to a clone that had been published. Every step would need a fence of its own |
| When are records written? | After a slice of a second, for what is left then | For every fork. Small directories would cost more in records than in work, and every `rm -r` of three files would write some |
| What about the forks that a slice has not begun? | They are packed into about eight records | One each: a slice leaves hundreds, and most are small |
| How does an error reach the command? | It does not. The range is referred to the caller, who repeats it and meets the error itself | Storing errors. Each kind would need a list of those that callers tell apart, and one front-end's trouble would fail the job |
| How is a job cleared away? | Each range of a stopped job counts as done, so it ends as any other does | Deleting its records, which would race with the sessions that hold them |
| What is the budget? | Full speed. But an operation during which a client waited pays, at the rate of the sweep | A fixed rate for the cluster: a small one would remove 600 files a second, where it did 4,000. Resting three times as long as the work: 80 front-ends would do 80 times the harm of one |
| A clone's hard links | A record for each such file, which one session at a time may hold | A map in memory, as before, which sessions cannot share. Making the links last would move the times of finished directories |
| `fsck` | Front-ends read the data, and only vouch for what is sound | Sharing the check of pages and names too. That comes before the tree is known to be sound, and a job's records are in the tree |

Without the feature, or without room, the same code runs its slices one after another in memory. So no walk was kept for those cases, and 25d8cf4e meets no new record.

A clone still ends with its command, as the manual has always said. Its snapshot and its last rename belong to that.

## What it gains

Empty files, a thousand to a directory, in virtual time with [prices](prices.md), on 8 enclosures. Each is a single run of `TestRatesOfJobs` in `test/crowd`, and includes the job's start and end.
The command runs on one of the front-ends. The test's front-ends remember only 4 MiB of pages, so a larger tree costs more for each file.

| Files a second | One front-end, 30,000 files | One, 60,000 | Eight, 180,000 | Gain |
|---|---|---|---|---|
| `rm -r` | 1,320 | 1,087 | 5,379 | 4.1 to 4.9 |
| `clone` | 2,749 | 2,208 | 9,350 | 3.4 to 4.2 |
| `project add` | 5,201 | 3,827 | 11,195 | 2.2 to 2.9 |
| Lifecycle, deleting all under a snapshot | 977 | | not measured | |
| Freeing that snapshot | 1,850 | | not measured | |

The second column is from before forks were packed into eight records and not four, and before the third wrong guess below was mended.

**The aim was five times, and is missed.** A job reaches all eight only after 2 or 3 s, of runs that take 16 to 34 s. `project add` then spends 3 s on one machine, counting what the others have adopted.
Even while all eight work, each is slower than one alone, and why is not known. The enclosures may be the limit: no run had more of them, and none had one front-end on the larger tree.
Where the work is only waiting, eight sessions are over five times as fast as one (`TestEightSessionsShareAJobAndLeaveNothing`). The gain of `fsck` was not measured.

## A checkpoint beside a job

`TestCheckpointsBesideAJob`: 400 writers on 8 front-ends over 4 enclosures, in virtual time, and a removal of 120,000 files. Each row is four checkpoints of one run.

| | Saving, s: mean (range) | Deleting, s: mean |
|---|---|---|
| Alone | 0.89 (0.83 to 0.96) | 0.46 |
| Beside the removal | 0.92 (0.78 to 1.17) | 0.46 |
| A minute later, while its files are reaped | 1.01 (0.77 to 1.17) | 0.47 |
| Two minutes later, beside [the work list](work-list.md) | 0.86 (0.78 to 0.99) | 0.42 |

In that run the job costs 3%, which is within the noise, and the minute after it 14%. **With 200 writers both cost a fifth or more, so the aim of 10% is missed.**
The reapers have never yielded to clients, and were blamed. But two ways to pace them gained nothing, and neither was kept. The cause is not known. Each row is one run, and each figure the mean of eight checkpoints.

| Saving, s | Alone | Beside the removal | A minute later |
|---|---|---|---|
| The reapers as they are | 0.51 | 0.69 | 0.62 |
| While clients wait, each batch rests three times as long as it took | 0.53 | 0.63 | 0.63 |
| Each file rests 15 times as long ([the patch](jobs-paced-reapers.patch)) | 0.52 | 0.66 | 0.66 |

## An attempt to break it

Reading found three bugs. Each is fixed, with a test in `internal/job/stop_test.go` that failed.

- A session read the header, the job was stopped, and another cleared a range's forks away. The first then claimed the range, and left its directory.
  So a cancelled or failed `project add` could leave files outside the project for good. The header is now read after each claim.
- While metadata was full no slice ended, so a cancelled removal went on deleting. A long slice now looks at the header every 2 s.
- A referred range waited for ever if nobody called again, as after a tree had been put back. Front-ends now try those too, unless they have just failed.

The tests of `internal/fs` had once taken 23 GB. That was not the jobs: a `sync.Pool` in each front-end kept its whole simulated cluster alive for two more collections, and the heap doubled with each. They now take 2 GB.

Nothing else was found, by these trials:

- On real processes under load, with front-ends killed and frozen: `project add`, clones of 14,559 names with hard links, holes and extended attributes, and a cancelled removal that was then restored.
- A clone whose command was interrupted, and one whose was killed. A restore that finished a removal while no front-end ran.
- Clones beside a front-end of 25d8cf4e, and removals that it began and this build finished.
- In virtual time: such clones under up to five kills each, lifecycle over keys of 1,020 bytes, and metadata that fills during a removal.

## Wrong guesses

- *"A slice ends soon after its second."* Sixteen steps began at once, and all had to finish. In a test that took 8 s, and under the budget it would have taken a minute, with nothing left for the others.
  Steps now take turns for the session's operations, and one whose turn comes too late is put off.
- *"Lifecycle made 250 deletes a second because of its budget."* Each expiry put an intent on the record of the bucket's rules, so they took turns. With 384 at once, 60,000 had not gone after two minutes of real time.
  They now hold a watch on it, as they did on their directories.
- *"A step that forks can wait for its forks, and then list on."* A directory of 60 subdirectories was then done in two halves, each with its own slow start and end. The rest is now forked too.
- *"Only a client's call counts as waiting."* A clone's creates and a lifecycle's deletes look like a client's, so a job would have slowed itself down. Their context now says that nobody waits.

## What is left

- A front-end knew only of its own clients. One that had none, or a command, went at full speed during others' checkpoint. [That has been mended](yielding-to-a-checkpoint.md), and that entry has later figures.
- `fsck`'s pages and names, `du` outside a project, and restoring or emptying a trash still run on one machine.
- One directory is cut into at most its 1,024 lanes, and each step reads a whole lane.
