# SILT1: a PUT could move its key's `Last-Modified` back

Suspected by a tester of S3, and shown in virtual time.

**How it showed.** A PUT was paused, and a change that had arrived before it was carried out a second later. The PUT then rightly replaced that, but was dated a second earlier.
A cache that asks with `If-Modified-Since` would keep the old bytes.

**Cause.** An inode is written before it is named, and kept the ctime of that moment.

**Fix.** If the key's entry, or the file that it names, has changed in a later second, the inode is written again and dated no earlier than that. So it is for a copy and for CompleteMultipartUpload.

**Test.** `internal/fs`: `APutIsNeverOlderThanWhatItReplaces`.

**Cost.** One more write for such a PUT. As on AWS, two versions in one second have the same `Last-Modified`, so only the ETag tells them apart.
