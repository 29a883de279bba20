# The final audit

**Commit 4e497f6: no promise was broken** in 31 runs. The same runs were repeated after the last fix: see the end.

The auditor read the requirements, the README and `docs/`, but no source, test or journal, and used only the binary. The
clients (hand-written NFSv3 and SigV4) and the checker are not in this repository. Each run had its own `shoal up`, with
3 front-ends and 4 enclosures, and at least 20 clients that chose a front-end for each request. After 4 s of silence a
client repeated its request elsewhere, and mostly left the old socket open.

The record holds 512,842 NFS calls and 195,088 S3 requests: 123,200 acked writes, 338,295 checked reads, 52,165 claims to a
name or a version, and 187 checkpoints. Each of the 21,545 keys was read again at the end.

| Fault | Times |
|---|---|
| Front-ends killed; frozen for 0.7 to 200 s; cut off from enclosures | 41; 72; 5 |
| A server of every enclosure killed; frozen | 36; 43 |
| Enclosures killed; frozen | 26; 4 |
| Every process killed | 36 |
| A drive emptied; rolled back; flipped; overwritten in place with an old copy | 77; 52; 13; 8 |
| Three drives hidden; four ruined; a full cluster; `replace`; `drain` | 2; 1; 1; 1; 1 |

Drives failed in pairs, both while running and across a kill, and the next pair once `shoal status` was healthy.

| Promise | Check | Result |
|---|---|---|
| 1. Acked writes survive | Within the budget no request may fail, no node die, and no key end older than its last ack | held |
| 2. Reads return the acked data or newer | Each read, over either protocol, must match by hash a write no older than the last ack or any earlier read | held |
| 2. Renames and PUTs are atomic | Replaced names are never absent or mixed; a moved file is in exactly one directory; listings of checkpoints are exact | held |
| 3. A front-end that resumes overwrites nothing | 504 requests of 36 kinds were sent to frozen or cut-off front-ends, repeated elsewhere, and superseded | held |
| 4. It delays or refuses | When full: ENOSPC or 507, reads and deletes work, space returns. Beyond the budget: waits or errors, never wrong bytes | held |
| An NFS request takes effect once | 24,310 retransmissions, some late, and 21,519 calls sent to two front-ends at once | held |
| Exclusive creates and conditional PUTs | One winner for each name or version | held |
| Handles, cookies, tokens and upload ids work anywhere | Every step chose its front-end anew | held |

`fsck` was clean after 28 runs, found degraded segments after two that flipped bits, and damage after the four ruined drives.

## The checker notices

It caught 80 of 80 violations planted in a history, of eight kinds. Two further runs were meant to fail, and did: rolling
back all twelve drives gave 283 violations, and a frozen proxy that delivered requests late gave 46.

## One run failed, and its test was replaced

At fb1a51c, a run that moved three drives away and back ended with 16 read errors. The enclosures had made blank drives in the
missing directories, the cluster had served on them, and the test then deleted all three. Every damaged segment dated from that
interval, so the test had itself destroyed three drives. Its replacement hides the drives under read-only mounts, with
the same check, and passed six times at that commit and twice at this one. Nobody else has reviewed the replacement yet.

## Found on the way

Deployment, keys, exports, S3's errors, `grow`, `drain`, `recover`, `bench train` and the example over S3 were tried as documented,
on earlier commits.

| Finding | Now |
|---|---|
| `drain` and `replace` gave up under load with "an observer cannot change metadata" | not seen since it was reported |
| The advice to put old drives back lost what had been written to their replacements | status and the runbook warn |
| With two enclosures left, recovery kept asking for `declare-lost` when it needed `grow` | status and the runbook corrected |
| A missing `--drive` directory becomes a blank drive | it is a lost drive, unless `--create` is given |
| `If-None-Match: *` replaces a symbolic link | documented |
| `fsck` waits without a word while metadata is unavailable | it says what it waits for, and gives up |
| With three drives hidden, status once said "damaged", although their return cured it | it says "unavailable" |

## Not checked

Power loss: a kill keeps the page cache, and all runs but one had their drives in memory. The kernel's NFS client, floating
addresses, TLS, clock skew, full metadata space, several machines, and every figure for speed or scale. Load was light, some
hundreds of requests a second in each cluster, on a busy machine. Rot that nobody has read is invisible to `status`, so two
flipped drives and two more may exceed the budget, although both such runs passed. A write that was refused was allowed to
have taken effect.

