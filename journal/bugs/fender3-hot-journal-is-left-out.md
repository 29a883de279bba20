# FENDER3: a restore left out a hot journal of SQLite, and succeeded

**Found by** the tester of the fixes of the mount. A journal was deleted during a transaction, and its database 1.2 s later. `trash restore` exited with 0, and SQLite showed 172 of 199 uncommitted rows. Also, `lab-journal` beside a directory `lab` stayed in the trash.

**Cause.** [A journal whose name had come and gone](rudder3-journal-beside-another-deletion.md) was doubted only if it went within a second of another file. And nothing looked at the kind of its database.

**Fix.** A journal that went a second or more after its last write is doubted too, so the restore names it and fails. A directory has no journal.

**Price.** A restore also fails if the last commit took that long to end.

**Tests.** `TestARestoreDoubtsAJournalThatLayAfterItsLastWrite` and `TestADirectoryHasNoJournal`.

**Left.** A hot journal that is deleted within a second of its last write, and over a second apart from all other files, looks just like that of a finished commit. The restore names it, but succeeds.
