# LOG25: data on lost drives was called "damaged beyond repair"

**Found by** a fault test, in which six drives kept failing writes. The data was whole afterwards.

**Cause.** A read does not wait for a lost drive, and had only one error for rows that it could not decode.

**Fix.** While one of the segment's drives may return, the log and the S3 message say that the data cannot be read unless one does. The codes are still EIO and 500.

**Test.** `TestDataOnLostDrivesIsNotCalledBeyondRepair`.

**What is left.** A page of metadata on lost drives still gets the old words.

**Marked test of what is left.** `TestMetadataOnLostDrivesIsNotCalledBeyondRepair` in `internal/fsck`.
