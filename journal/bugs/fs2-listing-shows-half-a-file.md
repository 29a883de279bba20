# FS2: an S3 listing showed a key with a size that it never had

Found by the review of 7fcd523.

**How it showed.** A file that was written as `x.tmp` and renamed was listed under its final name with half its length. An object that a long PUT replaced was listed with 0 bytes. No fault was needed.

**Cause.** A listing read everything through one `txn.View`, which keeps its leaves. So an inode could come from a leaf that had been read for a neighbour before the inode's name was.

**Fix.** The view forgets its leaves after each batch of names. Their inodes, and the entries of the directories among them, are read afterwards.

**Test.** `TestAListingShowsARenamedFileWhole` in `internal/fs`, which pauses the listing at every step.

**Cost.** Up to two more round trips for each directory that a listing enters, where small directories used to share their leaves. It was not timed.
