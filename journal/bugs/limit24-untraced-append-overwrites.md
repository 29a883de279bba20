# LIMIT24: on a mount that may not trace, a write with `RWF_APPEND` overwrote another machine's bytes after `O_TRUNC`

**Found by** the review of 613619b0, by reading. A marked test of FUSE6 showed it.

**Cause.** FUSE does not pass that flag on. The fix of TRIAL1 guessed that a program which has emptied a file is saving it.

**Fix.** The guess has gone. Such a write at the kernel's end may replace only zeros, or equal bytes, like any other whose call cannot be seen.

**Price.** TRIAL1 is back as a refusal: of two programs that save different bytes into one file at once, one on such a mount can get EIO. That was 15 of 60 saves.

**Tests.** `AnUntracedWriteWithRWFAppendOverwritesNothingAfterOTrunc`. `AnUntracedSaveThatMeetsAnotherIsRefusedAndCanBeRepeated` replaces the test of TRIAL1, which asked for the overwrite.

**Left.** Such an append can still go into a hole that has just been made at the end (FUSE6). `..` with `O_PATH` is GUEST10.
