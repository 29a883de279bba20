# TILLER3: a restore took a live write-ahead log for scratch

**Found by** the tester of the operator's tools, in the fix of [WEEK1](week1-restore-brings-back-a-journal.md). It was never released.
The tester of the clients found it too, as KERN1, and for a hot rollback journal as well.

**How it showed.** A job with SQLite in WAL mode had run twice, and `rm -rf` hit its third run. The restore left `db-wal` in the trash, said so, and exited with 0. The database had 2 of 12 rows.

**Cause.** The log's name had come and gone three times, and it had just been written. But this time the mistake had deleted it.

**Fix.** Such a file comes back if it went within a second of another item, and closer to that than to its own last write. If it went within that second but not so close, it is left, and the command fails and says what to do.
A file with an mtime after its deletion is no scratch.

**Test.** `TestAScratchFileThatWentWithTheMistakeIsNotLeftQuietly` in `test/projects`.

**What is left.** It is still a judgement by times. A journal comes back if its commit ended within milliseconds of the mistake. A live log is left, and named, if the mistake stalled for over a second on both sides of it.
