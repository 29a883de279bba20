# The black-box audit of what is new since 25d8cf4e

An auditor who wrote none of Shoal's code listed 65 new promises from the manual and the changelog, as P300 to P364, and added eleven parts to [the black-box audit](../../test/blackbox/README.md).
They check 48 of those. Up to seven parts ran at once on eight cores, which were saturated, so the loads are light for their numbers of clients.

**No run lost an acked write, or read wrong bytes.** Two promises were broken:

| Promise | What happened | Outcome |
|---|---|---|
| P329: the front-ends finish a `project add` that was killed | While one to three of four front-ends failed every few seconds, nobody did. In one run the count stood at 928 of 8,000 files after 160 s. Snapshots were refused meanwhile. It showed in 3 runs of 3 | Fixed: [TALLY2](../bugs/tally2-adoption-is-not-resumed.md). The part then passed |
| P143, P332: a diff has each file whose mtime differs | The diff by marks left out a file with the same bytes, whose mtime had run on. That needs no fault | Open: [DIFF2](../bugs/diff2-mtime-runs-on.md) |

A lead: one connection that the store drops at a command's first request ends `replicate copies` or `verify` at once, with "the store does not answer". The manual says that a restore waits five minutes for a store that stops answering. A restore was not seen to fail so.

[The last runs, on the final build,](#the-final-build) lost nothing either. They had two more failures, both in a cluster that was full.

## Which audit was extended

| | `scripts/audit.sh` | The black-box audit |
|---|---|---|
| Promises listed, before this | About 140 | 299 |
| Clients and checker | Shoal's own packages, shared with the fault tests | Its own |
| Network | Loopback, with relays and sockets that lose packets | A namespace for each node, with a router and shaped links |

The second lists more, and cannot share a mistake with the product. It had lived outside the repository, so the changes of [two](last-testers-and-audit.md#changes-to-the-audit) [earlier](audit-of-columns.md#changes-to-the-set-up) audits were lost, sixteen parts among them.
It is now `test/blackbox`, a module that CI does not run. Its older parts overlap with `scripts/audit.sh` in what they aim at, and share no code with it. That script was not run this time.

## The older parts

All 34 ran on 3f8b2e0d with seed 101, in 16 minutes: 649,823 operations, of which 22,737 had no known outcome, and 246 promises checked. 32 parts passed.

| Part | Operations | Faults | Part | Operations | Faults | Part | Operations | Faults |
|---|---|---|---|---|---|---|---|---|
| `beyond` | 20,549 | 25 | `hardware` | 28,673 | 14 | `quotas` | 7,958 | 0 |
| `calls` | 124 | 10 | `heirlooms` | 7,643 | 10 | `races` | 34,178 | 324 |
| `chaos` | 30,245 | 68 | `held` | 18,948 | 11 | `s3` | 266 | 0 |
| `copies` | 15,681 | 21 | `instants` | 9,426 | 27 | `sleeper` | 4,889 | 2 |
| `crowd` | 45,088 | 2 | `mounts` | 15,818 | 15 | `slow` | 10,386 | 6 |
| `cutoff` | 32,311 | 21 | `names` | 22,498 | 3 | `stale` | 35,043 | 9 |
| `drives` | 36,800 | 22 | `nfs` | 1,509 | 2 | `sundries` | 1,316 | 7 |
| `frontends` | 30,849 | 25 | `operate` | 75,780 | 22 | `teams` | 3,599 | 36 |
| `frozen` | 2,416 | 22 | `pages` | 7,938 | 35 | `tight` | 10,950 | 28 |
| `full` | 68,087 | 4 | `power` | 15,776 | 13 | `upgrade` | 13,979 | 28 |
| `giants` | 4,428 | 40 | `programs` | 9,676 | 35 |  | |  |
| `grants` | 8,916 | 52 | `projects` | 18,080 | 6 |  | |  |

| Part | Reported | Judgement, and the change |
|---|---|---|
| `frozen` | `TROUBLE`: a panic | It ran the recipes for `tar` and `rclone`, which have left the manual. That check is removed, and `keepers` and `schedule` check what replaced them |
| `grants` | P231: a bucket was named like the start of the host | Stale, as before. The check now makes that bucket, and requires path style to go on working at every front-end |
| `grants` | P28, P35, P221, P222: the retries of an expired key got 503 for 100 s | The manual says two minutes. The client now waits for 130 s after such an answer, and must then get 403, where it used to accept the 503. A new check provokes that in every run, and the 403 came |

## The new parts

| Part | What it does | How it shows that it reached its mechanism |
|---|---|---|
| `ragged` | One to three of ten enclosures have slow links, and others every few seconds. Two drives are emptied after each of three rounds | 433 and 521 MB skipped, and about 2 GB of flat stripes |
| `shed` | Ranks behind a balancer, with WRITEs sent ahead and parts. A front-end has a slow link, or is starved of CPU | Connections shed, 404, and standing aside |
| `floating` | A slow front-end hands addresses over. Holders are then killed, frozen, stopped, unplugged and cut off | It kept one address of five: that with S3 clients |
| `throng` | Six front-ends write one directory and one small file, through storms and power cuts | Only lost swaps. No metric says that updates were pipelined |
| `onecopy` | A front-end and its readers are left with enclosures whose copies the others replace. Then three enclosures and a front-end fall silent | The sabotage below |
| `popular` | Readers share their reads of files that are being changed | 4.5 GB shared |
| `restack` | Samples are read, changed and deleted until they are restacked. Front-ends fail as that begins | 78 of 188 MB in 13 minutes, and 10 of 183 MB in the eight that it now waits |
| `jobs` | Clones, removals and counts of 8,000 files, with commands killed and jobs cancelled | A cancelled removal left about 7,000 files |
| `keepers` | Teams with a model of their projects replicate, verify, restore, find and diff, with a store that fails one request in thirty | 37 and 41 copies |
| `schedule` | Each scheduled copy of a busy project is judged as a read at one instant. Diffs are compared with `--full` | Six copies a run |
| `imports` | Changing trees are imported by commands that are killed, beside readers and writers | 41 and 139 imports |

Every run, in order. A part was run again on one seed only after a change to it, or on another build.

| Build | Seed | Part | Operations | Faults | Outcome |
|---|---|---|---|---|---|
| 3f8b2e0d | 101 | `restack` | 29,561 | 5 | Passed |
| | | `jobs` | 56,853 | 32 | **P329,** though the part blamed a snapshot that it had failed to make. It now checks the project's state itself |
| | | `keepers` | 2,418 | 25 | `TROUBLE`: it misread the JSON of `du` |
| | | `shed` | 10,665 | 10 | Passed, with P307 and P309 only noted |
| | | `floating` | 44,518 | 8 | `TROUBLE`: no hand-over |
| | | `schedule` | 8,418 | 41 | Passed |
| | | `popular` | 14,905 | 39 | Passed |
| | | `keepers` | 6,386 | 16 | Passed |
| | | `ragged` | 12,910 | 48 | Passed |
| | | `onecopy` | 41,758 | 63 | Passed |
| | | `throng` | 15,205 | 16 | Passed |
| | | `grants` | 3,141 | 12 | Passed, but met no retry |
| | | `frozen` | 1,917 | 14 | Passed |
| | | `floating` | 74,108 | 8 | `TROUBLE`: no hand-over |
| ffde0a0c | 101 | `imports` | 6,897 | 39 | Passed |
| | | `ragged` | 14,886 | 48 | Passed |
| | | `grants` | 17,478 | 108 | P28, P35, P221, P222, by a mistake in the new wait: it fell back to 100 s after an attempt with no answer |
| | | `jobs` | 202,983 | 39 | **P325, P329** |
| | | `floating`, three times | 263,427 | 24 | `TROUBLE`: no hand-over |
| | | `floating` | 83,798 | 8 | Passed |
| | | `grants` | 10,938 | 62 | Passed |
| 1ba9374f | 102, TLS | `keepers` | 10,137 | 49 | Passed |
| | | `jobs` | 106,216 | 32 | **P329** |
| | | `shed` | 12,501 | 10 | P307, P309: see below |
| | | `schedule` | 30,664 | 48 | **P332:** DIFF2 |
| | | `imports` | 17,762 | 47 | Passed |
| | | `floating` | 39,074 | 8 | Passed |
| | | `onecopy` | 39,769 | 63 | Passed |
| | | `restack` | 21,138 | 3 | Passed |
| | | `throng` | 18,778 | 34 | Passed |
| | | `popular` | 20,828 | 44 | Passed |
| d45e7b8b, with the fix | 102, TLS | `jobs` | 40,366 | 18 | Passed |
| | | `shed` | 7,487 | 10 | P28, P35: see below |
| | | `shed` | 7,553 | 10 | Passed |

Three small runs traced the two finds, and one run of `floating` had a build with more logging. A rehearsal of `-machines` in namespaces, with SIGKILL for the cuts, passed with 33,419 operations.

### Wrong guesses

- **`floating` got no hand-over in five runs.** The guesses were idle fellows, the ranks' credentials, S3 connections that are shed first, and too few client hosts. The manual names each of those, but the cause that remained was the audit's prober, which made one read in four over S3. So every address had an S3 connection, and rightly stayed.
- **`shed` demanded what the manual does not promise.** It wanted a 404 of a slow front-end whose fellows were idle between bursts, and that one stand aside which lost 43% of its time. The manual asks for busy fellows, and for half. The checks and their 22 s are unchanged. The ranks now never pause, all links are limited, and the starving is deeper.
- **The audit's SDK cut its patience to 10 s after a first attempt.** On those limited links a part took 5 to 10 s on average, so one client failed fifteen attempts in a row. It now keeps the 25 s with which it began. The bound of 100 s on all attempts is unchanged.
- **`keepers` took "the store does not answer" for a broken copy.** It now repeats `verify`, only on those words.

The auditor made these changes to the checks, and those to `frozen` and `grants`.

## A second auditor's review of the changed checks

The second auditor wrote neither Shoal nor the audit. Most of the checks had been wrong, but five changes had loosened more than was wrong. Those are mended.

| Change | Was the check wrong? | Was the new one as strict? |
|---|---|---|
| `frozen`: no recipes | Only in where it found them. They are in the manual of 25d8cf4e, and the changelog tells users to keep their scripts | **No.** It now runs them from that manual, so P145 to P148 are checked again |
| `grants`: P231 | Yes. The promise is that the host goes on working, not that the bucket is refused | Yes |
| `grants`: 130 s | Yes, for an expired key | For that key it is stricter. But **every client got 130 s** after any `503 ServiceUnavailable`, also the ranks that `shed` refuses. Now only the expired key does |
| The SDK's patience, and the ranks' 25 s | Yes. No promise bounds one attempt. But the links were not the cause of its failure: [the flash was full](#shed-with-seed-106-parts-starve-on-full-flash) | **No.** The 100 s were looked at only after a failed attempt, so the latest answer that passed went from 110 s to 125 or 140 s. An answer after 110 s now fails |
| `shed`: its conditions | Yes. The log of the front-end that did not stand aside has 43% withheld, and the manual asks for half. The other had idle fellows | Yes, and P307 and P309 had at first been only noted. Nothing tests the thresholds from close by |
| `jobs` | It blamed the wrong promise for a real bug | Stricter: the same minute, and each command must succeed at once |
| `keepers`: `verify` is repeated | Yes. A store that fails before the copy is found is reported at once, on purpose. That settles the lead above | **No.** It also excused a failure among the packs, and `schedule` mended its store before it restored, so no restore had to outlast a failing store. `keepers` had also lost one of its two rounds of storms. All three are put back |
| `schedule`: DIFF2 is admitted | The check was right. The breach is still printed, and the exit status is 3 | **Too wide.** It excused an earlier mtime, another owner, and a file that could not be read. It no longer does. It still does not compare extended attributes |

On b7e44182 with seed 103, the mended `frozen`, `schedule`, `grants` and `keepers` passed, with 54,612 operations and 176 faults.
With `AUDIT_PLANT=1`, `frozen` and `schedule` reported P145 to P148, the missed changes and the wrong copy. The mends themselves have had no reviewer.

### The one breach in the power cuts on ten machines

That run broke P28 and P35 in one of 238,706 operations, a WRITE. The fault was the checker's.

| Time in the record | |
|---|---|
| 142.3 s | The WRITE is sent. All nodes lose their power at 144.1 s |
| 152.3 to 154.9 s | Front-ends that are still joining accept and close 19 tries. That raises the client's patience from 10 to 160 s |
| 155.2 s | The next try reaches a front-end that has served for 0.3 s, on capped disks |
| 159.1 s | All nodes lose their power again, which resets no connection. Fourteen other NFS calls of that half second have no answer either |
| 179.2 s | The last of those fourteen has been sent again, and answered |
| 315.2 s | The client, which has no keep-alive, gives up its dead connection, and finds its 100 s spent |

A try now lasts 60 s at most, as Linux's does. The 100 s stand, and the latest answer that can pass falls from 260 to 160 s. The second auditor checked that change.

## Can the new checks fail?

With `AUDIT_PLANT=1` and seed 101 on ffde0a0c, each of the eleven parts and `grants` reported its planted faults.

| Planted | Reported |
|---|---|
| The data of all enclosures but one is destroyed | P301, P322 |
| A file's last WRITE is left out | P306, P308, P312 |
| A fault is claimed that is not there, or goes on after its end; an address has two holders, or moves; no time is allowed | P307, P309 to P311, P313, P314 |
| A reader passes off an old answer; rivals use different names; a `chmod` is left out; disks lie about syncs | P315, P317, P318, P320, P321 |
| Files are removed or added behind a job's back, or the expected figures are off by one | P325 to P331 |
| A byte is changed before a copy; lines are dropped from a diff or from what `find` must print; the store is left sound; another copy is restored | P332 to P335, P338 to P340, P342, P343, P345 to P347 |
| A read is cut short; a user's files are removed; an owner is changed | P348 to P351 |

The first planted run of `schedule` made only two copies, and did not notice the wrong one. The second made five, and did. P300, P302, P305, P316, P324, P336, P337, P341 and P344 have no planted fault of their own.

One sabotage of Shoal was tried: `podium.covers` always true, so that a lookup does not confirm its map. `onecopy` reported old answers from the front-end that was cut off.

## The scripts of the review's bugs

129 of the 131 ran on 1ba9374f, up to eleven at once, in 22 minutes. Their times add up to about 6,600 s. Two of FROZEN2's four were left out by mistake.

| Verdict | Scripts | Which |
|---|---|---|
| Gone | 106 | |
| Shows | 16 | Listed as open, or as beyond any server: EXPORT4, EXPORT6, LIMIT7, LOG4, LOG26, LOG30, NAMES3, PUB8, ROOM1, SUSPECT1, WEEK5, WEEK6, WEEK7 and WEEK9. LIMIT4's mounts with the old option itself. FLASH6's runs b52cb85 beside this build, which is no longer supported |
| Could not decide | 7 | KEEPER1, KEEPER2 and LIMIT14 run the recipes that have left the manual. KEEPER5 starts from b52cb85, and its front-end did not serve. GIANT1 needs FROZEN2. HOARD3 got `EDQUOT` where it expected none, and LOG3's guest gave no answer for 100 s: see below |

Five of those seven were then decided, on b7e44182:

- **HOARD3 is gone.** Its set-up writes 101 MiB into a sparse file of 10 GiB, under a quota of 100 MiB. The fix refuses just that, once the front-end has learnt the file's length, so the script races with it.
  As it stands it said "gone". Slowed by 50 ms a write, the set-up got `EDQUOT` after 2.7 s, and the rest of the script held.
- **LOG3 shows,** in 9 files of 12, as the known issues admit. Its front-end runs in an emulator. On one core beside six busy loops the script again got no answer for 100 s,
  and the guest's log said "too few enclosures answer promptly enough to tell the time". The first run kept no such log, but its cores were saturated.
- **KEEPER1, KEEPER2 and LIMIT14 are gone,** with the recipes of 25d8cf4e's manual.

## The final build

The second auditor ran these on f9d8a48f, whose program is that of e53a0cb0, on 32 cores. Sixteen parts or scripts ran at once, and each run began as the last one drained.
During the audits the load average was mostly between 200 and 390, and at most 50 GiB of memory were in use.

| Run | Took | Size | Outcome |
|---|---|---|---|
| The simulation, from seed 110,000,000 | 116 s | 10,000 seeds | Passed |
| The audit, seed 105 | 511 s | 45 parts, 958,538 operations (34,692 of unknown outcome), 1,411 faults, 298 promises | Passed |
| The audit, seed 106, with TLS | 499 s | 45 parts, 919,209 operations (38,480), 1,317 faults, 298 promises | **Failed:** P28 and P35 in `shed`. The other 44 parts passed |
| The scripts of the review's bugs | 426 s | 131 scripts | 107 gone, 18 show, 6 could not decide. **ROOM3 is new among those that show** |

Neither audit met an admitted breach, DIFF2 included. The other scripts that show are the sixteen of the earlier run, and LOG3.

| Verdict | Scripts |
|---|---|
| Shows | EXPORT4, EXPORT6, FLASH6, LIMIT4, LIMIT7, LOG3, LOG4, LOG26, LOG30, NAMES3, PUB8, ROOM1, **ROOM3**, SUSPECT1, WEEK5, WEEK6, WEEK7 and WEEK9 |
| Could not decide, and then gone | KEEPER1, KEEPER2 and LIMIT14, with the recipes of 25d8cf4e. HOARD3, with a set-up that accepts `EDQUOT` |
| Could not decide | KEEPER5 and GIANT1, as before |

### `shed` with seed 106: parts starve on full flash

Three ranks each had a part of 5 MiB shed. They sent it four more times to the same front-end, and got no answer in 25 s each time. The front-end had mostly received the whole body.

The first guesses were the shedding, and the overloaded machine. But all five front-ends had slowed at once, at about 35 s, and so they had in every run of this part since its ranks stopped pausing.
Two more runs with seed 106, in a copy of the part that also saved `shoal status`, found why:

| Run | Flash for data | Before 30 s | After 40 s | Attempts that timed out | The slowest part |
|---|---|---|---|---|---|
| The audit, seed 105 | 1.7 GiB | 62 MB/s | 9 to 19 MB/s | 11 | 65 s |
| The audit, seed 106 | 1.7 GiB | 63 MB/s | 8 to 16 MB/s | 26 | No answer in 102 s |
| The copy | 1.7 GiB: 98% full at 35 s, and then 100% | 64 MB/s | 10 to 24 MB/s | 14 | 47 s |
| The copy, with larger drives | 7.1 GiB: full only at the end | 68 MB/s | 55 to 79 MB/s | 0 | 13 s |

So the part fills its cluster by accident, and writers then wait for the cleaner, which reads through the same limited links. Status said `SPACE_FULL`, with 73 requests waiting for a claim of space.
The manual allows a wait of 30 s before a 507, and these clients gave up after 25. No writer got a 507 or `NOSPC` in either audit's run.
Three other parts lasted 42 to 47 s in their front-ends, after their clients had left, so the 30 s may not bound a whole request. That was not traced.

The run stands as failed, and the part is unchanged: a client that retried did not get through. The known issues have it as DEARTH1. It deserves two successors, one with room, and one on full flash with clients that wait for over 30 s.

### ROOM3: a restore can still spend a small reserve

Clients were refused at 85% of the metadata, and `shoal trash restore` was let in all the same. In 2 s it restored 9,211 files, and went from 1,154 pages to 1,344. A delete and a truncation in another project then got `ENOSPC`, which breaks P33.

Four more runs on the final build, at 1,168 to 1,172 pages, and three on 25d8cf4e, at 1,158 to 1,161, refused the restore. Little else ran by then. So it showed in one run of five on this build, and whether 25d8cf4e has it is not known.
By reading, the cluster had fallen just below the limit again, and the restore went by that one measure for 2 s. [The fix's entry](../bugs/room3-restore-spends-the-reserve.md) names that remainder, but the manual did not.
It needs a reserve that a restore can fill in 2 s: here about 200 pages. A restore that also measured after so many files would close it.

## What this does not show

- Seventeen of the new promises have no check of their own, nor have about fifty older ones. [The list](../../test/blackbox/PROMISES.md) names them.
- In `floating`, the record names addresses and not their holders. So a write that was given up, and landed within half a second over a newer one, is counted as legal even if its front-end was frozen. Up to 17 were counted in a run, with the links limited. A later landing would break P24, and none was seen.
- This kernel has no `netem`, so no link had a delay, and the pipelines of updates were short.
- No client was Linux's own, and the store for copies was the audit's.
