# EXPORT4: on Linux's NFS client, a rename onto an open file is two steps

**The cause is in Linux, and no server can prevent it.** The review of 613619b0 found it, with no fault, in 3 runs of 3.

**How it showed.** A program saved by writing a new file and renaming it, while the old one was open on the same machine. During 100 renames, other clients got ENOENT 280 times over NFS, and 404 184 times over S3.
When the rename was refused, with EDQUOT or EROFS, the target was deleted all the same.

**Cause.** Linux first renames the target to `.nfsXXXX`, as it does for the `unlink` of an open file. It never undoes that.

**Why no fix is possible.** This was reasoned, and nothing was built. File `b` is open. In one run a program renames `a` onto it, and `b` must never be missing.
In the other it unlinks `b`, and then renames `a` to that name. The server gets the same two RENAMEs in both.

| A server that | Fails |
|---|---|
| keeps the old name until the second RENAME | the second run, where others read a file after its acked `unlink`, and no second RENAME need ever come |
| puts the target back when it refuses the second RENAME | the second run, in the same way |
| refuses the first RENAME | every `unlink` of an open file. No retry gets past that while the file is open, so no program could have a temporary file |

**Test.** `test/mount`: `ARenameOnLinuxOntoAnOpenFileIsAtomic` is marked, and runs on request. [The promises](../../docs/promises.md#linuxs-nfs-client) list it.
