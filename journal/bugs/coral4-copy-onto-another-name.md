# CORAL4: a copy onto another name of its source undid a write

The tester of the core found it by reading. It was shown in virtual time, and not on real processes.

**How it showed.** A copy of `f` to `g` read its source. The file was then written, and `g` became a hard or symbolic link to it, or it was renamed to `g`. The copy put the old bytes under `g`.
After the rename, no name had the acked write.

**Cause.** The fix of [USER1](user1-self-copy-undoes-a-write.md) judged by the two keys whether a copy might replace its source.

**Fix** (`fs/object_copy.go`). Every copy also looks at what it replaces, in the transaction that commits. If that is its source's inode, or a symbolic link that [may lead there](dory1-copy-onto-an-unrelated-link.md), the source must be as it was read.
Otherwise the copy starts again, or gets `NoSuchKey` if its source's key has gone.

**Test.** `internal/fs`: `ACopyOntoAnotherNameOfItsSourceUndoesNoWrite`. Two tests beside it check that other copies still pass.

**Cost.** None for other copies. The loss of a name moves a file's ctime, so parallel copies onto many links of one source make each other start again, and may get `503 SlowDown`. Of 16 at once, of 4 MiB each, 13 got that, and all passed within three tries.
