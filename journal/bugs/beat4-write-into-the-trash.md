# BEAT4: in a project with a trash, a write and a PUT with `If-Match` of the older bytes were both acked

Found by a tester of S3, with no fault.

**How it showed.** An NFS overwrite raced such a PUT, or a copy of the key onto itself. In up to half of the races both were acked, and the key lacked the write. Outside projects the write got `ESTALE`.

**Cause.** A write whose chunk is in another leaf than its inode changes the chunk first. The PUT judged the ctime in between. The second step failed only if the inode had gone, and one in the trash has not.

**Fix.** The second step of a write, and of its repetition, now ends in `ESTALE` if the file is in the trash (`fs/data_write.go`). It still moves the times there, since that version has the bytes, and it frees nothing.

**Test.** `test/projects`: `AWriteAndAPutThatJudgesTheOlderBytesAreNotBothAcked`.

**Cost.** None.
