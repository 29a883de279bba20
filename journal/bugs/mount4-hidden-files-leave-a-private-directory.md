# MOUNT4: `rm -r` of a private directory published the files in it that were still open

**How it showed.** A file of mode 0644 that had only ever been in a directory of mode 0700 appeared in the parent as `.shoal-unlinked-…`, where a user on another machine read it. Found by the review of 7fcd523.

**Cause.** So that `rmdir` could succeed, the mount moved its hidden files out of the directory.

**Fix.** No file is moved. A directory that holds only this mount's hidden names gets a hidden name itself, keeps its mode, and is removed with the last of them.

**Test.** `test/mount`: `AnUnlinkedFileStaysBehindItsDirectory`.

**Cost.** Such an `rmdir` lists the directory twice, and so needs the right to read it. At first it also let other clients [save files in the hidden directory](fuse1-save-into-hidden-directory.md).
