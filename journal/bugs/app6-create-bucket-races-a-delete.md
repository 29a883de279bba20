# APP6: an owner's CreateBucket that raced a DeleteBucket was told that the name was another user's

A lead of the review of 7fcd523, which the second tester of the clients repeated.

**Cause.** The create found the name taken, and the lookup that followed found nothing. That was taken for a name which is not a directory.

**Fix.** The create is then tried again.

**Test.** `internal/s3`: `AnOwnersCreateBucketSucceedsWhileItsBucketIsDeleted`.

**Cost.** None.
