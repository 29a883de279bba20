# Locks on files, with nobody to keep them

*2027-01-05. In force.* Clients' locks are records of the tree, changed by ordinary stamped transactions, and waiters poll.
A mount holds its locks under a lease, and that lease's record is part of the commit of every change that is made under them.

## The problem

With `nolock`, every lock succeeded and excluded nobody. On two Linux clients a counter under `filelock` reached 249 of 400, and sqlite
acked 202 commits and kept 200. Every lock manager that we know keeps its table in one server's memory, tells waiters from there, and has a grace
period when that server dies. Shoal has no such server, and its front-ends do not talk.

## The records

These were weighed on paper, against Hugging Face's cache (2,000 machines trying one lock 20 times a second) and HDF5 (every reader holds a shared one).

| Option | Why not |
|---|---|
| One record for each file | 1,400 bytes hold about 25 owners |
| One for each owner, which stays as a tombstone to carry its stamps | `filelock` opens the file anew for each try, so each is a new owner. One poller would leave 2,400 tombstones where every rival has to scan |
| **A holding for each owner, a summary for each file, and an account for each client and file** | Chosen |

The account lies under the client's name, away from the file. A denial writes only there, so a crowd of pollers does not race for a leaf with the holder's
release. It is also the index by which a dead client's locks are found. The summary's two counts let a shared lock skip the scan: in
virtual time the first lock takes 0.23 ms, the 250th 0.92 ms (account and file are in different leaves by then), and the 2,000th 0.77 ms.

`go test ./internal/lock -run CrowdAtOne -v -frontends 80` has 2,000 clients ask at once, in virtual time.

| | Median | Slowest |
|---|---|---|
| An exclusive lock that is free, of which one gets it | 44 ms | 90 ms |
| The same lock again, all denied | 4 ms | 20 ms |
| A shared lock, all granted | 1.4 s | 3.1 s |

The last row is the summary taking one change at a time. Readers could only watch it, if a writer first announced itself and then fenced the holdings. But that is a
second step in every exclusive lock, and something to clear up when its front-end dies, so it waits for a job that needs it.

## Late and repeated requests

I expected the stamps to be enough. It takes three things, and removing either of the first two fails a test in `internal/lock`.

- **Stamps,** on the account, stop a copy that a paused front-end holds. A denial must be stamped too. Otherwise its held copy takes the lock
  once it is free, and over NLM nobody ever releases it.
- **The ids of the last 48 calls** stop a copy that is too young for the stamps. Setting a lock looks idempotent, but "denied, then granted" is not.
- **NLM's calls are served in the order of their connection.** When a process is killed in a LOCK, Linux sends CANCEL and UNLOCK without waiting. All three
  are young and different, so nothing else orders them.

## Writes under a lost lock

A paused mount sends its writes late, so they arrive looking new, and stamps cannot help. The lease must be checked in the commit. All three of these were
built, in `txn/guard.go`. The times are for 16 writers of 10 writes each, to 16 files, in virtual time; without a lease they take 20 to 28 ms.

| | Time | |
|---|---|---|
| Watch the lease | 35 ms | Wrong. A front-end that is paused between the check and the swap lands a write, a truncate or a remove after the lease has ended. `TestNoChangeLandsAfterItsLeaseHasEnded` finds all three |
| Read it in the transaction | 218 ms | Right, but the lease is the last key, and so gets every transaction's decision. Each waits for the one before |
| **The same, and each transaction adds an empty key just after it** | 25 ms | Chosen. They share one CAS |

With a guard forced on every request, 600 seeds of the simulation and the short tests of `fs` pass, so no operation depends on which of its keys comes last.

A watch would be right if whoever ended the lease then fenced what the mount might be writing. But a lock on `model.lock` protects `model.bin`,
and sqlite's lock protects its journal, so that is everything.

The price is paid by writers of *one* file. Their intents meet on its inode: the same 160 writes to one small file take 227 ms, against 25 ms.
HDF5 writes whole files under an exclusive `flock`, so that matters. At first every guarded write was durable by itself, which seemed the safe course. But unstable
writes are published in batches under a request, and a batch that has one guard needs one commit. One process wrote 256 MiB through a mount, on a busy machine:

| MiB/s, three runs | No lock | Under `flock` | Transactions across leaves |
|---|---|---|---|
| Each guarded write durable | 856, 880, 678 | 288, 281, 236 | 1,918 |
| Batches with one guard | 599, 565, 588 | 583, 426, 546 | 141 |

The rows were measured one after the other, and the load changed, so compare only within a row.

Which changes are "under" an advisory lock is a guess. NFSv4 says those through the locked descriptor, which would leave `filelock`'s counter unprotected.
All of a mount's changes would make a checkpoint pay for another job's lock. We take those of the process that holds the lock exclusively.

## Ending a lease

The obvious way is a time in the record, which a rival compares with its clock. After an outage of half a minute every lease would then look
dead, and the first rival would break a live mount's locks. So one front-end looks at the leases every 2 s, and ends one that ten looks in a row have found
unchanged. No look is taken during an outage. Requests need no code for expiry at all, and a reboot and `shoal locks break` share its second half.

## NLM's waiters

| Option | |
|---|---|
| Answer BLOCKED at once, and call back | Every wait needs two connections to the client, and costs 30 s if the front-end dies or a firewall is in the way |
| Never answer until the lock is free | Linux waits for an answer uninterruptibly, so `alarm` and Ctrl-C in Python would not work |
| **Hold the call for 2 s, then answer BLOCKED** | Chosen. Short waits need no callback, and follow the client to another front-end |

A CANCEL may reach another front-end than the waiter's. Taking a grant back when the callback is refused leaves an orphan if the front-end dies between the two.
It is also wrong if the client has meanwhile got the lock by asking again. So a waiter has a ticket in its account, and the grant and the CANCEL race for that
in the commit. A CANCEL that loses is denied, and Linux then unlocks. No grant is ever taken back.

A report of a reboot releases only locks with a *lower* boot number, and not all that differ, so it needs no date: a datagram has none.

## What is left

- A callback cannot be made safe by construction, since Linux matches it by process and range and ignores its cookie. [The page](../../docs/corner-cases.md#requests-for-locks-that-are-late-or-sent-twice) gives the window.
- There is no queue on the media, so no fairness between front-ends. One would make every dead waiter hold up the rest.
