# An outside audit of 7fcd523, and of the fixes since

2027-01-06. The audit is a black box that imports nothing from Shoal. Every node is a process in a network namespace of its own, and it checks
103 of [the 118 promises](../../test/faults/PROMISES.md) against what its clients sent and got back. These are its whole runs, all on a busy machine.

| Commit | Seed | Operations | Broken |
|---|---|---|---|
| 7fcd523 | 677219717 | 831,048 | 12 promises: P1, P5, P6, P8, P9, P17, P23, P28, P75, P95, P99 and P118 |
| 44526ab | 20270106 | 556,991 | P9, by a hold of 0.1 s (KNOWN1) |
| 69fb11f | 1 | 735,831 | P8, by holds under 350 ms (KNOWN1). P9, by a cut of 0.9 s (KNOWN2). P28 and P35, by [FULL2](../bugs/full2-write-in-a-full-cluster.md) |
| 4766841 | 2702 | Not kept | P9 and P28 |
| a8f0640 | 3101 | Not kept | None |
| d944fd7 | 245155 | 602,332 | None |
| 115b6de | 140627 | 1,026,381 | P9, once, by two one-way cuts in a row ([LULL1](../bugs/lull1-back-off-through-two-cuts.md)) |
| bdbae9a | 1607331 | 409,728 | None |
| a2f5a74 | 496884851 | 760,759 | None |
| ff1bdf7 | 295616 | 1,071,239 | P9, 102 times, by one cut of 0.8 s ([TIDE1](../bugs/tide1-cut-before-the-first-probe.md)). Two more runs of that part broke it too |
| 55aac98 | 254844526 | 753,045 | P9, once, in the part `mounts`. Its tester read that as KNOWN1 |
| d192c6d | 70193 | 562,998 | None |
| 03b7252 | 701101 | 722,460 | P9, once: a PUT landed on one that was sent 13 ms after it had arrived, and acked 119 ms after. That fits KNOWN1, on an overloaded machine |
| 03b7252 | 701102 | 727,224 | None |
| 03b7252 | 701103 | 709,731 | None |

A run with no breach does not show that there is none: in the same hour as that of d944fd7, its tester found five by reading, none of which needs a fault (BEAT1 to BEAT5).

At 115b6de, twelve power cuts on XFS lost nothing, and the parts `durable`, `timed` and `ends` of `scripts/audit.sh` passed. At 4766841, 14 of its 19 parts passed, three skipped marked tests, and `repair` and `wide` failed.
Those two were put down to the rig's relay, which has since been mended, and to an overloaded machine.

At a2f5a74, with seed 20270107 and the drives in memory, all its 33 parts passed, and none of 2.07 million operations was wrong. `networks` was run twice, since the first run lacked `sm-notify` and skipped a test.
The new parts `commands` and `links` passed at 87b7df0. All the marked tests showed their bugs at a2f5a74.

## The last audit

Only tests and documents have changed since 03b7252. At that commit:

- The outside audit has the three runs above. Its front-ends have every capability, so it cannot show what is left of SURF1.
- Twenty power cuts on ext4, and twenty on XFS, lost nothing in 197,647 checked operations. The control, whose disks ignore flushes, did.
- The training cycle passed at 80 front-ends over 24 enclosures on one machine, with 256 writers, 4 GiB and five rounds, over NFS and then S3. A front-end was killed in the third checkpoint of each. The worst stalls were 2.1 and 3.0 s, and `fsck` was clean.
- `scripts/audit.sh 7011` was stopped for lack of time. These parts passed, and none had failed: `control`, `unstable`, `restarts`, `operator`, `hardware`, `ends`, `manifests`, `links`, `packing`, `ordinary`, `wide`, `networks`, `projects` and `resent`.

These were **not run** at that commit: its other parts, 10,000 new seeds of the simulation beyond CI's 3,000, `scripts/open-bugs.sh` as a whole, and the timings.
Three rolling upgrades from 7fcd523 under checked load passed at d192c6d.

## A run that is unexplained

