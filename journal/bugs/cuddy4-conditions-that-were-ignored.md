# CUDDY4: some conditions of a PUT or a DELETE were ignored

Found by the tester of the core, by reading.

**How it showed.** A PUT or a DELETE with an empty `If-Match` replaced or removed the object. So did a DELETE whose `If-None-Match` or `If-Unmodified-Since` was false.
Those two were never promised, but what is not supported is to get 501.

**Cause.** An empty header counted as none, and DELETE did not look at the other two.

**Fix** (`s3/route.go`, `s3/delete.go`). An empty `If-Match` gets `400 InvalidArgument`, except on a GET or a HEAD. A DELETE with either of the others gets `501 NotImplemented`.

**Test.** `internal/s3`: `NoChangeIgnoresItsCondition`.

**Cost.** A client that means "no condition" by an empty `If-Match` is refused.
