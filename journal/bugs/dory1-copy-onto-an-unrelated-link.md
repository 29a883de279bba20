# DORY1: a copy of a busy source onto a link to another file was always refused

The breaker of [CORAL4](coral4-copy-onto-another-name.md)'s fix found it, on real processes. That fix had caused it.

**How it showed.** A key was being appended to over NFS, or put again and again. It was copied onto a key that was a symbolic link to some other file.
Of 16 such copies, 15 got `503 SlowDown`. Before that fix, none did.

**Cause.** A copy that replaced any symbolic link needed its source to be as it was read, wherever the link led.

**Fix** (`leadsElsewhere`, in `fs/object_copy.go`). The transaction that commits follows the link. If that leads to a file which is neither the one that was read, nor the one that the source's key now holds, the source may have changed.

**Test.** `internal/fs`: `ACopyOntoALinkToAnotherFileIgnoresChangesOfItsSource`. The test beside it checks that a link to a source which has been put again still stops the copy.

**Cost.** A copy onto a symbolic link looks up two more paths. Not timed.

**A link that dangles.** That needed its source to rest too, since the walk gave one error for every link that leads to no object. It now tells a missing name apart (`errLinkDangles`).
Such a link leads to nothing on any client, so the copy goes ahead, provided that it is [the link that was there before the source was read](sheet1-copy-against-a-rename.md).
`ACopyOntoADanglingLinkIgnoresChangesOfItsSource` fails without that.

**What is left.** A link that S3 cannot follow, such as an absolute one, may lead to the source on some client. A write through it would be acked, and the name would then show the old bytes.
So a copy onto that still needs its source to rest, as does one onto a link to a directory or a special file. Remove the link first.
`ACopyOntoAnAbsoluteLinkIgnoresChangesOfItsSource`, in `internal/fs`, is marked as expected to fail.
