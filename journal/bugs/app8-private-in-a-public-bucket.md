# APP8: in a public bucket, an object that was put as `private` was public

A lead of the review of 7fcd523. The second tester of the clients repeated it every time.

**How it showed.** A PUT, a copy or an upload with `x-amz-acl: private` succeeded, and anybody could read the object.

**Cause.** No ACL is stored, and `private` was taken to ask for nothing.

**Fix.** It gets a 403 if strangers could read what the request makes, and so does `bucket-owner-full-control`. That covers a new bucket whose name has been granted to strangers.
The check is made as the request begins. An operator's later grant, or a later `chmod`, opens the object as it does any other.

**Test.** `internal/s3`: `AnObjectThatWouldBePublicCannotBePutAsPrivate`.

**Cost.** One more read for such a request. A client that sends `private` by default must be told `public-read` before it can write there.
