# MAST1: a lifecycle rule by tag deleted the hard links of a key that had been tagged

A [lead](leads.md) from the tester of the clients, who saw the shared tags on real processes. The expiry was shown in virtual time.

**How it showed.** A file had two names, as after `cp -al`. PutObjectTagging gave one of them the tag of a lifecycle rule, and both keys expired.

**Cause.** Tags are kept in the inode. Every other change over S3 replaces or removes only the key's own name.

**Fix** (`EditOwnMeta`, in `fs/object_meta.go`). PutObjectTagging gets `409 KeyIsLinked` if it would change the tags of a file that has other names. That is judged in its transaction.
Removing all tags is still allowed, since it can only save a key. To keep tags for each name would need a new format.
To have rules pass over files with several names would keep them for ever, though all their names were meant to go.

**Test.** `internal/s3`: `TaggingAKeyTagsNoneOfItsHardLinks`.

**Cost.** Such a key can be tagged only by a copy onto itself, which gives it a file of its own, and starts its age again. A front-end of an earlier build does not refuse.
A link to a file that has tags has them too, as a copy would. Removing them removes them under all its names.

## A name that is in the trash

YARD4. The tester of this fix found it on real processes.

**How it showed.** `best` and `step` were one file. `best` was deleted into the trash, and `step` was tagged. `best` came back with that tag, and the bucket's rule deleted it, into the trash again.

**Cause.** A name in the trash holds no link, so the file does not know of it. It comes back as a new link would, to the file as it is by then.

**Fix.** [The file counts its names in the trash](../design/counted-names.md), and tagging is refused for as long as it has any. These had been weighed before.

| Way | Why not |
|---|---|
| Look for such a name when a key is tagged | That reads the whole trash, for a request that any client may send |
| Flag the file when it loses a name to the trash, and refuse to tag it | Nothing would clear the flag. Every file that was published by a link and an unlink could then never be tagged |
| Restore the name with its old tags | The names of one file cannot have different tags without a new format |

**Test.** `test/projects`: `ARestoredHardLinkHasNoTagsThatAnotherKeyWasGiven`, which was the marked one, and `AKeyCanBeTaggedOnceTheTrashHasNoOtherNameOfIt`.
