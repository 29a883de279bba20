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

**A dead enclosure.** A link now gives up as soon as both servers have refused. The price is that even a quick restart has its members replaced and taken back.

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
