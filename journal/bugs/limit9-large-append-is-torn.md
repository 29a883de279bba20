# LIMIT9: an append of over 1 MiB, or of over 256 pieces, was torn. Also NATIVE6

**Found by** the review of 613619b0.

**How it showed.** Two mounts appended records of 3 MiB, and 40 of 40 were mixed. So were records of 1.2 kB that were each a `writev` of 301 pieces.

**Cause.** The kernel divides such a call, and the mount took each part for an append of its own.

**Fix.** The mount reads the call's length from `/proc`, and marks each part but the last. All mounts send a file's appends to one front-end, which keeps the file's turn for up to 2 s after such a part.
Nothing rests on that but progress. The mount checks that each part has landed just after the last, and otherwise fails the descriptor for good. After an error for the part alone, programs would take the short count, and append the rest.

**Price.** A mount that dies between two parts holds up the file's appends for 2 s.

**Tests.** `test/mount/largeappend_test.go`.

**Left.** A failed append leaves its first parts in the file, and readers can see those before the rest. A mount that may not trace knows no length, and none does for `io_uring`, AIO or `sendfile`. Those appends can still be torn with no error.

**Tried and not kept.** [A patch](limit9-full-parts-have-more.patch) takes a full-sized append of unknown length for a first part, and the marked test then passes.
But a record of exactly 1 MiB looks the same. After one, through a mount that cannot see its callers, another machine's append waited for 2.0 s in place of 7 ms, and the program's next record got EIO for good.
That is what `dd bs=1M oflag=append` does in a container. Without the EIO, the record would still be torn in silence whenever the turn is lost. And a part of 256 small pieces has no size that gives it away.
