# LIMIT29: an S3 retry with no number gets 403, though its change took effect

The review of 613619b0 pointed out that a refusal would mend what is left of [KNOWN9](known9-refused-call-takes-effect.md). **It is open.**

**Tried.** `stopOtherCopies` answered 503 in place of 403 for the two minutes after a key has lost a right, as it does for an SDK's retry. That is two lines.
But nothing tells such a retry from a new request, so every write by a revoked or expired key then gets 503 from curl or minio-go. Five tests of revocation failed, and the audit of grants counts only 403 as a denial. It was undone.

**Tried next.** [A patch](known9-look-at-the-target.patch) gives 503 only if the target is as the request would have left it: absent after a DELETE, or lately put by that user with that size.
The marked test then passed. But `TestRevocationHoldsEverywhere` failed: it puts a key, revokes the access key, and expects 403 for a PUT of other bytes of that length.
To compare hashes would pass that test. It would still give 503 to a revoked key that puts the same bytes again or deletes an absent key, which is how a script checks a revocation.
Those requests are byte for byte what a retry would be, and the manual promises them 403. It was not kept.
