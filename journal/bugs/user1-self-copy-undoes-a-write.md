# USER1: a copy of an object onto itself undid a write that was acked meanwhile

**How it showed.** One client copied `k` onto itself, to change its metadata, while another put new bytes. Both got 200, and `k` held the old bytes for good. A write in place and a change of tags were undone likewise. Found by a tester who worked as a user.

**Cause.** A copy read its source, and later made a plain put. Nothing tied the commit to the version that had been read.

**Fix.** If source and destination are one key, or the source was reached through a link in the same bucket, `fs.PutCopy` looks the source up again in the transaction that commits. Unless its inode, ctime and metadata are the same, the copy starts again, and judges its conditions anew. After three attempts it gets `503 SlowDown`, which SDKs send again. At first it got that at once, which `test/stale` rightly took for the refusal of an honest request.
A copy between two other keys still reads at one moment and writes at a later one, which undoes nothing, unless [both name one file](coral4-copy-onto-another-name.md).

**Test.** `internal/s3`: `ACopyOntoItsSourceUndoesNothing` and `APutOutlivesASelfCopyThatItOverlaps`.

**Cost.** Such a copy reads its source's path once more, and may have to be sent again. Not measured.
