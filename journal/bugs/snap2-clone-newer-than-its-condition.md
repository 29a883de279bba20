# SNAP2: a conditional copy could have bytes that its source's ETag did not stand for

Found by a tester of snapshots, by reading, and shown in simulation. It was never released.

**How it showed.** A copy with `x-amz-copy-source-if-match` opened a file that had been written over NFS. An overwrite then changed its chunks, and was held up before its second step.
The clone had the new bytes. So the parts of one multipart copy could be of two versions, although each had matched the same ETag.

**Cause.** The cut is made after the conditions have been judged, and only the ctime was compared afterwards.

**Fix.** After the pins, the range gets the check that a download makes for half-done writes. If that fails, the bytes are copied from the mapping that was opened.

**Test.** `TestACloneHasTheBytesThatItsSourceWasOpenedWith` in `test/projects`.

**Price.** One more scan of the range's chunks.
