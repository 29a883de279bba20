# PAUSE1: a directory's lease outlasted a pause that a hypervisor hid

It came with [the leases of directories](../design/directory-leases.md). b52cb85 asked the cluster at every `stat`, and was right.

**How it showed.** A virtual machine was paused while its mount had a lease, and its clocks stood still. Another machine waited 25 ms for that lease to end, and renamed the directory or changed its mode.
The first machine resumed, and used the rest of its 20 ms. A `stat` or `cd` sent no request, and found the directory as it had been.

**Fix** (`mount/clock.go`). A mount takes leases only if the processor says that there is no hypervisor, or the operator gives `trust-clock`. Otherwise it does not even ask for them, so nobody waits on its account.
The detection of leaps in the cluster's clock, which had only narrowed the bug, is gone.

| Other ways | Their trouble |
|---|---|
| Walk by leases, and end each system call with one request that confirms them. Without `default_permissions`, GETATTR, ACCESS and OPENDIR would come only for a real `stat`, `cd` or `opendir` | Some calls end with a LOOKUP: `open` with `O_PATH`, a `mkdir` that gets EEXIST, an `open` that gets EISDIR. `open("a", O_PATH)` and then `openat(fd, "b", O_PATH)` send the same two LOOKUPs as `open("a/b", O_PATH)`. So any LOOKUP may be both the first request of its call and the last, and needs an answer from the cluster. The kernel would also open FIFOs and sockets for anybody |
| Have a change wait until each holder has given its lease back | A paused mount looks like a dead one, which would hold the change up for ever |
| Ask a front-end for the time before each use | That is the round trip which the lease was to spare, and the front-end may have been paused with it |

**The mount's other uses of its clock.**

| Rule | After a hidden pause |
|---|---|
| A snapshot's name, and the attributes of `.snapshot`, are kept for 0.4 s | Had the same fault, and the second was blind to a suspension too. Both now go by the same clock |
| A user whom the cluster has let search a private directory is not checked there for 0.25 s | Could miss a new `root_squash`. Each view now says whether the export squashes root, so no time is involved |
| A view answers the lookup that follows its check | Rests on the order of requests. Its 50 ms are only a bound |
| Read-ahead is checked after a second | It still has all that was acked before the last `open` or `stat`, which is what is promised |
| A change bears the date of its sending | The date is too early, so the change can only be refused. The cluster also judges by its own clock whether a resent one is too old |
| The lease of locks | Is part of each commit, and no clock of the mount's decides |

**Tests.** `test/mount`: `NoDirectoryIsFoundByALeaseThatHasOutlastedAPause`, in which a proxy stretches the leases, and `AVirtualMachineAsksEachTimeForASnapshotsName`.

A real pause was tried too, with `stop` and `cont` of an emulating QEMU, while a snapshot was deleted. With no options its name had gone in all three tries.
With `trust-clock`, which is wrong under that hypervisor, it was still found in all three.

**Cost.** In a virtual machine with no options, a `stat` four directories deep takes 7 requests again, and not 2.
