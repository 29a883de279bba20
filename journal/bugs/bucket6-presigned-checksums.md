# BUCKET6, BUCKET12: the holder of a presigned URL could switch off its checksum, and its SHA-256 was ignored

**Found by** the review of 613619b0.

**How it showed.** The holder of a SigV2 URL spelled the `k` of `x-amz-checksum` as U+212A, and stored other bytes. And a presigned PUT with `x-amz-content-sha256` got 200 for any body.

**Causes.** `strings.ToLower` turns that letter into ASCII, so the signature held, but the parameter never became a header. `Payload` went only by the hash in the text to sign, which a presigned URL leaves out.

**Fix.** An `x-amz-*` name must be an HTTP token as it is spelled, under both versions. A body is checked against any hash that its request gives.

**Tests.** `internal/s3`: `AParameterThatOnlyFoldsToAHeaderIsRefused`, `APresignedPutIsCheckedAgainstTheHashThatItGives`. `internal/s3/sigv4`: `URLsOfVersion2`.
