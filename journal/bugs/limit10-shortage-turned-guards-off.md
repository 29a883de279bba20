# LIMIT10, LOG5, LOG28: with metadata 90% full, a retry voided nothing, and a refusal was not final

Found by the review of 613619b0. A proxy held boto3's first attempts of a DELETE and a PUT. The retries were answered, room was made, and both keys were put anew. The held attempts then destroyed both (LIMIT10, LOG5).
And an RMDIR that had got ENOTEMPTY took effect when a stopped front-end woke (LOG28).

**Cause.** The last tenth of the metadata was kept for deletes. So a retry wrote no record there, a refusal left no stamp, and both were answered all the same.

**Fix.** Both go on until 95%. Beyond that, the retry or the refused request is told to try again. A delete's first attempt needs neither, so room can still be made.

**Price.** Deletes have half of that reserve to themselves. Beyond 95%, an `rmdir` of a directory that is not empty waits for room, in place of failing.

**Tests.** `TestAShortageOfMetadataLetsNoEarlierAttemptThrough` in `test/stale`, and `TestARefusalForAnotherReasonIsFinalWhenMetadataIsShort` in `internal/fs`.

## A refusal on a missing name

That left a case. From 85% on, a refusal left no stamp on a name that is missing, since there is no end to those. A RENAME got ENOENT, an older create then made the name, and a held copy of the rename moved it.

**Tried.** Such refusals were made to stamp missing names too, until 95%. The marked test then passed. But refused deletes in buckets that do not exist used up the reserve, and `TestTracesOfRequestsThatCouldChangeNothingTakeNoRoom` failed. It was not kept.

**Fix.** Only a change that needs room can make a name, and a slow one looks at the record that refusals for lack of room share. So the refusal stamps that record, fences each missing record that it has read, and runs again to stamp those that exist
(`txn.ShareTraceOfMissing`). An older create is then refused, and one that is sent again leaves a stamp that stops the held copy. It adds no record to the tree.

**Price.** Only between 85% and 95%: such a refusal takes a swap and a fence more, and waits at least 10 ms for the fence, so that deletes in that leaf are not starved.

**Tests.** `internal/fs`: `ARefusalOnAMissingNameIsFinalWhenMetadataIsShort`, `ARefusalOnAMissingNameStopsACreateThatIsUnderWay`.

**Left.** By reading, a refusal is not final if the very last page is taken within the seconds before its front-end has measured even 85%.
