# LIMIT15: the winner of a conditional write was told by its retry that it had lost

**Found by** the review of 613619b0.

**How it showed.** One reply was lost, and boto3 retried. A PUT with `If-None-Match` or `If-Match` got 412, although the key had its body. A DELETE with `If-Match` got 404.

**Cause.** A retry judged its condition afresh.

**Fix.** A numbered, conditional change leaves a receipt on its key, in the form that NFS's calls use, so no format changes. It is a hash of the access key, the call's id, the target and the ETag to store.
A retry looks for it before the condition, and succeeds without a change. A first attempt never looks, since a client may use one id for several calls.

**Price.** As over NFS, a key with many recent changes puts its older receipts into records of their own, which is one more record for each such change.

**Test.** `internal/s3`: `ARetryIsToldThatItsConditionalChangeHasBeenMade`.

**Left.** A receipt lasts for two minutes, and goes with its directory. So the retry of a conditional DELETE of the last key in an implied directory still gets 404 (`ARetryIsToldThatItHasDeletedADirectorysLastKey` is marked). Keys that end in a slash get no receipt.
A copy's retry judges its source first, and gives its own time as `LastModified`.
