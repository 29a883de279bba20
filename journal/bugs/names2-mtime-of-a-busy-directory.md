# NAMES2: the mtime of a busy directory could not be set

Found by the review of 613619b0. Two clients made 100 files a second in a wide directory. `cp -a` into it failed after 30 s, when it set the mtime.

**Cause.** That change looks at every entry for a later stamp, and always found one. It gained no head start that could hold a creator back.

**Fix.** Such a refusal counts as a defeat on the directory's inode. Creators must take the change's flag off that inode, and so wait for the head start.

**Price.** They wait for up to twice the time of the look. Only the directory's owner can cause that. **Test.** `TestTheMtimeOfADirectoryCanBeSetWhileOthersCreateThere` in `internal/fs`.

**Left.** A directory of over 65,536 records is still refused while it is busy. An `rmdir` can still starve while others keep removing absent names there.
