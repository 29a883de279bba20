# The NFS transport

*2027-01-04. In force,* except that S3 now [shares the memory budget](admission.md), which has grown, and that [locks are now served](locks.md).
Shoal encodes NFS's wire format, XDR, by hand, so that payloads are never copied. Each call pays once, from one budget, for all the memory
that it will need, and the replies of a busy connection are written in batches.

Commits: dfc541f built the transport, 949418c the batching of replies, 04cb47d the smaller budget, and 74c7a44 the refusal of locks.
The generated codec and the separate limits have no commits.

**XDR by hand.** The one well-kept generator for Go (buildbarn/go-xdr) reads from a stream into fresh structures, so
payloads are copied and allocated; its NFS types refuse names that are not ASCII, and its server has no bounds. READ and
WRITE would have been written by hand anyway. The whole codec is about 140 lines, and a procedure then reads like its
paragraph of RFC 1813. A READ's data is fetched straight into its place in the reply, and a WRITE's is used where it was read.

**One budget.** Separate limits on calls, workers, request bytes and reply bytes can deadlock: a call holds one and waits
for another. Instead the reader peeks at a call's header and pays once for request, reply and stack. Limits per connection
alone do not stop starvation, since four stalled clients of 32 MiB take all 128 MiB. So each connection may always run one
small call outside the budget (its *seat*). And while anyone waits for memory, clients stalled for 2 s are dropped; they retransmit.

The budget began at 256 MiB. With 4,000 connections that each created a file, wrote 1 MiB, read it, and then sent 32 GETATTRs
and 8 CREATEs at once, a front-end peaked at 1,236 MiB: the heap profile showed as much again in `stripe`'s read buffers. At 128 MiB
it peaked at 816 and 855 MiB. That run also logged 24,000 slow requests in 16 s, so those lines are now limited to 100 a second.

S3 has since come to share the budget: see [admission](admission.md).

**Batching replies.** The first worker to finish writes all that are ready. That alone batched poorly, because the write
is over before the next worker runs. So when four or more other calls of the connection are running, the worker yields its processor once before it writes:

| 1,000,000 calls, 16 connections, 64 deep; both ends | Per call | User CPU | System CPU |
|---|---|---|---|
| Write at once | 1.74 µs | 5.6 s | 8.0 s |
| Yield first | 1.43 µs | 6.4 s | 3.4 s |

Medians of three: `go test ./internal/nfs/rpc -run - -bench Calls/conns=16/depth=64 -cpu 8 -benchtime 1000000x`.
The same benchmark gave 180,000 calls/s on 2,000 connections with one call each, 13.6 GB/s of 1 MiB replies, and no allocation.

**Handles.** A handle's body is one AES block, so its MAC is one encryption. An export is tied to its directory's inode, and its
id is a hash of that and the path: changing its rules, or removing and adding it, keeps mounts alive. Stopping `..` at the
export's root is not enough, because a directory can be moved out from under a client; LOOKUP of `..` climbs to check.

**Locks: a wrong guess.** With no lock manager registered we expected `flock` on a plain mount to fail. Under Linux 6.1 it was still
waiting when killed after 60 s. So the server got a lock manager that refused every lock, and the call failed at once. [Real locks](locks.md) have since replaced it.
