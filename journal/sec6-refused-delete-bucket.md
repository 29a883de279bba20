# SEC6: a DeleteBucket that was refused with 403 had deleted the bucket's links and directories

**How it showed.** A member of a shared bucket sent DELETE, and was told that only the owner may. The owner's symbolic links and empty directories were gone. Found by the review of 7fcd523.

**Cause.** `RemoveBucket` emptied the bucket before it judged the right to the bucket itself, and judged the rights to each directory only when it got there.

**Fix.** Both are checked before anything goes. That left a file or a mode that arrived during the emptying, which had the request refused after some links had gone.
So the request now closes every directory of the bucket, checks again, and only then deletes (`fs/closing.go`). Changes that come meanwhile wait for it, for as long as it shows signs of life.
Only a caller who has passed the first check closes anything.

**Tests.** `internal/s3`: `ADeleteBucketThatIsRefusedDeletesNothing` and `ADeleteBucketThatAnObjectInterruptsDeletesNothing`.
`internal/fs`: `AnObjectThatArrivesWhileABucketIsEmptiedWaitsForTheOutcome`, `ARemovalOfABucketThatIsRefusedHasDeletedNothing` and `ABucketOpensAgainIfItsRemovalDies`.

**Cost.** The request reads each link and directory several times, and each directory costs two more swaps. It writes the bucket's inode every 20 ms. Not measured. If its front-end stops, changes in the bucket wait 200 ms.
The mark is in a field that directories did not use, and needs no feature: a front-end of an earlier build ignores it, as if there were none.

**No fix left to try.** If the request stands still for 200 ms, writers get in. It then answers 503 if it has begun to delete, and a marked test shows that its repetition is refused with some directories gone.
Keeping the bucket closed until the front-end is evicted was built first, once with refusals and once with waits. `test/stale` rejected both, since one paused front-end then holds up the others. Neither helps if it dies.
One transaction cannot hold any number of links. To detach the bucket at once, as `shoal rm -r` does, would take along an object that was acked after the last check, which is worse.
