# BEAT3: tags that went back and forth were read as a mixture, or as damaged

Found by a tester of S3, with no fault.

**How it showed.** A client set two sets of tags in turn, of 3.7 KB each. Of 9,336 reads through other front-ends, 5 had parts of both, and one got a 500.

**Cause.** Metadata of over 704 bytes has records of its own. A transaction confirms each read by its value, and relies on values not coming back. An edit leaves the ctime alone, so both those records and the inode did.

**Fix.** Such an edit raises a count in the inode, and a reader reads the records afresh between two reads of that count (`readMeta` in `fs/object_meta.go`).
The count alone would not do: a record's hint can be older than the inode's, and be confirmed later than it.

**Test.** `internal/fs`: `MetaThatGoesBackAndForthIsReadWhole`.

**Cost.** Two more round trips for a GET, HEAD or copy of an object with that much metadata, and an edit writes all its records. In short runs on a busy machine, under steady overwrites or edits of tags, such GETs fell to as little as a quarter of their rate, and the slowest edit took 3 s where it had taken 0.8 s.
There is no new format. During an upgrade, edits through a front-end of an earlier build raise no count.
