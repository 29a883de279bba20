# SPUME1: a rename over an empty directory got ENOTEMPTY if its unlinked file was closed meanwhile

**How it showed.** On a native mount, a directory's only file was unlinked and open. One program closed it while another renamed a directory over that one. 6 of 700 renames failed. Found by the tester of the mount's last fixes.

**Cause.** The cluster refused the rename for the file's hidden name. By the time the mount looked for hidden names to move away, there was none, and it took the refusal for true.

**Fix.** The rename is tried once more in that case too, as `rmdir` is.

**Test.** `test/mount`: `ADirectoryWhoseUnlinkedFileIsClosedMeanwhileCanBeReplaced`.

**Cost.** A rename over a directory that really is not empty takes two more round trips to fail.
