# MOOR1: a program that ended without `close` lost its last bytes, with no fault

**How it showed.** A program whose parent had gone, as under `nohup`, wrote to a file. Another machine renamed the file, or changed its mode, 0.15 s later. After 0.2 s more the program exited with status 0, and its bytes were dropped.
So were those of a program that died of a signal. Found by the tester of the fix for [APP2](app2-writers-are-asked-at-each-sending.md), which caused it.

**Cause.** A block bore the last time at which its writers had been seen, and they are looked for only twice a second. So it seemed older than what happened while its program still ran.

**Fix.** A `close`, such as the one that a process makes by ending, dates that process's blocks, if it was seen in the last second. The closes that follow one which was given up for a kill date nothing.

**Test.** `internal/mount/writebehind`: `TheBytesOfAProgramThatEndsAreDatedByItsClose`. The case above was run again on real mounts.

**Cost.** If a killed program takes up to a second to reach its `close`, its bytes count as that much newer. No format or protocol changes.
