# SPUME6: a program that was killed in an outage left `.shoal-unlinked-*` behind

**How it showed.** Programs on a native mount unlinked and replaced open files, and replaced their directories. They were killed while the front-ends were paused. Hidden names stayed, and the mount logged some as left behind. Found by the tester of the mount's last fixes.

**Cause.** The mount removed hidden names as part of the caller's request, which the kill had ended. It also forgot a hidden name if the call that made it had no answer.

**Fix.**

- Work on hidden names alone goes on without a killed caller (`request.finish`).
- If an unlink, or a rename over an open file, has no answer when its caller is killed, the hidden name is kept until the file's last close. To remove it at once would be wrong: it may be the file's last name, and another program may have the file open.

**Tests.** `test/mount`: `AProgramKilledInAnOutageLeavesNoHiddenName`, `AnOpenFileOutlivesARenameOverItThatIsKilledInAnOutage`.

**Cost.** If the killed rename did not take effect, other clients see the hidden name for as long as the file is open.

**Two more cases** were found by reading.

- A removal that had no answer for 110 s was given up, like any change, and the name could stay. It is now made afresh, for up to three such outages, since no other file can have that name. `internal/mount`: `AHiddenNameIsRemovedAfterAnOutageOfAnyLength`.
- The call that makes the name might arrive just after the mount has tried to remove it. That was tried once for an unlink, with a network that held the RENAME. It did not take effect, and no name stayed.
