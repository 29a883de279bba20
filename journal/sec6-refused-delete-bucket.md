# SEC6: a DeleteBucket that was refused with 403 had deleted the bucket's links and directories

**How it showed.** A member of a shared bucket sent DELETE, and was told that only the owner may. The owner's symbolic links and empty directories were gone. Found by the review of 7fcd523.

**Cause.** `RemoveBucket` emptied the bucket before it judged the right to the bucket itself, and judged the rights to each directory only when it got there.

**Fix.** Both are checked before anything goes. That left a file or a mode that arrived during the emptying, which had the request refused after some links had gone.
So the request now closes every directory of the bucket, checks again, and only then deletes (`fs/closing.go`). Changes that come meanwhile are told to try again.
Only a caller who has passed the first check closes anything. The emptying is still not one transaction, so a request that gets no answer or a 503 may have done a part of it, and its repetition does the rest.

**Tests.** `internal/s3`: `ADeleteBucketThatIsRefusedDeletesNothing` and `ADeleteBucketThatAnObjectInterruptsDeletesNothing`.
`internal/fs`: `ARemovalOfABucketThatIsRefusedHasDeletedNothing` and `ABucketOpensAgainIfItsRemovalDies`.

**Cost.** The request reads each link and directory several times, and each directory costs about three more swaps. Not measured. If its front-end stops, the bucket takes no changes until that is evicted, which takes about 6 s.
The mark is in a field that directories did not use, and needs no feature: a front-end of an earlier build ignores it, as if there were none.