## Repeated at 6ddee69

The same scenarios were run once more, unchanged, after the last change to the code. None gave a wrong answer, and the
two that are meant to be caught were. **One lost data, and said so.** It flipped bytes on two running drives, waited
until `shoal status` was healthy, and emptied two more. Two segments then had three bad strips, five reads got errors,
and `fsck` named the four files.

That is more than two drives in a stripe, but status had said that any two could go. It cannot know of rot that neither a
reader nor the scrub has met, and the scrub starts only every 40 s. The same scenario passed before, presumably by where the
flips fell. Since [fixed](../design/rot.md): a drive on which any rot is found, or to which another program writes, is verified whole.

## A second audit, under contention, at 5e2db20

**No promise was broken** in 52 runs. One of them, with four drives ruined, failed a check nonetheless: see the findings.

Another auditor, who had also read only the requirements, the README and `docs/`, ran the scenarios above unchanged (31 runs, with
353,855 requests) and added 16 (21 runs). The first checker allows one writer for a key, lets a refused write take effect, and
does not judge `fsck` or healing. The new one takes any number of writers. It checks values that are written once for linearizability
exactly, and others, such as "absent", by necessary conditions. Any unexpected error, dead node, request without an answer in 60 s,
cluster not healthy in 90 s, or damage in `fsck` fails a run.

Each new run had 8 front-ends, 4 enclosures and, in most, over 100 clients, at 1,000 to 4,600 answers a second on four or eight cores (218
with checkpoints alone). The record holds 1,473,366 NFS and 533,459 S3 answers: 175,068 acked writes, 45,759 refused ones, 8,232 of
unknown outcome, and 1,536,518 checked reads.

| Fault | Times |
|---|---|
| Front-ends, a server of every enclosure, enclosures or everything killed; any but the last frozen | 176; 128 |
| An enclosure stopped and continued again and again for 7 s | 9 |
| A drive emptied; flipped; rolled back, mostly the same two back and forth with no wait for healing | 41; 31; 125 |
| An enclosure's or a front-end's clock off by 3 s to an hour | 6 |
| Metadata space filled, and then everything killed | 1 |

To skew a clock, one byte of a copy of the binary was changed, so that `time.Now` read a clock that a time namespace shifts.

| Promise | Load and check | Result |
|---|---|---|
| 1. Acked writes survive | Keys are read again at the end, and `fsck` must pass. One run flips two running drives, waits for `healthy`, empties two more, and repeats | held |
| 2. Reads are current | Four names and one file, written by everybody. 1,332 names that had stood for seconds, and were known to the front-ends, were renamed, linked, replaced, rewritten or deleted, or their directory moved; the front-ends were asked again at once. Small files were read while overwritten and truncated | held |
| 2. Renames and PUTs are atomic | Replaced names are never absent or mixed. In 87 checkpoints, 622 abandoned uploads left all of their bytes or none | held |
| 3. A front-end that resumes overwrites nothing | A request that timed out may not land over one that was sent afterwards | held |
| 4. It delays or refuses | With metadata full, acked names stay, refused ones do not appear, removes work, and creates resume. No write that was refused for a condition or with 503 is ever read | held |
| Listings are exact | 9,192 listings during and after 133,816 creates; `rmdir` against `create` has one winner; a directory's time changes | held |
| Changes to names take effect once, and have one winner | 20,283 `If-Match` PUTs and renames of a token; 9,724 locks by `O_EXCL` or `mkdir` | held |

The new checker caught 1,078 of 1,078 planted violations of 14 kinds, and the first one 80 of 80. Rolling back all twelve drives gave
7,118 violations, and the two earlier controls were caught again.

| Finding | At the end of the audit |
|---|---|
| The documents said that every NFS request takes effect once. A WRITE or SETATTR that is sent again is carried out again, over what another client wrote in between | documented |
| Renames onto a name with many writers starve: up to 22 s with no fault, and 30 s with faults. S3 GETs of a file that 24 clients overwrite took over 2 s | open; the known limit speaks only of refused writes |
| When four ruined drives took the tree's root, status said "degraded" and `REDUNDANCY_UNKNOWN`, and advised asking again, not "damaged" and `METADATA_LOST` | open |
| That run failed its check: 11 retransmissions got `NFS3ERR_IO`, which it excuses everywhere else. No wrong bytes were read | the scenario is unchanged |

