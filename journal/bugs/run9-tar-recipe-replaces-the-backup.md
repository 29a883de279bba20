# RUN9: the tar recipe could replace the only backup by an empty or a torn one

**How it showed.** The second tester of the operator's tools ran the recipe of docs/backup.md while the project was not mounted, and twice at once. It exited with 0, and the archive had 1 or 3 of its 41 members.

**Cause.** An empty directory is a valid archive, two runs shared one temporary name, and each run replaced the last backup.

**Fix.** The recipe takes a lock, refuses an empty directory, and keeps the earlier archives.

**Test.** `test/clients/nfs/linux-backup.sh`, which follows the page.

**Cost.** The operator deletes old archives.
