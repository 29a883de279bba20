# PULSE2: after a front-end stopped, a file that nobody wrote changed its mtime and its ETag

**How it showed.** The second tester of the core stopped a front-end just after it had acked a WRITE into a large file. Two seconds later a GET with the current ETag got 412, and moved the mtime. The fix of [SEC10](sec10-new-bytes-under-the-old-etag.md) caused it.

**Cause.** The write's receipt was marked as finished only after the ack. Without that mark, downloads and the sweep must take the write for one that was lost between its two steps, and move the times.

**Fix.** The mark comes before the ack. So the times move late only for a write that was never acked, or whose mark found no room.

**Test.** `TestTheTimesOfAnAckedWriteOutlastItsFrontEnd`, in `internal/fs`.

**Cost.** A write whose chunk is in another page than its inode, and the flush of such unstable writes, waits for one more update of metadata, which used to follow it. Not timed.
