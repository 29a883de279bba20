# FINAL1: an exiting child of a killed job overwrote a newer file

**How it showed.** During a cut of the network, a child wrote through an inherited descriptor, and exited. Its job was killed, and run again elsewhere.
When the network returned, the child's bytes overwrote the newer, acked file, 5 times of 5. The tester of the fix for [FUSE3](fuse3-killed-child-disowns-parents-bytes.md), which had caused it, found it and proposed the cure.

**Cause.** The child waited in its last `close`, where no signal reaches it. So it counted as alive, and its blocks were not disowned with its parent's.

**Fix.** A process that is exiting counts as gone, when another that has the file is killed.

**Test.** `TestAnExitingChildOfAKilledJobOverwritesNothingNewer` in `test/mount`.

**Cost.** A read of `/proc` for each writer, at such a kill.

**Since then.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md), which has replaced this rule.
