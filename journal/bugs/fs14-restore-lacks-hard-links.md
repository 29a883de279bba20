# FS14, AUDIT9: a restored tree lacked the names of files that had others

Found by the review of 7fcd523, and by the audit.

**How it showed.** `step-9/weights` was also `best/weights`. After `rm -r step-9` the restore reported success, and the file was missing.

**Cause.** The trash is a flag in the inode, so it could keep only a last name.

**Fix.** A delete of one name of several adds an empty inode to the trash, which stands for it. That holds no link, so clients and `fsck` count as before.
A restore links the file there again. If the file is in the trash itself, it comes out, and a new such inode keeps its last name there. If it has been deleted for good, or moved to another project, the command fails and says so.

At first the name was not kept once metadata was so short that creates were refused, at 85%. Now it is kept up to 90%. Beyond that the delete gets `ENOSPC`, since it would free nothing.
A removed tree with such names waits for room, and `shoal trash empty` does not wait for that tree.

**Tests.** In `test/projects`: `HardLinksComeBackFromTheTrash`, `AHardLinkThatIsRemovedWhileMetadataIsFullComesBack` and `AHardLinkThatTheTrashHasNoRoomForIsNotDeleted`.

**Cost.** A new field, behind the feature `exact-restores`. Such a delete writes one more inode. With metadata at 90%, it is refused until there is room or the trash is turned off.
