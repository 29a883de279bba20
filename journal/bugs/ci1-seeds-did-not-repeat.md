# CI1: a seed of the simulation did not always repeat, so CI failed on unchanged code

**How it showed.** `TestRestartsFromOldCopies` failed with "two runs part at line 270", about one time in thirteen on a busy machine.
No answer was wrong. The review of 7fcd523 found it.

**Cause.** A context keeps its children in a map whose keys are pointers, and cancels them in that map's order. `test/replay` fixes
the runtime's dice, but not addresses, and those move on a busy machine.

**Fix.** The edited copy of Go that replays run on now cancels children from the oldest to the newest. The simulation's tests are unchanged.
No other map with pointers for keys is in the packages that the simulation runs.

**Test.** `TestTheOrderOfCancellationDoesNotFollowAddresses` in `test/replay` moves the heap on purpose. Without the fix, each of its three moves changed the order.

**Cost.** None to the system. Each seed may tell another story than it did before.
