# MOOR1: a program that ended without `close` lost its last bytes, with no fault

**How it showed.** A program whose parent had gone, as under `nohup`, wrote to a file. Another machine renamed the file, or changed its mode, 0.15 s later. After 0.2 s more the program exited with status 0, and its bytes were dropped.
So were those of a program that died of a signal. Found by the tester of the fix for [APP2](app2-writers-are-asked-at-each-sending.md), which caused it.

**Cause.** A block bore the last time at which its writers had been seen, and they are looked for only twice a second. So it seemed older than what happened while its program still ran.

**Fix.** A `close`, such as the one that a process makes by ending, dates that process's blocks, if it was seen in the last second. The closes that follow one which was given up for a kill date nothing.

**Test.** `internal/mount/writebehind`: `TheBytesOfAProgramThatEndsAreDatedByItsClose`. The case above was run again on real mounts.

**Cost.** No format or protocol changes.

## A killed program that is slow to reach its `close`

**How it showed.** That fix let a killed program's bytes count as up to a second newer than the kill. This was found by reading, and then shown on real mounts: a program whose first `close` was held up on another mount
put its bytes over a file that had been saved 0.3 s after the kill.

**Fix.** The `close` of a process that has a fatal signal pending dates nothing, so its bytes bear the last time at which it was seen alive. The writers are now looked for ten times a second.
The bytes of a killed program that ends at once are then still within the cluster's grace, and are not refused for what happened while it ran.

**Test.** `test/mount`: `AKilledProgramThatIsSlowToReachItsCloseOverwritesNothingNewer`.

**Cost.** A read of `/proc` at each `close` of a file that has unsent bytes, and ten a second for each process that has some. That was not measured.
A killed program's bytes, which were never acked, may be dropped for a change that came just before the kill, if they are also held up.
