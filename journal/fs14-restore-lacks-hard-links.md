# FS14, AUDIT9: a restored tree lacked the names of files that had others

Found by the review of 7fcd523, and by the audit.

**How it showed.** `step-9/weights` was also `best/weights`. After `rm -r step-9` the restore reported success, and the file was missing.

**Cause.** The trash is a flag in the inode, so it could keep only a last name.

**Fix.** A delete of one name of several adds an empty inode to the trash, which stands for it. That holds no link, so clients and `fsck` count as before.
A restore links the file there again. If the file is in the trash itself, it comes out, and a new such inode keeps its last name there. If it has been deleted for good, or moved to another project, the command fails and says so.

**Tests.** `TestHardLinksComeBackFromTheTrash`, in `test/projects`.

**Cost.** A new field, behind the feature `exact-restores`. Such a delete writes one more inode. While metadata is so short that creates are refused, the name is not kept.