A run at 83d38d6 was stopped after twelve parts. In it, status once said `SPACE_FULL` two minutes after deletes. That did not repeat in four more tries, and is unexplained.

## The project's own audit, on the old code and the new

`AUDIT_COMMIT=7fcd523 scripts/audit.sh 1607 PART` runs this tree's tests on the old build. Eight of the nine parts that were tried fail there, none for a missing flag or feature.
The bugs are named from their symptoms. The new code is eb3f774, but for `overlaps` and `stranded`, which ran on bdbae9a.

| Part | At 7fcd523 | New code |
|---|---|---|
| `late` | Held requests undo newer ones (KNOWN1, KNOWN2, KNOWN4), a resent WRITE does (KNOWN8), and a refused REMOVE takes effect (KNOWN9) | Passed |
| `resent` | Wrong bytes (KNOWN8) | Passed |
| `ordinary` | Five tests of six fail: FS1, FS3, MOUNT1, and CLIENT1 to CLIENT3 | Passed |
| `repair` | Metadata is lost (REPAIR1), drives are erased (OPS8), an acked PUT cannot be read (RACE1), and a rebuild never ends (SIZE4) | Failed once, and passed once: see below |
| `dead` | Clients get no answer for three minutes, in two shapes of three (CORE4) | Passed |
| `slow` | Front-ends do not serve (PULSE3), and a move into `.trash` never gets through (PULSE1) | Passed |
| `overlaps`, which is new | FS2, WRITE3, and BEAT1 to BEAT4 with USER1. BEAT2 showed in one run of two | Passed |
| `stranded`, which is new | Reads hang on a full host (CORE3), and a front-end stays out (OPS4) | Passed |
| `ends` | Passes, so it shows nothing about that build | Not run |

On eb3f774, `wide`, `control`, `restarts`, `projects`, `locks`, `manifests`, `rejoin` and `packing` passed too. Its drives were in memory. The other parts were not run.

`repair` failed at 647d333, with its drives on a disk that other work had stalled. No operation was wrong, but four enclosures had not ended 15 s after SIGTERM, though each had printed that its disk had stopped answering.
The run that passed had the same seed, and its drives in memory. The old build's `repair` and `dead` ran on that disk during the same stall, which may have had a part in their failures by waiting.

A test of FS6 on real processes was written, did not fail at 7fcd523, and was left out. Nothing in the script pauses a virtual machine, steps a clock or cuts the power.

## The tests that the fixes changed

Somebody who had not written the change checked each of these.

| Test | Why | Verdict |
|---|---|---|
| The rig's record of a resent WRITE | It had each copy take effect in its own interval, which is KNOWN8. A WRITE is now one operation | Stricter. But `TestFrontendsKilled` passed twice without receipts, and `rig/mount.go` still allows two effects |
| `TestTampering`, and two more in `enclosure` | They asserted that a drive is erased, which is OPS8 | As strict |
| Five in `cluster`, `stripe` and `cmd/shoal` | They asserted CORE4's false claim, or a drain that is now refused | As strict |
| `TestDeletingADirectoryNeedsTheRightsOfRmdir`, `TestLeftoversFindAPlace` | They relied on FS3 and FS18 | As strict |
| One case of `TestABadBlockInTheDrivesOwnRecordsCostsNoContents` | It asserted DRIVE1's cause | Accepted |
| `TestATreeGoesAtOnceAndItsSpaceLater`, from 50 to 250 ms; the costs of PUT and DELETE | The prices of FS1 and KNOWN4 | Looser, as recorded costs |
| `TestAFileThatIsWrittenAfterItsTreesRemovalIsPutBack`, `TestAClaimOnALeafWithoutRoomHoldsUpNoReader` | A later fix had dropped an assertion from one, and raised a limit in the other | Weaker. **Both restored** |
| The mount's tests that cut the network | They now run alone. Another test's child held the relay's sockets, and one hung in two runs of six | As strict |

These were changed after 4766841, and checked in the same way, by reading.

