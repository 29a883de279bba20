# SILT8: a front-end that hardly runs cannot read a key that is put all the time

Seen by a tester of the fixes to S3, on real processes. It is open, and a marked test shows it in virtual time.

**How it shows.** A key is put 550 times a second, and the reader's front-end runs for 50 µs in every 4 ms. The read ends only when the puts do. With no pauses, the slowest of 920 reads took 5 ms.
No answer is wrong, and other keys can be read.

**Cause.** A read takes the key's entry and then its inode. A put deletes the inode that it replaces in the same commit, so a reader that needs longer than a version lasts always starts again.

**What is left to try.** No change to the reader alone can help, since the version has gone. Writers would have to keep each replaced version for a while, which costs every PUT a further write.
Or they would have to wait for a reader, which would let a slow front-end hold up the healthy ones. Neither was built.
