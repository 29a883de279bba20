# WRITE1: `fsck --repair` acted although pages were missing, and tidying up then destroyed files

**How it showed.** The review of 7fcd523 took away three drives with some names of a checkpoint, while another job created files. `--repair` gave those files second names in `/lost+found`.
Once the drives were back, emptying `/lost+found` deleted the files for good.

**Cause.** `Check` keeps the problems on which three scans agree. Lost records named the last inode before the gap, which was the newest file, and so differed each time. The census then passed for whole.

**Fix.** Lost records are always kept. A gap outside the inodes names no file.

**Test.** `TestNothingIsRepairedWhileRecordsAreMissing`, in `internal/fsck`.

**Cost.** None.
