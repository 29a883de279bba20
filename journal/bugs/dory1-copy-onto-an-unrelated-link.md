# DORY1: a copy of a busy source onto a link to another file was always refused

The breaker of [CORAL4](coral4-copy-onto-another-name.md)'s fix found it, on real processes. That fix had caused it.

**How it showed.** A key was being appended to over NFS, or put again and again. It was copied onto a key that was a symbolic link to some other file.
Of 16 such copies, 15 got `503 SlowDown`. Before that fix, none did.

**Cause.** A copy that replaced any symbolic link needed its source to be as it was read, wherever the link led.

**Fix** (`leadsElsewhere`, in `fs/copy.go`). The transaction that commits follows the link. If that leads to a file which is neither the one that was read, nor the one that the source's key now holds, the source may have changed.

**Test.** `internal/fs`: `ACopyOntoALinkToAnotherFileIgnoresChangesOfItsSource`. The test beside it checks that a link to a source which has been put again still stops the copy.

**Cost.** A copy onto a symbolic link looks up two more paths. Not timed.

**What is left.** A link that S3 cannot follow, such as an absolute one, may lead to the source on some client. So a copy onto that, or onto a dangling one, still needs its source to rest. Remove the link first. No fix for that has been tried.
`ACopyOntoADanglingLinkIgnoresChangesOfItsSource`, in `internal/fs`, shows the dangling case, and is marked as expected to fail.
