# BUSY2: a held PUT or DELETE landed after a chmod of the root had shut it out

Found by reading, and shown in virtual time.

**How it showed.** A user's PUT or DELETE in a busy directory was paused before its swap. `chmod 700 /` was acked, and a reader saw the old key. The request then woke, and changed it.

**Cause.** A chmod fences the directories on its [fence list](../design/fence-lists.md). The root has none, since it cannot be renamed. But its mode counts for every key.

**The fix.** A chmod or chown of the root fences what is listed in each bucket. A list for the root would have allowed only 16 such directories in the whole cluster.

**Test.** `internal/fs`: `NoUnclaimedChangeLandsAfterWhatForbidsIt`.

**Cost.** That chmod reads every bucket's inode, and swaps the leaves of all listed directories. No format changes.
