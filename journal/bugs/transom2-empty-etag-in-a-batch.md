# TRANSOM2: DeleteObjects takes an empty ETag for no condition

Found by the tester of the fix for [CUDDY4](cuddy4-conditions-that-were-ignored.md), on real processes. It is older than that fix, which missed it.

**How it showed.** A DeleteObjects with `<ETag></ETag>` or `<ETag/>` deleted the key. With a wrong ETag the key stays, and an empty `If-Match` is refused.
In one run, an empty `x-amz-copy-source-if-match`, an empty `If-None-Match` on a PUT, and `If-Modified-Since` on a DELETE were ignored too.

**Cause,** by reading. `s3/delete.go` decodes the element into a string, so an empty one looks like none.

**Fix.** [The table of fields](field1-ignored-fields.md) marks each condition, with the operations that honour it and the form of its value. A change is refused if it has any other, or one that is empty or malformed.
That also found `If-None-Match: ""`, a date that does not parse, and a condition that is sent twice. The entries of a batch are held to the same forms, and an element that is unknown or repeated refuses the batch.
A read still passes over an empty condition or a bad date, as RFC 9110 asks.

**Tests.** `internal/s3`: `AChangeWithAnEmptyOrMalformedConditionIsRefused`, `AFieldThatAnOperationWouldIgnoreIsRefused`.

**Cost.** A batch's XML is parsed twice. No round trips.
