# A native mount

*2027-01-05. In force.* `shoal mount` is a FUSE client that speaks plain NFS to all the front-ends, and keeps no names or attributes.
It tells a dead front-end from a slow one by pings, and sends a change elsewhere only when the old copy can no longer undo anything.

## The problem

Linux's NFS client uses one front-end. To outlive it takes a floating address, which clouds do not allow, and 1.7 to 1.9 s. It also
trusts names for up to a minute, which breaks PyTorch's distributed checkpoint unless the user knows the right options.

| Option | Why not |
|---|---|
| NFSv4.1 with trunking, or pNFS | Linux 6.12 does not drop a dead path from a trunk, and flexfiles waits 60 s for one. Front-ends would have to keep state |
| A client that runs the whole stack, and talks to the enclosures | Every GPU machine would hold the cluster's key, and there would be 4,000 sessions in the place of 80 |
| FUSE, with a protocol of our own | A second way in, with its own checks of rights and dates |
| **FUSE, speaking NFS** | Chosen. The front-ends gain one procedure, which lists them |

## When a change may go elsewhere

[Stamps](stale-requests.md) stop a front-end that wakes, but only if what came after the request that it holds arrived half a second later.
A client that resends at once, gets its ack, and writes the same bytes again has made two concurrent writes.

| Option | |
|---|---|
| Time out each call | A write may queue for seconds in a healthy front-end. Resending it feeds the overload |
| Resend as soon as the connection breaks | Safe only if the process is dead. A reset from a firewall says nothing about that |
| Always wait half a second | Safe, but a kill would then cost more than half a second |
| **Wait, unless the front-end has hung up on every call and its port refuses connections** | Chosen at first. But [a balancer looks the same](../bugs/mount6-held-write.md), so the mount now always waits |

**Wrong guess:** that one hang-up and a refused connection mean a dead process. A front-end that gets SIGTERM closes its port and its idle
connections at once, and goes on with the WRITEs from another connection. The mount reset that one too, and resent them within milliseconds.

The wait is counted from the reset of the connection, and not from when the call was made: a call can sit in a socket, and arrive just
before the reset. A plain close would not do, because the kernel would go on sending, and those calls would arrive looking new.

The call keeps its xid and its source address, by which the cluster knows a change that has happened already. So the mount binds
every connection to one local address.

## Write-behind

A block is kept until it is known to be durable, and may have to be sent again. Resending *in order* would need a log, and would
allow only one write in flight over the same bytes. Instead the blocks that are kept never overlap: a write over a block that has been
sent waits for the file to be flushed. Order then means nothing, and each block looks after itself. Checkpoints never overwrite, so they never wait.

A `stat` flushes the file. The alternative is to adjust the size by what is still held, but the mtime would then move after the
`stat`, and `tar` would say that the file had changed under it.

## Read-ahead

The kernel's pages are bypassed, so the mount reads ahead itself, by twice what a run of reads has covered and up to 32 MiB. Fetching whole aligned MiBs
would be simpler, but a sample that is read as a header and a body would then cost seven times its bytes. Three reads of one size at even distances start a run with a
stride, as when ranks share a file. For reads of 47,008 bytes at four times that distance, it made 35, 35 and 36 MB/s into 284, 257 and 244.

## Who checks permissions

The front-ends check every call, so the kernel's own check looks redundant, and it costs a GETATTR for each directory of a path.
But the kernel opens FIFOs and connects to sockets without asking the file system. Without `default_permissions` anybody could use anybody's.

## What a path costs

[IO500](../runs/one-machine.md#io500-through-the-native-mount) showed the price: its worst phases were those that open or `stat` small files, at two round trips for each directory in the path.

| Option | `stat`, four directories deep | |
|---|---|---|
| Ask for everything | 11 round trips | The first version |
| Let the kernel keep a directory's attributes for one jiffy | 7, by reckoning | `stat(".")` and `fstat` of a directory could be stale. A remote change takes less than a jiffy |
| Answer a GETATTR from the same thread's last LOOKUP | 5, by reckoning | The GETATTR may belong to the thread's next system call, as after `open(O_PATH)`. The hole is tiny, but it is one |
| **Answer a LOOKUP from the same thread's last GETATTR** | 7 | Chosen. The kernel checks a directory before each lookup in it, so those two are always in one system call. The mount guesses the name, and sends a LOOKUP, which returns the directory's attributes too |
| Let the kernel keep directories | 2 | It breaks promise 2 for their renames, so it is an option: `dir-cache` |

## What went wrong on the way

- A killed program could not die while the cluster was down. It closes its files as it goes, and the kernel never interrupts that request. The mount now reads
  the process's exit code from `/proc`, and stops waiting only if that is a signal's. `PF_SIGNALED` would not do: the other threads of a program that exits normally have it too.
- Four runs of the tests failed in the same second, with mounts that would not end. Another program had made a mount namespace, which copied them.
- A test restarted the last front-end while it had a file open and dirty, and hung. The new process inherits the descriptor, and `exec` closes it, which flushes.
  Skipping the flush for a process that has not written would have cured that, but its `close` would then promise less. The tests write from other processes instead.
