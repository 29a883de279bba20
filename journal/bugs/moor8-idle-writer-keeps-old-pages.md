# MOOR8: Linux's client reads old bytes and zeros while a program there has the file open for writing

**The cause is in Linux. It is open,** since [a refusal would stop a part of it](../runs/review-of-the-limits.md).

**How it showed.** Machine A had read a file that held `old `, and kept an idle descriptor for writing, as a logger does. B made it `new B `, and closed it.
A new `open` on A read `old ` and two zeros. When A then appended, Linux 6.1 wrote its whole page back, and B's acked bytes were lost, as in [CLIENT5](client5-neighbouring-bytes.md).
There was no fault and no race. Found by a tester of the clients.

**Cause.** Shoal's reply is right. On the wire, the GETATTR of the new `open` gets the new size, mtime and ctime, and Linux sends no READ after it.
While a file is open for writing, `nfs_update_inode` in Linux's `fs/nfs/inode.c` assumes that any change may be its own. It takes the new size, and puts off dropping its pages.
Nothing in the attributes, and no mount option, enters into that choice.

**What was tried,** under Linux 6.1 and 6.12, with the same results. A relay changed the server's replies.

| | A's new `open` reads | What else happens |
|---|---|---|
| `lookupcache=positive`; `lookupcache=none,actimeo=0`; `noac`; `sync`; `nocto` | Old bytes | |
| The first GETATTR after a change says that the file is empty | Nothing, and next time old bytes | |
| That GETATTR gets `NFS3ERR_STALE` | **New bytes.** With `lookupcache=none,actimeo=0`, the first try gets ESTALE | The idle writer's next write fails with ESTALE |
| LOOKUP gives a new handle after each change | Old bytes with `lookupcache=positive`, and **new bytes** with `none` | With `none`, A has two caches of one file, and a reader there misses what the writer beside it has written. 6.1 still loses B's bytes |
| The idle descriptor has `O_SYNC` or `O_DIRECT` | Old bytes | Its write loses nothing |
| The reader uses `O_DIRECT`, takes a lock, or calls `posix_fadvise` with `POSIX_FADV_DONTNEED` | **New bytes** | |

**The proof.** A program on A opens the file and stays idle. Another reads it there. B changes it, and the second program opens it again.

- Run 1: the idle descriptor is for writing. The new `open` must read B's bytes.
- Run 2: it is for reading, as with `tail -f`. Linux then reads B's bytes by itself, and the idle descriptor must go on working.

NFSv3 has no OPEN, and Linux's ACCESS asks for all rights at once. So the server gets the same calls in both, up to the GETATTR of the new `open`, and must give one answer.
With any attributes, run 1 sends no READ, and is wrong. The only other answer is an error, and one that makes Linux read again is `NFS3ERR_STALE`.
That breaks the idle descriptor in run 2, and so every reader of a file that another machine changes. A new handle can be given only to a LOOKUP, which Linux need not send.
A write that follows in run 1 sends the old page, which [cannot be told from a program's own bytes](client5-neighbouring-bytes.md) either.

**LIMIT32: ESTALE only for machines that have written the file.** The review of 613619b0 proposed that, since it spares run 2. [The patch](limit32-estale-for-writers.patch) is a trial, whose notes stay in one front-end's memory.
It was run under Linux 6.1, with `lookupcache=none,actimeo=0`, on two mounts of two front-ends.

| | Without the patch | With it |
|---|---|---|
| The idle descriptor has not yet written | Old bytes, which its write sends back | Old bytes, and its write succeeds |
| It has written | The same | The first `open` gets ESTALE, and the next reads new bytes |
| Two machines write their own pages of one file in turn, and call `fstat` | No error in 20 rounds | Errors in 19 |

So it misses the case that was reported, and breaks jobs whose ranks share a file. It was not kept.

**What was done.** [docs/nfs.md](../../docs/nfs.md#seeing-what-another-client-wrote) promised more than Linux gives. It now has the exception, and the ways round it. The native mount does not have the bug.

**Test.** `test/mount`: `AnOpenOnLinuxSeesNewBytesBesideAnIdleWriter`, which is marked, and runs on request.
