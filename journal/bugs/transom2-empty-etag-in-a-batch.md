# TRANSOM2: DeleteObjects takes an empty ETag for no condition

Open. Found by the tester of the fix for [CUDDY4](cuddy4-conditions-that-were-ignored.md), on real processes. It is older than that fix, which missed it.

**How it showed.** A DeleteObjects with `<ETag></ETag>` or `<ETag/>` deleted the key. With a wrong ETag the key stays, and an empty `If-Match` is refused.
In one run, an empty `x-amz-copy-source-if-match`, an empty `If-None-Match` on a PUT, and `If-Modified-Since` on a DELETE were ignored too.

**Cause,** by reading. `s3/delete.go` decodes the element into a string, so an empty one looks like none.

**No fix was tried,** because it was found too late. The likely one is to decode it into a pointer, and refuse a key whose ETag is there but empty. The three headers can be refused as CUDDY4's are.

**Test.** `internal/s3`: `BatchDeleteDoesNotIgnoreAnEmptyETag` is marked. The headers have no test.
