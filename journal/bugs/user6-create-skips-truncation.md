# USER6: over Linux's NFS client, overwriting another client's file left its tail

**How it showed.** Client A had looked for a name in vain, or had removed it. B made the file. A then wrote it with `O_CREAT|O_TRUNC`, and all clients read A's bytes followed by the rest of B's. Found by the tester of the clients, with Linux 6.1.

**Cause.** That kernel does not check an absent name again for `O_CREAT`. It sends an UNCHECKED CREATE with no size, takes success to mean that the file is new, and skips the truncation.

**Fix.** Such a CREATE of a file that has bytes gets `NFS3ERR_STALE`, and Linux starts the open again. Newer kernels then send the same CREATE, so the front-end remembers whom it has refused,
and lets them through until they look the name up (`internal/nfs/existing.go`). Only Linux is refused, since libnfs does not try again. It is known by a credential whose stamp is 0.

Behind a balancer the second try may reach another front-end, so at first nobody was refused there. Now the refusal is stored beside the directory for two minutes (`fs/name_warning.go`).
It is for one address and host name, and for one meaning of the name. An old kernel can find the name absent again only if that has changed.

**Test.** `internal/nfs`: `LinuxIsToldThatTheFileItWouldCreateHasBytes` and `LinuxIsToldOfAFileWithBytesBehindABalancerToo`. `test/clients/nfs/linux-visibility.sh` has the case for the real client. The tester's script passes under Linux 6.1 and 6.12, and so do appends to such a file. That was without a balancer.

**Cost.** One or two more round trips for such an open. Behind a balancer it also takes a write or two, and gets `ENOSPC` if metadata is at 90%. No format has changed. Shoal's own client now has a stamp.
