# MAST1: a lifecycle rule by tag deleted the hard links of a key that had been tagged

A [lead](leads.md) from the tester of the clients, who saw the shared tags on real processes. The expiry was shown in virtual time.

**How it showed.** A file had two names, as after `cp -al`. PutObjectTagging gave one of them the tag of a lifecycle rule, and both keys expired.

**Cause.** Tags are kept in the inode. Every other change over S3 replaces or removes only the key's own name.

**Fix** (`EditOwnMeta`, in `fs/meta.go`). PutObjectTagging gets `409 KeyIsLinked` if it would change the tags of a file that has other names. That is judged in its transaction.
Removing all tags is still allowed, since it can only save a key. To keep tags for each name would need a new format.
To have rules pass over files with several names would keep them for ever, though all their names were meant to go.

**Test.** `internal/s3`: `TaggingAKeyTagsNoneOfItsHardLinks`.

**Cost.** Such a key can be tagged only by a copy onto itself, which gives it a file of its own, and starts its age again. A front-end of an earlier build does not refuse.
A link to a file that has tags has them too, as a copy would. Removing them removes them under all its names.
