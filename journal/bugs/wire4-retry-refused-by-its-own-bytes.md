# WIRE4: the retry of a large conditional PUT was refused by the quota that it had filled

**Found by** a tester of the fixes to the protocols.

**How it showed.** A PUT with `If-None-Match` took its project to its quota, and its answer was lost. The retry got `QuotaExceeded`, although the key had the body.

**Cause.** A body of over 1 MiB is refused early, before anything looks for [its receipt](limit15-winner-told-that-it-lost.md).

**Fix.** A conditional retry passes that early check of the quota. The put itself still makes it.

**Price.** Such a retry that is refused has first stored its body.

**Test.** `internal/s3`: `ARetryIsNotRefusedByTheQuotaThatItsFirstAttemptHasFilled`.

**Left.** A completion has no receipt. Its retry gets `NoSuchUpload` once another client has replaced or deleted the key.
