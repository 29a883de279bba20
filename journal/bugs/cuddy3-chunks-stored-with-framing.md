# CUDDY3: an aws-chunked body that was not signed as one was stored with its framing

Found by the tester of the core, by reading. No SDK is known to send such a request.

**How it showed.** A PUT had `Content-Encoding: aws-chunked` and `x-amz-decoded-content-length: 5`, but `UNSIGNED-PAYLOAD`. It got 200, and the object had all 15 bytes of the wire.

**Cause.** Only `x-amz-content-sha256` said whether a body had framing.

**Fix** (`s3/sigv4/payload.go`). A body with both those headers gets `400 InvalidArgument`, unless its `x-amz-content-sha256` is a `STREAMING` form.
One with the encoding alone is stored as it was sent, as before. S3 requires the length of a chunked body, and a tool that copies from another store may pass the encoding on with plain bytes.

**Test.** `internal/s3`: `ChunksAreNotStoredWithTheirFraming`.

**Cost.** None.
