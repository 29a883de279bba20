# SILT6: the parts that a completion left out could stay for as long as the object

Suspected by a tester of S3, and shown in virtual time.

**How it showed.** A front-end was killed just after it had committed CompleteMultipartUpload. The parts that the client had not named kept their space.

**Cause.** Only that front-end freed them, in the background.

**Fix.** The sweep frees them too. It looks only at an upload to which more parts were put than its object is known to have, and only once.
It frees nothing unless the object's list of parts covers all its bytes.

**Test.** `internal/fs`: `TheSweepFreesThePartsThatACompletionLeftOut`.

**Cost.** Two scans and a write, once, for an object whose parts were put twice or left out, or that has been changed over NFS.
