# CORAL2: a PUT that had no room for its inode was acked, and missing from the trash

The tester of the core found it by reading. It was shown in virtual time, and not on real processes.

**How it showed.** In a project with a trash, one front-end had no cell left, while another kept replacing a key. The first one's PUT of that key was acked, and the trash lacked its bytes.

**Cause.** `writeBirth` noted the inode as written even if that had failed, and dropped the records that go with it. After a shortage a request's body runs once more, for its trace.
In that run the PUT gave way to a rival, and `keepLoser` put whatever there was of the inode into the trash.

**Fix** (`fs/name_create.go`). A birth remembers its failure. It then never counts as written, and each later write of it fails likewise. The PUT is refused for lack of space.

**Test.** `internal/fs`: `APutThatCouldNotWriteItsInodeGivesWayToNobody`.

**Cost.** None.
