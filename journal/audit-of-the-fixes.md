# An outside audit of 7fcd523, and of the fixes since

2027-01-06. The audit is a black box that imports nothing from Shoal. Every node is a process in a network namespace of its own, and it checks
103 of [the 118 promises](../test/faults/PROMISES.md) against what its clients sent and got back. These are its three whole runs, all on a busy machine.

| Commit | Seed | Operations | Broken |
|---|---|---|---|
| 7fcd523 | 677219717 | 831,048 | 12 promises: P1, P5, P6, P8, P9, P17, P23, P28, P75, P95, P99 and P118 |
| 44526ab | 20270106 | 556,991 | P9, by a hold of 0.1 s (KNOWN1) |
| 69fb11f, the last fix | 1 | 735,831 | P8, by holds under 350 ms (KNOWN1). P9, by a cut of 0.9 s (KNOWN2). P28 and P35, by [FULL2](full2-write-in-a-full-cluster.md) |

A run at 83d38d6 was stopped after twelve parts. In it, status once said `SPACE_FULL` two minutes after deletes. That did not repeat in four more tries, and is unexplained.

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

The rig's relay now makes the fabric turn to TLS (SEC16), so the tests that cut a front-end off no longer cover the plain path.