| Test | Why | Verdict |
|---|---|---|
| The mount's tests of USER4, USER5 and FUSE4 | They had been given longer limits or less work, to suit CI | Weaker. **All restored.** Two run only in `scripts/audit.sh`'s part `timed` |
| `TestADeleteBucketThatAnObjectInterruptsDeletesNothing` | It had come to accept a 503 with links gone | Weaker. Replaced by a stricter one in virtual time |
| `TestABusyListenerHardlyProbes` | TARDY2's fix needs one volley of probes | The old bound, and that volley |
| `TestBytesThatLayUnreadAreKnownToHaveComeLongBefore` | It now goes by packets' timestamps | The same upper bound, and 1 ms more for two clocks |
| Those of bad blocks in the log, of spares, and of lost pages | They accepted the loss of an acked record, or followed the old layout | As strict, or stricter |
| Two in `arrival`, and those of USER7, TREE2 and APP10 | They asserted a bug, or what its fix has changed on purpose | Accepted |
| TOOL1's | A real old binary has become planted records | The same property, but less of the system |
| The marked tests of KNOWN9 and DOCK4 | Their first cases are fixed | Each case has a test that passes, and the mark is on what is left |
| `test/kept` | An upgrade is rightly refused until the session of the cluster's maker has been evicted | It is repeated for that refusal alone |
| All that make a mount | They now ask for `write-behind`, which was the default before APP7 | The same workload. `scripts/audit.sh`'s part `durable` runs the new default through faults, but CI does not |
| The costs of a removal and of a listing | The prices of FS5 and BEAT2 | Looser, as recorded costs |

These were changed after bdbae9a. A second reader, who had written none of them, checked each. Where no planted bug or old build is named, that was by reading.

| Test | Why | Verdict |
|---|---|---|
| `TestRetransmissionsHappenOnce` | It could resend after the two minutes that are promised ([SLOW3](../bugs/slow3-fault-tests-on-a-starved-machine.md)) | The old one was wrong. The new one fails if restarted front-ends do not recognise a call. It skips only the calls that are 100 s old, and `scripts/audit.sh` counts that as a failure. But it resends sooner, so **`TestAnIdIsRememberedForNearlyTwoMinutes` was added**, which fails with a memory of 30 s |
| The rig's excuse for a closed NFS connection | A starved front-end closes some on purpose | The old rule was wrong. A planted close that is not counted still fails. **Weaker in one way:** once a client has timed out, needless closes pass if they are counted, and 38 planted ones did. So the two rules for closing, of 15 s and a minute, **now have tests of their own**, which fail if either is cut to a second. A race in the excuse, which could have failed a sound run, was mended too |
| `TestARequestThatWasRefusedAsReadOnlyChangesNothingLater` | It demanded a refusal of a call that had taken effect, which is KNOWN9 | **Weaker:** it passed with a front-end that ignored read-only exports. **Made strict:** a success is accepted only over NFS, and only if the first copy was let go as far as a write. It now fails with that front-end |
| `TestStatusFollowsTheClusterDown` | The killed front-end could be evicted before status looked | As strict: it must still see `FRONTEND_DOWN`, in a healthy cluster, within the same time |
| The deadlines and the order of `.ci/run` | A slow host failed sound runs ([CI2](../bugs/ci2-a-busy-host.md)) | Accepted. The same checks run, with the same flags, though the fault tests now have less load beside them. The deadlines only end hangs, and no test's own limit has changed |
| The mount's marked tests of FUSE6, DOCK5, GUEST6 and DOCK4 | Their first cases are fixed | As strict. Four plain tests that took their place fail on a build from before the fixes. All four marks still show their bugs. DOCK4's plain tests run only in the audit's part `timed` |
| GUEST6's tests once more, and GUEST10's | One fix for GUEST6 was undone, and another made. GUEST10's first case of `rename` is fixed | Accepted. The case that is open again has its mark back, and the two that are fixed are plain tests, which fail on the build before. `TestEveryKindOfReadFillsJustItsPartOfAMapping` went with the code that it tested |
| The marked tests of CREW4, TAIL1, DOCK6, ADMIN4, and two of KNOWN9 | They are fixed | The same assertions or more, as plain tests. ADMIN4's now runs the count that `shoal upgrade` does |
| `TestARefusalIsFinalWhenNotOneCellIsLeft` | It missed its open bug about once in 200 runs | Accepted. It is unchanged, and runs on request |
| `TestPutsOfABusyNameDoNotStopASlowQueueOfRenames` | TAIL2 is fixed | The same limits and workload. But it needs `-slow-queue`, which no script gives, and it failed once in 60 runs with the fix |
| Two in `nfs` that date calls | They dated calls before their export existed | As strict |
| The simulation's last fsck | `unavailable` used to be `damaged` | As strict |
| The rig's batches of deletes | A key that gets SlowDown is sent again | Accepted. The rig has always allowed that answer for a whole request |
| The rig's wires, `test/kept`, `localtest`, and the audit's part `stale` | They gained cases and options. `stale` skips only new tests, which `backoff` runs | As strict, or stricter |

