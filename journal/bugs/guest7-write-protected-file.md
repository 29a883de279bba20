# GUEST7: from Linux 6.12, `echo new >file` destroyed its owner's write-protected file

Found by a tester of the clients, with Debian's 6.12.

**How it showed.** A file of mode 0444 was emptied and rewritten by its owner, from a machine that had not looked its name up. Linux 6.1 got `EACCES`.

**Cause.** Since 6.10, Linux sends an UNCHECKED CREATE with no LOOKUP, takes success to mean that it made the file, and checks no rights. A front-end lets an owner truncate and write whatever the mode, as NFS must for files that are open.

**Fix.** A CREATE that truncates needs the right to write by the file's mode (`fs/name_create.go`). One with no size does not say how the file is being opened. If its owner may not write it, Linux gets [the one-time `NFS3ERR_STALE`](user6-create-skips-truncation.md), and then `NFS3ERR_EXIST`.
It then looks the name up and checks for itself.

Another user's file is not refused so. Every read and write of it is checked, and shared lock files are opened that way.

**Test.** `internal/nfs`: `ACreateDoesNotOpenItsOwnersWriteProtectedFile`.

**Cost.** Two or three more round trips for such an open. A kernel from 6.10 on that does not fall back on LOOKUP would give `EEXIST` to `O_RDONLY|O_CREAT` of its owner's write-protected file, until the name has been looked up. Only 6.1 and Debian's 6.12 were tried.
