# Going on without a hung drive

**The problem.** The review of 25d8cf4e struck single faults into a checkpoint on 24 enclosures. One drive whose writes hung stopped it for 20 s. Its enclosure still answered, so
nothing was voted silent, and pages waited for that copy until the enclosure gave the drive up. A dead enclosure added 1.2 to 1.9 s.

| Option | Verdict |
|---|---|
| Give the drive up after 1 s | The review tried it: a stall of 2.0 s. But the drive is then verified whole |
| The enclosure refuses a hung drive's requests | Not built. When disks pause together, every session would close its segments for nothing |
| Sessions time their Ops | Not built. They cannot tell a queue from a hang |
| **The enclosure only reports, and the map makes the drive silent** | Chosen |

Sessions then close their link to that enclosure, as they do for one that is avoided. What the drive holds lands when it wakes, as from an enclosure that was frozen. So no new case of a late write arises.

**Busy is not hung.** Progress is counted for each kind of I/O, since reads can go on while writes hang. The limit is 0.3 s, or three times the drive's longest recent wait, in ticks for which the process ran.
A report counts only if few enclosures make one, and the witnesses have synced a heartbeat since. So a disk that all drives share can pause without a change of the map.

**A dead enclosure.** A link gives up once both servers have refused for 0.3 s. At first it did so at once. Two of five restarts as for an upgrade were then voted silent, and had
their members replaced and taken back, in 6 or 7 epochs. With the 0.3 s none was, and each took 5 epochs, as in 25d8cf4e. A restart of 0.3 to 1.1 s is still voted on, and was not before.

## Figures

Four front-ends and 24 enclosures of two drives ran on four cores of a very busy machine. One drive's file system was frozen. Each cell is one run: the stall with the fault, and in brackets the round before.

| Stall, s | 25d8cf4e, 640 MiB | New, 640 MiB | New, 320 MiB |
|---|---|---|---|
| A drive hangs | 24.28 (1.87) | 10.75 (2.10), before the fix below | **1.56** (1.42) |
| An enclosure is killed | 3.15 (1.45) | 2.24 (1.97) | 1.28 (0.93) |
| ...is frozen | 2.83 (1.41) | 3.80 (1.85) | **2.36** (0.75) |
| A server is frozen | | | 1.13 (0.85) |
| Two drives are lost | | | 1.55 (1.01) |

The hang's 1.42 was in a new cluster; later rounds without a fault took 0.73 s or more. In `TestADriveHangs` the slowest request took 0.69 s.

**What went wrong.** The first version took 10.75 s. Ops that were begun under the old map went over the new link, and waited there. They now fail at once.

**A frozen enclosure still adds about 1.5 s:** 1.1 s of silence, and 0.3 s to vote. To get under a second the silence would have to be 0.6 s. Healthy enclosures on starved hosts
have stopped for 0.5 s, and each false vote [moves metadata](a-still-map.md).

**Not covered.** A hang in a checkpoint of the log or in a punch is seen only once some other I/O hangs too. A drive that hangs for 20 s is still lost, and verified whole.

## What a tester found

This is the same job of 320 MiB, with [columns](columns.md) and the wait of 0.3 s, on four cores of a very busy machine. Each row is one run. The last column is the stall less the mean of the two rounds before.

| Fault | Rounds before, s | With the fault | Added |
|---|---|---|---|
| A drive hangs | 0.74, 0.68 | 1.26 | 0.6 |
| A server is killed | 0.92, 0.89 | 0.83 | none |
| ...is frozen | 0.87, 0.89 | 1.37 | 0.5 |
| An enclosure is killed | 0.90, 1.51 | 1.88 | 0.7 |
| ...is frozen | 1.02, 1.43 | 2.59 | **1.4** |
| Two drives are lost | 1.04, 1.77 | 1.59 | 0.2 |

So a frozen enclosure still adds over a second, and so does [a slow one](a-still-map.md#what-a-tester-found).

Two drives on file systems of their own were frozen for 0.4 to 25 s, under load, during snapshots and drains, and then two others were emptied. All 16,754 operations and every snapshot were right.

- While two hung in different enclosures, requests waited for the second to wake, as they did in 25d8cf4e.
- Hangs of 0.4, 1.5 and 3 s in a row never made their drive silent, since each had earned it patience for the next. A drive that keeps hanging costs up to 5 s each time.
- Three overloaded clusters ran beside that on the same busy disk. When their logs were read, after four minutes, no drive of theirs had been taken for hung.
