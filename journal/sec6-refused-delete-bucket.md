# SEC6: a DeleteBucket that was refused with 403 had deleted the bucket's links and directories

**How it showed.** A member of a shared bucket sent DELETE, and was told that only the owner may. The owner's symbolic links and empty directories were gone. Found by the review of 7fcd523.

**Cause.** `RemoveBucket` emptied the bucket before it judged the right to the bucket itself, and judged the rights to each directory only when it got there.

**Fix.** Both are checked before anything goes. The emptying is still not one transaction: if a file or a mode arrives during it, the request is refused after some links have gone. Only a caller with the right to remove them all can cause that.

**Test.** `internal/s3`: `ADeleteBucketThatIsRefusedDeletesNothing`. `ADeleteBucketThatAnObjectInterruptsDeletesNothing` shows what remains, and is marked as expected to fail.

**Cost.** Unless it is root's, the request reads each link and directory once more. Not measured.