Two trial runs at bf8ef7d reported dead nodes. All had been frozen at the moment when the auditor's shell ended, which sends SIGHUP to
stopped processes; a plain `sleep` died in the same way. After those trials the number of clients was raised, and no check was changed.

**Not checked.** Power loss, and drives that are slow by themselves: all runs but two had their drives in memory. The kernel's NFS client,
floating addresses, TLS, permissions, more than 8 front-ends or one machine, and every figure for speed. Clocks that jump while a node runs,
or that are wrong on several enclosures; the kernel's own timestamps were never skewed. Rot that the enclosure is not told of: the flips were
writes to its files. The new faults lasted 35 s in most runs, less than a tombstone lives. Where several clients wrote the same bytes, each attempt
carried new ones, so the first finding comes from a separate probe.

## Repeated after the last fix, at 94d4cbe

Fixes followed that audit: to [claims and hot names](../design/claims.md), and to status, which now calls a lost root damage. Both auditors' scenarios were then
run again, unchanged, at bc5287e, and once more after one further line had changed, at 94d4cbe. **Each time all 50 runs ended as they should:**
47 with no violation, and the three controls caught. That includes the flipped drives that lost data at 6ddee69, and the four ruined ones, whose
check can still fail if they happen to take the root. The separate probe still shows that a WRITE sent again is carried out again.
With several clusters on 16 cores, the slowest request took 30 s and 41 s, so hot names still starve where CPU is short.

## 2027-01-05: stamps and wide directories

**The records of real processes broke no promise. The simulated pairs and a review of tests found three bugs, which are mended, and one
known breach remains.** This auditor had not written the code, but did read it, and used the clients and the checker of `test/faults`.

    go test ./test/faults/storm -v -run Wide -wide -faults.seed N      # seed 2 with -faults.rounds 2

That is 16 front-ends over 8 enclosures, with drives in memory, on 11 cores of a busy machine. As each fault strikes, 192 writers fill a new directory,
by PUT or by write-then-rename. Meanwhile 32 clients overwrite, delete, read and list those names over both protocols, and on half their steps give a
late request up for good. Sixteen more run the usual workloads. The faults are: four front-ends frozen, killed, or cut off; a server of every
enclosure frozen or killed; an enclosure killed; and two drives emptied, both under load and while everything is dead.

| Seed | Code | Operations checked | Abandoned changes | Crowds seen to widen | Objects wrong |
|---|---|---|---|---|---|
| 1 | c55466b | 84,786 | 8,473 | 5 of 7 | 0 |
| 2 | After the first fix below | 163,778 | 17,494 | 10 of 14 | 0 |
| 3 | The same | 76,580 | 2,827 | 5 of 7 | 0 |
| 4 | After the second | 86,615 | 9,474 | 4 of 7 | 0 |
| 5 | After all three, on 44a9e6d | 86,398 | 7,332 | 5 of 7 | 0 |
| 6 | The same, on ab789a5 | 86,743 | 9,768 | 5 of 7 | 0 |
| 9 | A control, in which `Request.Refused` is always false | 82,548 | | | **4,** as it should be |

Most abandoned changes are attempts at a dead front-end. About 170 requests timed out at each freeze or cut. The slowest step took 8 s.

| Promise | Check | Result |
|---|---|---|
| 1. Acked writes survive front-ends, a server of each enclosure, and two drives | Every key is read back over both protocols, and `fsck` passes | held |
| 2. Reads are current; renames and PUTs are atomic; listings are complete | Every key and temporary name is linearizable, with listings as reads | held |
| 2. A resent NFS call takes effect once | It is one operation of the model | held; but see the first bug |
| 3. Nothing that was given up lands on a newer change | The model's rule on late effects | held for files; **not for a RENAME of a directory** |
| 4. It delays or refuses | No error but a time-out, a broken connection, `JUKEBOX` or 503; health returns unaided | held; space was never short |

    go test ./test/stale -samples 6 -sample-seed 1774     # at c55466b: 1 of 3,852 pairs failed, in 84,798 trials
    go test ./test/stale -samples 6 -sample-seed 29106    # after all three fixes: none failed, in 84,951 trials

