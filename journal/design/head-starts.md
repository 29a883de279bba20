# Head starts, and cheap refusals

*2027-01-08. In force.* A request that is overtaken twice in a row makes its rivals wait. A kernel's refused call has its connection closed, so that it does not sleep.

## The problem

Since [the grace ended](../bugs/known1-grace-of-a-held-request.md), a request is refused whenever a later one has changed its record. One that takes longer than the time between its rivals
is refused [for ever](../bugs/batten1-hot-key-under-overload.md). It may not replace their changes, so they must be made to wait.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Ack the overtaken write without making it | It must surely have been sent before the other ended, and only clocks could show that. Nor can a PUT count as having come before a WRITE to the file that it replaces |
| Tickets, as renames have | The request waits before its front-end has seen it, so its ticket would come too late |
| Reserve the record until the repetition comes | Nobody could write while a client backs off, which takes up to 20 s, or if it never comes back |
| Hold every request until it has a given age | A request of two swaps still loses to a stream of requests of one |
| **Hold all but the loser until they have a given age** | Chosen: see `internal/txn/headstart.go` |

The head start lies in the record, so nobody reads more in order to find it. Giving one costs a swap. It waits for the second refusal, since a front-end that wakes from a pause refuses many requests whose clients have gone.
It cannot wait for the third, since an SDK makes three attempts.

In virtual time, 128 ranks each truncate and write one file through 8 front-ends. Half of them wait 400 ms at each try. The last ends after 11 s, and none needs more than 22 tries.

Refusals are counted by each front-end. A client whose copies all go to different ones gets its head start only when it meets one of them again.

## What a refusal costs

| Client | It sends the request again |
|---|---|
| The native mount, `nfsclient`, `s3client` | At once, and then after 1, 2, 4 ms and so on, up to 250 ms |
| Linux's NFS client, given NFS3ERR_JUKEBOX | After 5 s |
| Linux's NFS client, when its connection is closed | As soon as it has another |
| An AWS SDK, given any error that it repeats | After its own back-off, which a server cannot shorten |

A kernel is told by its port, which is below 1024. Other clients still get the status, since a close would look to them like a failure of the front-end.
A close makes the client send its other unanswered calls again too, so those that have been read are answered first. After 5 s of closes for one call, the kernel is told to sleep.

Under Linux 6.1 in QEMU, two mounts each rewrote one file 40 times, while one of their front-ends was stopped for 15 ms in every 30. That is one run of each:

| The mount has | Refusals | Slowest rewrite | All |
|---|---|---|---|
| `resvport`, the default | about 28, each a close | 0.29 s | 2.4 s |
| `noresvport` | 1, as NFS3ERR_JUKEBOX | 5.35 s | 7.2 s |

Linux was feared to wait 3 s between connections. It did not.
