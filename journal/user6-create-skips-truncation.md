# USER6: over Linux's NFS client, overwriting another client's file left its tail

**How it showed.** Client A had looked for a name in vain, or had removed it. B made the file. A then wrote it with `O_CREAT|O_TRUNC`, and all clients read A's bytes followed by the rest of B's. Found by the tester of the clients, with Linux 6.1.

**Cause.** That kernel does not check an absent name again for `O_CREAT`. It sends an UNCHECKED CREATE with no size, takes success to mean that the file is new, and skips the truncation.

**Fix.** Such a CREATE of a file that has bytes gets `NFS3ERR_STALE`, and Linux starts the open again. Newer kernels then send the same CREATE, so the front-end remembers whom it has refused,
and lets them through until they look the name up (`internal/nfs/existing.go`). Only Linux is refused, since libnfs does not try again. It is known by a credential whose stamp is 0.

**What remains.** A front-end with `--behind-balancer` refuses nobody. With several connections the second try could reach another front-end, and an ordinary `open` on a newer kernel would fail. So there the bug stays, for kernels before 6.10.

**Test.** `internal/nfs`: `LinuxIsToldThatTheFileItWouldCreateHasBytes`. `test/clients/nfs/linux-visibility.sh` has the case for the real client. The tester's script passes under Linux 6.1 and 6.12, and so do appends to such a file.

**Cost.** One or two more round trips for such an open. Shoal's own client now has a stamp.
