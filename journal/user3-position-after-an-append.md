# USER3: the file position after an append pointed at another machine's record

**How it showed.** Two mounts took turns to append to one file, and asked `lseek` where each record had gone. Nine answers of ten were wrong, even under a lock. Found by the tester of the clients.

**Cause.** The kernel sets the position from the size that it last heard of.

**Fix.** Taking a lock tells the kernel the size.

**Test.** `test/mount`: `AnAppendUnderALockTellsWhereItWent`. `AnAppendWithoutALockTellsWhereItWent` is expected to fail.
