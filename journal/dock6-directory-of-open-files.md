# DOCK6: a tree that is restored while a file is open lacks the directories that held only open files

Found by the tester of the fix for RUN6, of which it is what is left. It is open, and a marked test shows it.

**How it showed.** A tree was removed on a native mount while its log was open, and was then restored. The restore reported success, and `logs/` was missing. A second restore after the close brought it back.

**Cause.** By reading: a restore meets a hidden directory only as an ancestor of something in the trash, and nothing below this one is there yet.

**What is left to try.** List each hidden directory that is restored, and take its hidden subdirectories along. That was not built.