These were changed after a2f5a74, and checked in the same way.

| Test | Why | Verdict |
|---|---|---|
| `TestWhatARestoreNeedsDoesNotExpire` | Its kill raced with the end of the restore, and came too late in 3 runs of 400 | Sound. It now kills at every write, and fails with either of two planted bugs |
| `TestDrainedHardwareIsNotNeeded`, `TestDeclareLostAfterAPowerCut` | They expected "healthy" with one drive to spare, which is HULL3 | The old ones were wrong. As strict, and stricter |
| SURF1's first marked test | It is fixed, and now plays a gap in the socket | As strict. No unit test checks that a real socket reports a gap |
| The marked tests of RIM2, and of GUEST10's `..` | Fixes removed or unmarked them | RIM2's was not wrong. **Both are back unchanged,** since both fixes were undone |
| The marked tests of BILGE9 and MOOR10 | The first is fixed, and so is the second's first case | As strict. MOOR10's mark is on what is left. Its plain test skips without `CAP_DAC_READ_SEARCH` |
| `test/clients/s3/backup.sh`, and three tests of restores and exports | They gained cases | Stricter |
| PUNT2's marked test | It is fixed | The same, without its mark. It fails without the fix |

These were changed after 55aac98, and checked in the same way.

| Test | Why | Verdict |
|---|---|---|
| The sweeps of `test/stale`, and of a file's widening | A plain `go test ./...` ran into Go's ten minutes | **Weaker there:** it plays one scene of each pair, and 11 of 70 layouts. CI still runs them all, as its checks `stale` and `layouts` |
| The mount's two tests behind a slow link | [FUSE4's fix](../bugs/fuse4-slow-link-starves-chmod.md) lost data, and was undone | Rightly marked as expected to fail, with the same limits. **Weaker:** no passing test now has such a link, and the marks would excuse an error from the change too |
| `TestEmptyingTheTrashTakesAllThatItListsOfATreeThatWasPutBackAside`, `TestHardLinksComeBackFromTheTrash` | They demanded the losses of YARD1 and FATHOM2 | As strict, but no test now checks usage and `fsck` after a name that cannot be linked |
| The marked tests of KETCH2, SHEAR1 and CUDDY6 | Those cases are fixed | Stricter. The marks of the last two are on what is left |
| `connectUnswept` in `internal/arrival` | It skipped on any failure to listen | Stricter |
| `TestPagesThatOutlastTheirProgramOverwriteNothingNewerOnOldLinux` | A living child's stores could wait out the cut, and were then rightly newer. It failed once in twelve runs, by inference for that reason | As strict, and it fails without its fix. It passes without testing anything if the kernel writes the pages back before the cut |
| `TestAWriteBehindAClosedWindowStaysOld`, `TestReadersDoNotKeepATreeFromBeingRemoved` | Each failed once in CI | See [CI3](../bugs/ci3-two-tests-failed-by-chance.md) |
