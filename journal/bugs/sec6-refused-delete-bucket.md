# SEC6: a DeleteBucket that was refused with 403 had deleted the bucket's links and directories

**How it showed.** A member of a shared bucket sent DELETE, and was told that only the owner may. The owner's symbolic links and empty directories were gone. Found by the review of 7fcd523.

**Cause.** `RemoveBucket` emptied the bucket before it judged the right to the bucket itself, and judged the rights to each directory only when it got there.

**Fix.** Both are checked before anything goes. That left a file or a mode that arrived during the emptying, which had the request refused after some links had gone.
So the request now closes every directory of the bucket, checks again, and only then deletes (`fs/object_bucketremoval.go`). Changes that come meanwhile wait for it, for as long as it shows signs of life.
Only a caller who has passed the first check closes anything.

**Tests.** `internal/s3`: `ADeleteBucketThatIsRefusedDeletesNothing` and `ADeleteBucketThatAnObjectInterruptsDeletesNothing`.
`internal/fs`: `AnObjectThatArrivesWhileABucketIsEmptiedWaitsForTheOutcome`, `ARemovalOfABucketThatIsRefusedHasDeletedNothing` and `ABucketOpensAgainIfItsRemovalDies`.

**Cost.** The request reads each link and directory several times, and each directory costs two more swaps. It writes the bucket's inode every 20 ms. Not measured. If its front-end stops, changes in the bucket wait 200 ms.
The mark is in a field that directories did not use, and needs no feature: a front-end of an earlier build ignores it, as if there were none.

**The second fix.** If the request stood still for 200 ms, or its front-end died, writers got in, and its repetition was refused with some directories gone.
Keeping the bucket closed until the front-end is evicted had been built twice, and `test/stale` rejected both, since one paused front-end then holds up the others.

Now nothing is deleted while the bucket has its name. One transaction detaches it, as `shoal rm -r` would, but only if its inode still has the closure (`fs/object_bucket.go`). A writer that has waited long enough takes that off
before it opens its own directory. So either the writer wins and the whole bucket stays, or the removal wins and the writer finds no bucket. The request then takes the bucket apart, or upkeep does if it dies.
That deletes only links and directories, and to the trash they are ordinary deletes. The request first meets the stamps of all of them, so a held one takes nothing newer.
`test/stale` then found that a `chmod` through a handle was still acked in the detached bucket. A directory of any removed tree now gives that `ESTALE`. A link cannot tell where it is, so one whose owner or times are set
after the request's deadline is spared: the bucket comes back with that link alone, and the answer is a 503.

Its tests are in `internal/fs`: `ARemovalOfABucketThatIsPausedAndThenRefusedHasDeletedNothing`, `AFileThatIsSavedWhileTheRemovalOfItsBucketIsPausedKeepsAllOfIt`, `ARemovalOfABucketThatDiesLeavesAllOfItOrNone`, `ARemovalOfABucketPausedAtAnyStepKeepsANewerOwner`
and `AHeldRemovalOfABucketTakesNothingThatHasChangedSince`. In `test/projects`: `ARestoreOfABucketBringsBackTheKeysThatWereDeletedBeforeIt`.

It costs the feature `atomic-bucket-removal`, since the writers of earlier builds do not open the bucket first. Until `shoal upgrade` the first fix stands alone.
A bucket that is not quite empty takes one more read for each link and directory, and three more transactions. Not measured.

**The third fix** ends that return of a bucket with one link alone. The closure marks each link too, and tells it its bucket. A change to the link then waits, or opens the whole bucket, as a change to a directory does.
If the bucket has been detached, the change takes it apart and gets `ESTALE`. To claim the bucket while the request is young would have been shorter, but no large bucket could then be deleted.
`ARemovalOfABucketPausedAtAnyStepKeepsANewerOwner` now also requires that a bucket which stays is whole. It costs a swap for each link, and needs no feature: an earlier front-end ignores the mark, and its change is spared as before.