| Bug | Found by | Test |
|---|---|---|
| A touch that was resent after eight others replaced an acked mtime | [The review of changed tests](faults.md#tests-that-were-changed) | `AResentTouchTakesEffectOnceHoweverManyFollow` |
| An S3 client that sent one request at a time got 503, for the stamp of its own last request | `internal/s3` on a busy machine | `ARequestIsNotOvertakenByAnEarlierOneOfItsConnection` |
| `PUT d/` was acked, but a held rename of `d` had landed just before its swap, and the key did not exist | Seed 1774 | `AHeldRenameDoesNotCarryAwayANewerKeyOfItsDirectory` |

**The breach** is the [held RENAME of a directory](../../docs/promises.md#3-a-front-end-that-wakes-overwrites-nothing-newer). No client of this record renames one.

**Not checked.** Full clusters, rot, old disks and clock skew at this size; power loss; the kernel's NFS client; more than one machine. Each run samples
the steps of `test/stale`, and the first new seed found a bug, so others may.

## 2027-01-05: leases and reports

**No record broke a promise, and the breach above is closed. One bug, which refused an honest rename, was found and mended.** This auditor had
not written the code, but did read it, and wrote that fix. The runs were on 10 cores of a busy machine, with drives in memory, at 38826c0
unless they say "after the fix".

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/faults/storm -run Wide -wide -faults.seed N` | 9081, 31012; 17127 after the fix | 260,044 operations, and 21,447 abandoned changes among them. 16 of 21 crowds were seen to widen | 0 |
| `./test/stale -samples 3 -sample-seed N` | 6122; 11909 after the fix, with one sample | 3,852 pairs, in 42,813 and 22,047 trials | 0 |
| `./test/faults/space -run MetadataFull -faults.rounds 2` | 1; 6 after the fix | 269,234 operations | 0 |
| `./test/faults/frontends -run DirectoryRenames` (new) | 1 to 5, the last on two cores; 6 after the fix | 22,056 operations. None of 576 held renames took effect | 0 |
| The same without leases, as a control | 1 | 70 of 96 held renames took effect | **71 objects** |
| `./test/faults/drives -run HealthyWithFrozen` (new) | 1 to 4; 6 after the fix | 11,066 operations | 0 |
| The same with a status that ignores segments, as a control | 1 | | **`NFS3ERR_IO`** |

| Promise | Check | Result |
|---|---|---|
| 1. Acked writes survive front-ends, a server of each enclosure, and two drives | Everything is read back, and `fsck` passes | held |
| 2. Reads are current; renames and PUTs are atomic; listings are complete; a resent call happens once | The record is linearizable. After a directory's rename, a key's newest content is under one of its two names | held |
| 3. Nothing that was given up lands on a newer change | The model's rule on late effects, now for renames of directories too | held |
| 4. It delays or refuses; deletes work when metadata is full; writing resumes | Only the allowed errors reach clients | held; the slowest step took 23 s, when everything was killed |
| "Healthy" means that any two drives can go | Two front-ends are frozen and two drives emptied. At the first "healthy" everything is killed, and two more are emptied | held |

**The bug.** A RENAME onto an empty wide directory, which somebody had begun to remove and had left, waited 400 ms for that removal. It was then
old, so the lease of its source refused it, and each retry went the same way. Nothing was lost. A rename no longer waits:
`ARenameOntoAnAbandonedRemovalIsNotRefused`. It showed in one of 7,784 trials of `test/stale` in the wide scene alone, which were played for
[the review of changed tests](faults.md#tests-that-were-changed).

**Not checked.** No run tried to use up a series of segment numbers. Status was judged by what could be lost afterwards, and not at every instant. A status
that believes reports from before a drive changed is caught by `StatusBelievesNoReportFromBeforeADriveChanged`, but was not by a first, smaller version of the new test.
Directories were renamed among three front-ends, with PUTs of one key below each; none was wide. Rot, old disks, clock skew, power loss, the kernel's NFS client and more
than one machine were left out. The trials of `test/stale` are samples, and again a fresh draw found a bug.

## 2027-01-05: after the last fixes, at 211ca8e

**No record broke a promise, and the last changes showed no bug. Two older limits came to light.** This auditor had not written the code, but did
read it, and changed none. The runs shared 8 cores of a busy machine, with drives in memory. Each was run once.

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/faults/storm -run Wide -wide` | 7302; 7312 with two rounds | 241,016 operations, 19,871 of them abandoned. 14 of 21 crowds were seen to widen | 0 |
| `./test/faults/space -run NearlyFull -faults.rounds 2` (new) | 7301; 7313, which also waits for status to doubt the drives | 5,867 operations; 1,755 files acked and 64 refused | 0 |
| The rest of `./test/faults/space`, with two rounds | 7314 | 149,755 operations | 0 |
| `./test/faults/frontends -run 'Give\|Given\|Frozen\|Wakes\|Held' -faults.rounds 2` | 7315 | 76,313 operations | 0 |
| `storm`, `frontends`, `drives`, `hardware`, `races` and `cycle`, in `./test/faults` | 7303 to 7305, 7307 to 7309 | 281,283 operations, in 63 clusters | 0 |
| `./test/stale -samples 2 -sample-seed 7311` | | 3,852 pairs, in 32,392 trials | 0 |
| `./test/simulation -run 'TestSimulation$\|ClientsThatGiveUp' -first-seed 7300000 -seeds 1000` | | 2,250 seeds | 0 |
| The program `test/acks`, while front-ends were killed and frozen, a server of each enclosure killed, and two drives emptied | | 85,984 acks, of 33,106 names | 0 |

The checkers notice. With `Request.Refused` always false, three tests of `faults/frontends` failed, with 101 objects wrong, and so did 8 of 36 pairs
of `test/stale`. `test/acks` failed when the last 200 lines of its record were cut off.

| Promise | Check | Result |
|---|---|---|
| 1. Acked writes survive front-ends, a server of each enclosure, and two drives | Everything is read back, and `fsck` passes | held |
| 2. Reads are current; renames and PUTs are atomic; listings are complete; a resent call happens once | The record is linearizable | held |
| 3. Nothing that was given up lands on a newer change | The model's rule on late effects. None of 288 held renames of directories took effect | held |
| 4. It delays or refuses; deletes work when full; writing resumes | Only the allowed errors reach clients, and a refused key is absent | held |
| "Healthy" means that any two drives can go | Two more are emptied | held |
| Front-ends share only the enclosures | `FrontendsShareOnlyTheEnclosures` | held |

| Change | How it was tried | Verdict |
|---|---|---|
| 211ca8e, the last resort | Its test passed 300 times, and failed 38 of 300 without it. Sixteen full clusters lost two drives and gained two, with and without it | Sound. Arenas are usually one or two zones deep, so every zone there is "scarce", but rebuilds got as far as before |
| 82c67a0, backlogs | Read, and given a backlog with a gap | It only ever makes a request older. See the first limit |
| ec891e6, two terms | Eleven kinds of change to a wide directory, with every write taking 0.3 to 1.6 s | All ended, within 31 writes |
| 4df541d and d4b27d9 | Read | Sound. The rename skips only a wait, and still fences. The test only gains a layout |
| 06b63fa, the order of the simulation's search | 500,000 random histories, of which 341,997 are illegal, went to the old search, the new one, and one that prunes nothing | **Exactly as strict.** All three agreed on each, and an undecided search still fails |

**The limits.**
- After a freeze, one sweep that finds a backlog stalled can make the rest of it count as new. That was shown on the model of a socket, and not on a
  network. [Its entry](../design/dating-requests.md) had the assumption, and now [the promises](../../docs/promises.md#3-a-front-end-that-wakes-overwrites-nothing-newer) have it too.
  It has since been made five sweeps in a row, which outlast one lost packet.
- A full cluster that loses two drives of one enclosure, and is given two by `grow`, usually leaves 1 to 5 MiB of about 75 unrebuilt until something
  is deleted. That was so in 11 of 12 simulated runs, and in 10 of 12 before 211ca8e. The health that it reports counts them, and nothing is lost.

**Not checked.** Power loss, clock skew, the kernel's NFS client, a network with delay or loss, more than 16 front-ends or one machine, and every figure for speed.

## 2027-01-05: five quiet sweeps, at 03a552d

**No record broke a promise. One bug in 03a552d, which could refuse an honest client, was found and mended.** This auditor had not written that commit
or be97f28, but wrote the fix. The runs shared 8 cores of a busy machine. Each was run once, and skipped nothing.

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/faults/storm -run Wide -wide` | 8401; 8406 after the fix | 168,287 operations, and 12,601 abandoned changes. 9 of 14 crowds were seen to widen | 0 |
| `./test/faults/frontends` | 8403; 8407 after the fix | 180,957 operations. None of 192 held renames took effect | 0 |
| `./test/faults/storm -run Storms` | 8402, after the fix | 65,258 operations | 0 |
| `./test/faults/cycle` | 8404, after the fix | 11,703 operations | 0 |
| `./test/stale -sample-seed 8405` | After the fix | 3,852 pairs, in 22,060 trials | 0 |

**The bug.** 03a552d dates nothing younger than before: so it reads, and so it was in 9.8 million random reads of the model. But it could keep
[a client that sends in bursts](../design/dating-requests.md) old for minutes. On a real socket, with 64 KiB every 200 ms and a hold-up of 150 ms every 8 s, the date
never moved in 122 s, and a request is refused at 115 s. The worst age had been 0.6 s before that commit, and is 26 s with the fix:
`AClientThatSendsInBurstsDoesNotAgeAcrossHoldUps`. In the same random reads, the fix moved no date past the time at which a client with a send buffer of
4 MiB could first have written those bytes. Both commits also [changed tests](faults.md#tests-that-were-changed).

**Not checked.** No black-box test has such a client, or loses packets. The tests of drives, hardware and space were not repeated, nor were the controls.
Nobody else has yet checked the fix, or the wait that was added to `SlowUploadIsNotOld`.

## 2027-01-05: missing copies, at 29a7fe5

**No record broke a promise, and the last changes showed no bug. One older limit of `fsck` came to light.** This auditor had not written the code, but did
read it, and changed none. The runs shared 8 cores of a busy machine. Each was run once.

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/faults/drives` | 9501 | 67,628 operations | 0 |
| `./test/faults/hardware` | 9502 | 25,725 operations | 0 |
| `./test/faults/space`, and then the two tests that it skips, with `-faults.rounds 2` | 9503; 9508 | 149,917 operations | 0 |
| `./test/faults/storm -run Storms`, and `-run Wide -wide` | 9504; 9505 | 145,648 operations, and 9,968 abandoned changes. 4 of 7 crowds were seen to widen | 0 |
| `./test/faults/frontends` and `./test/faults/cycle` | 9506; 9507 | 105,052 operations | 0 |
| `./test/simulation -run 'TestSimulation$\|ClientsThatGiveUp' -first-seed 9500000 -seeds 100` | | 225 seeds | 0 |

Of 118,750 seeds of the simulation, two had failed. The fixes for them, and for the last audit's bug, were checked. So were the [changed tests](faults.md#tests-that-were-changed).

| Change | How it was tried | Verdict |
|---|---|---|
| b97775c and 573429c, for seed 36114 | The seed was replayed without them, and the map was printed | The loss was beyond the budget. `healed` passed 36 ms after a drive was emptied, while the map showed that drive's copy of group 11 as wiped. The group's two other drives were emptied 6 ms later. With either commit alone, the second round waits, and the seed passes |
| b97775c, on sound clusters | 40 simulated clusters without files, of 8 to 15 drives: fresh, grown, drained, restarted, with drives emptied or lost, or with an enclosure dead | `fsck` said "degraded" only after copies were lost, and "clean" 8 s later in each. A move keeps three copies, so it does not count. The new test passed 300 times, and fails without the fix |
| 29a7fe5, for seed 1000036406 | Replayed with and without it | Undecided without it, and legal with it |
| 4ce37a4, lulls | 20,000 random histories of a client whose send buffer of 4 MiB is always full, with reads that race the sweeps | Sound. None of the 63,056 dates that a lull raised was too young. With a threshold 64 KiB lower, the third history failed, as does the commit's own test |

**The limit.** "Clean" does not mean that two more drives can go. `fsck` said it just after a drive had been rolled back past 3,000 creates, and while a dead enclosure
left too few witnesses. The map counted both, and status goes by the map. [The operator's guide](../../docs/operating.md) now says so.

**Not checked.** `test/stale`, `faults/races` and the controls were not repeated. Lulls were tried on the model of a socket, and not on a network.

## 2027-01-05: confirming before a trace, at cefa0b1

**No record broke a promise. The commit could starve a request, which 247aa9c fixes.** This auditor had not written cefa0b1. By reading, it weakens no check:
a confirmation that passes leaves no leaf marked as more current than it was, and the commit that follows checks everything again.

**The bug.** Reads cannot confirm two absent records while both their leaves keep changing, though intents can. So a trace on two such records started again
for as long as that lasted: `ATraceOnAbsentRecordsInBusyLeavesGetsThrough`. Now only the first five attempts confirm first. `AnAnswerFromAStaleHintWritesNoIntent`
fails without cefa0b1.

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/stale` | 9911, before the fix and after it | 3,852 pairs, in 9,639 trials | 0 |
| `./test/faults/frontends`, the tests of frozen front-ends and of held or given-up requests | 9912; 9913, both after the fix | 46,359 operations | 0 |

**The fix** was checked by someone who had not written it, and who found no fault. One of its tests fails if every attempt confirms first, and the other if none does.
A record that was changed under each of the first nine attempts never left a stale answer standing.

**Not checked.** The training cycle was not repeated after the fix.

## 2027-01-05: hints that overlap, at 1668d95

**No record broke a promise: 631,770 operations were checked under faults.** This auditor had not written the code. By reading it, they found
[two older faults](../design/overlapping-hints.md#what-reading-the-cure-found) in `Tx.confirm`, which b161c0a mends. Each command ran once, on 8 cores of a busy machine.

| Command, after `go test` | Seeds | Checked | Wrong |
|---|---|---|---|
| `./test/faults/storm`, with `-wide` and with two rounds | 61301, 61302 | 235,017 operations | 0 |
| `races`, `frontends`, `cycle`, `drives` and `hardware`, in `./test/faults` | 61303 to 61307 | 250,516 operations | 0 |
| `./test/faults/space`, with its long runs | 61308, 61311, 61312 | 146,237 operations | 0 |
| `./test/stale` | 61309 | 3,852 pairs, in 22,057 trials | 0 |
| `./test/simulation -seeds 300` | from 61300000 | 675 runs | 0 |

The wide run had a gap of 22 s in its reads before any node was hit, while the machine's load was near 300. Its cause was not established.

**Not checked.** Power loss, clock skew, the kernel's NFS client, more than one machine, and every figure for speed.

**Repeated after each later fix,** each time by somebody new, on 4 cores. No record held a wrong answer. What they found by reading is in
[hints that overlap](../design/overlapping-hints.md) and [unsteady tests](unsteady-tests.md#what-is-left). After the last, only fsck's count of bad copies changed. Somebody else read that, and all of `./test/faults` then passed six times at 17297aa.

| At | Tests in `./test/faults` | Seed | Checked |
|---|---|---|---|
| fd32681 | `storm`, `races` | 739104 | 64,543 operations |
| 89d8d69 | `storm`, `races` | 730519 | 61,756 operations |
| 71bf1c0 | `storm` | 740419 | 38,830 operations |

None of these three filled a cluster, so they say little of promise 4.

## fsck and half-mended pages

For a while fsck excused every copy that held only a reservation, so as not to blame a drive for a writer that had died. That also hid copies which really were lost,
once a mender had begun to replace them. No reading of the headers can tell the two apart, and three attempts to find one each left a case out.
So the audit no longer tries: it finishes the mender's work, as any reader would, and "clean" again means that three copies are there.
A copy that is all zeros after a version was seen is always counted, because every member is reserved before a version is sent to any.

## 2027-01-05: unstable writes, mounts, restarts, projects and locks

**No record broke a promise: 1,299,541 operations were checked, on 67 clusters.** This auditor had written none of the code.
`scripts/audit.sh SEED` repeats the audit. The seed was 1701, and the commit dd0f63b, but 640fe10 for `restarts`, `projects` and `control`.

| What is promised | Where | Part that checks it |
|---|---|---|
| An acked write survives front-ends, a server of each enclosure, and two drives | Promise 1 | All; `drives`, `rot`, `crashes`, `storms` |
| Reads are current, and renames and PUTs atomic, over both protocols | Promise 2, s3.md | All; `cycle` |
| A front-end that wakes overwrites nothing newer | Promise 3 | `stale`, `wide` |
| Nothing is acked that cannot be kept | Promise 4 | `hardware`, `space` |
| A call that is sent again takes effect once; handles, cookies, tokens and upload ids are good everywhere | nfs.md, s3.md | All; `stale` |
| COMMIT returns a write's verifier only if it is durable; a held write undoes no overwrite or truncate | nfs.md | `unstable` |
| A mount's `close` is an ack, its `open` is current, and no failure of a front-end reaches a program | mount.md | `unstable`, `storms` |
| Once status says healthy after a restart, two more drives can go, even if the drives were old copies | operating.md | `restarts` |
| A rolling upgrade shows clients no error | upgrading.md | `cycle` |
| Usage becomes exact; every front-end holds the quota; a tree goes at one instant; a restore gives back what was deleted | projects.md | `projects` |
| Locks exclude, outlive front-ends and carry a file's contents; a paused mount loses them, and its writes fail | locks.md | `locks` |

| Part | Clusters | Operations | Faults, and what was reached |
|---|---|---|---|
| `unstable` | 2 | 126,639 | 32 faults of front-ends. 24,350 writes were answered as unstable, and no COMMIT vouched for 8,984. The counters of the last front-ends showed 328 MB dropped |
| `restarts` | 4 | 228,423 | 10 old copies, each of which vouched for its epoch; 2 power cuts; then 8 drives emptied |
| `projects` | 1 | 100,636 | 17 faults of front-ends. 128 trees and 96 files were restored. `du` was exact 13 s after the load and the kills had ended |
| `locks` | 2 | 55,474 | 18 faults of front-ends, and every node killed. 2,052 grants and 1,135 denials. Two frozen mounts lost their locks after 20.5 and 20.6 s |
| `storms` | 5 | 169,350 | 12 random faults each, with mounts and large files, in a project. This includes `outages` |
| `wide` | 1 | 85,554 | 7 compound faults among 16 front-ends. 10,541 changes were abandoned |
| `drives` | 7 | 269,643 | 4 drives damaged in each, with large files. This includes `rot`, and part of `crashes` |
| `hardware` | 9 | 25,273 | As in [the list of faults](../../test/faults/README.md#faults) |
| `stale` | 18 | 100,779 | As in [the list of faults](../../test/faults/README.md#faults) |
| `space` | 4 | 2,199 | As in [the list of faults](../../test/faults/README.md#faults) |
| `cycle` | 14 | 135,571 | As in [the list of faults](../../test/faults/README.md#faults) |

A block of a file counts as an operation. **The control** rolls back every drive, and the checker then found 44 objects wrong, as it should.

**What was missing.** The usual load sent no unstable write but through a mount, and the one workload that did never truncated. No fault test ran in a project or took
a lock, and none waited for epochs to pass before it put an old copy back.

**The first runs of `unstable` and `locks` hung,** by a fault of the test. A front-end that it restarted inherited a dirty file on a mount, and waited to flush it,
with every front-end down. The test now keeps such files on threads with descriptors of their own (`rig.File`). Its seed, faults and checks stayed the same.

**A gap explained.** The wide run again had a gap in its reads before any node was hit. That phase begins with a crowd that only writes.

**Not checked.**
- The machine's load passed 600, so the rest of `crashes`, `WholeBudgetAtOnce`, `operator`, and a second seed were stopped before they had a verdict.
- The scrub reads so small a cluster in seconds, and may mend what a restart has overlooked. The [simulation](../design/restarts.md#tests) is the sharper test of that.
- Linux's NFS client, NLM, shared and ranged locks, `mmap`, S3's lifecycle rules and permissions, a full metadata space, real power loss, clock skew, and the documents' bounds on time.

### Repeated after the last fix, at 383b391

`scripts/audit.sh 2718` passed in all sixteen parts, each on a machine of 8 cores: 1,444,463 operations on 81 clusters, with no object wrong. The control's checker
found 41 objects wrong, as it should. The part `space` skips `DrivesLostInANearlyFullCluster` and `MetadataFull`, which passed by themselves with `-faults.rounds 2`.
At 60fa887, whose code differs only in tests, the simulation passed `-seeds 100000`, divided among machines.
