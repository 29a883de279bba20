# SUSPECT1, LOG30, LOG3, WEEK5 and PUB8: left open

All were found by testers of 613619b0. Fixes for the first three were built and not kept. Those for WEEK5 and PUB8 were only thought through.

**SUSPECT1: link counts are too high after `shoal rm -r`.** The command takes away only the top's name. A file with a name outside the tree counts the one inside until the tree has been taken apart, and a snapshot from that time does so for good.
The count cannot fall at once, since finding those files is the walk that the command spares, and a name may be put back. `snapshot create` could first finish the project's removals.
But it would then wait for hours after a large one, just when somebody wants a snapshot quickly, and another removal could still begin before the cut.
That was built, with `FinishRemovalsAround` in `CreateSnapshot`. The marked test then passed, as did the other tests of snapshots in `test/projects`. It was not kept, for those reasons, and because the live count stays wrong.

**LOG30: a file comes back after its tree's removal.** A front-end whose link has been slow dates its changes ahead, and holds back its ack until that time. A reader can see the file before then, and remove a tree above it.
The removal spares the file, as one that was saved later. It errs towards keeping data. A fix must make every read wait out a date in the future, with a bound for clocks that were put back. A later cutoff would delete what was saved after the removal's ack.
That wait was built for `Lookup` alone, with `Session.UntilPast` of the file's ctime, and the marked test then passed. It was not kept, since it only narrows the bug.
By reading, listings, attributes, reads and S3 show the file too, and they share no place that knows the dates in a value.

**LOG3: a paused virtual machine puts later changes into a snapshot.** Its clock stood still, so it trusts a map from before the cut, and its swap reaches only an enclosure that was away at the cut. That swap is completed when the enclosure returns.
A fix must discard a version that only such a drive has. [The design of cuts](../design/cuts.md) rejected that, since a disk that lies about a sync can make it the only copy of an acked change. It needs proof that the other members have not restarted. That was not built.
[Another fix](log3-ask-the-witnesses.patch) was: every commit asks the witnesses for the map, and so trusts no clock. The marked test then passed.
But `test/costs` showed one to three more round trips for each change, such as 4 in place of 2 for a create. Every commit of the cluster would also read the same seven drives, so changes would cease to scale. It was not kept.

**WEEK5: `mv a b c .trash/` exits with 1.** GNU `mv` looks at each new name but the last, and a move into `.trash` is a removal. To show such names would let other users see them, and bring back a tree's handles.

**PUB8: `tar` of `.snapshot` exits with 1.** That directory's times follow the clock, so that no client caches its names. Steady times need a record of when the project's list last changed, which is a new format.

## Second attempts

Both come from the simulation, with the given delay on the front-end's link.

**SUSPECT1.** To refuse a snapshot during a removal would fail a scheduled snapshot after any `shoal rm -r`, so it was not built.
[A patch](suspect1-unlink-before-the-ack.patch) instead deletes the names of files with several links before the ack, for up to 5 s. The marked test passed, and the live count was right too.
But it must read every inode. With 1 ms, the ack for 1,000 files went from 204 to 247 ms, and for 20,000 from 205 to 957 ms. Beyond about 130,000 the bug would remain, after the full wait.
It was not kept: every removal would pay, for a count that errs on the safe side.

**LOG30.** A writer cannot just wait before its swap, since its edits take their dates from the clock at that moment.
[A patch](log30-claim-until-the-date.patch) has it claim its records while its dates lie ahead, and decide once they have passed. The marked test passed.
A create took 0.82 ms in place of 0.80 with no delay, but 4.9 in place of 3.0 with 1 ms, and 15.6 in place of 9.5 with 4 ms. Any front-end with a long round trip has such dates, so the main job would pay a second swap. It was not kept.
