# EDGE9: PUTs to URLs that the JavaScript SDK presigns by default were refused

**How it showed.** Any body but an empty one got `400 BadDigest`. Found by the review of 7fcd523.

**Cause.** The SDK puts the CRC32 of an empty body in the URL, and Shoal held the body to it.

**Fix.** Just that value, in a URL, counts as absent.

**Test.** `internal/s3`: `APresignedChecksumCountsUnlessItIsThatOfNoBody`, with the SDK's parameters.

**Cost.** A URL can no longer demand an empty body by its CRC32. Another checksum can.
