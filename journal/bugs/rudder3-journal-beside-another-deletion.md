# RUDDER3: a restore still brought back SQLite's journal

**Found by** the tester of the operator's tools, in the fix of [WEEK1](week1-restore-brings-back-a-journal.md).

**How it showed.** A job committed, and at once replaced or deleted another file. Seconds later a data file was deleted by mistake. `shoal trash restore DIR` exited with 0, the journal was back, and the table had 9 of its 10 rows.

**Cause.** A scratch file that went right beside another deletion [counts as in use](tiller3-restore-leaves-a-live-log.md). That deletion need not be the mistake.

**Fix.** Times no longer bring a journal back. A file `NAME-journal` with bytes, where `NAME` exists or is in the trash, stays there unless it went with a tree or is asked for by its own path.
If it is not plainly scratch, the command restores the rest, names it, and fails. That also covers a young database, and a journal that lay idle.

**Options.** To doubt every scratch file beside another deletion would leave each live write-ahead log behind, and would still miss a young database.

**Price.** A journal that the mistake took during a commit must be restored by its own path, as the message says. So must any other file that has such a name.

**Test.** `TestTheJournalOfSQLiteNeverComesBackUnasked` in `test/projects`.
