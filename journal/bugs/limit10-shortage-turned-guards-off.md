# LIMIT10, LOG5, LOG28: with metadata 90% full, a retry voided nothing, and a refusal was not final

Found by the review of 613619b0. A proxy held boto3's first attempts of a DELETE and a PUT. The retries were answered, room was made, and both keys were put anew. The held attempts then destroyed both (LIMIT10, LOG5).
And an RMDIR that had got ENOTEMPTY took effect when a stopped front-end woke (LOG28).

**Cause.** The last tenth of the metadata was kept for deletes. So a retry wrote no record there, a refusal left no stamp, and both were answered all the same.

**Fix.** Both go on until 95%. Beyond that, the retry or the refused request is told to try again. A delete's first attempt needs neither, so room can still be made.

**Price.** Deletes have half of that reserve to themselves. Beyond 95%, an `rmdir` of a directory that is not empty waits for room, in place of failing.

**Tests.** `TestAShortageOfMetadataLetsNoEarlierAttemptThrough` in `test/stale`, and `TestARefusalForAnotherReasonIsFinalWhenMetadataIsShort` in `internal/fs`.

**Left.** From 85% on, a refusal leaves no stamp on a name that is missing, since there is no end to those. Nor is it final if not one page is left before a front-end has measured that.

**Tried.** Such refusals were made to stamp missing names too, until 95%. The marked test then passed. But refused deletes in buckets that do not exist used up the reserve, and `TestTracesOfRequestsThatCouldChangeNothingTakeNoRoom` failed. It was not kept.
By reasoning, the shared trace would do: only a change that needs room can make the name, and that looks there. The refusal would have to fence each missing name and stamp the records that exist as well, which `txn` cannot do together. That was not built.
