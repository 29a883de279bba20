# LIMIT29: an S3 retry with no number gets 403, though its change took effect

The review of 613619b0 pointed out that a refusal would mend what is left of [KNOWN9](known9-refused-call-takes-effect.md). **It is open.**

**Tried.** `stopOtherCopies` answered 503 in place of 403 for the two minutes after a key has lost a right, as it does for an SDK's retry. That is two lines.
But nothing tells such a retry from a new request, so every write by a revoked or expired key then gets 503 from curl or minio-go. Five tests of revocation failed, and the audit of grants counts only 403 as a denial. It was undone.

**Left to try.** Give 503 only if the target has been changed in that way within those two minutes.
