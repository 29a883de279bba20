# CORAL1: an overwrite of a multipart object's bytes was answered as unstable

Found by a tester of the promises, on real processes.

**How it showed.** An object was uploaded in parts. An UNSTABLE WRITE from a native mount over its bytes was held in memory, although [overwrites are durable at once](../../docs/corner-cases.md#unstable-writes).
No acked data was lost: if the front-end died, the COMMIT had the mount send the bytes again.

**Cause.** `findHole` looked only in the file's own chunks. The bytes of a completed upload are in its parts, so all of them passed for a hole.

**Fix.** A write that begins within the parts is durable at once.

**Test.** `internal/fs`: `AWriteOverAnUploadsPartIsDurable`.

**Cost.** Such overwrites are as slow as those of any other file.
