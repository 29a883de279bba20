# HANG1: a transaction took its own intents for a rival's changes, and started again for ever

**Found by** `scripts/audit.sh 91 leases`, twice. An NFS client had no answer to its rename of a directory for three minutes, on any front-end, while all other calls were served.
No answer was wrong in 132,930 operations. The bug is old: both tests below fail on 25d8cf4e.

**Cause.** When an edit refuses a commit over several leaves, the transaction withdraws its intents, and confirms its reads before it believes the refusal.
An absent record may have come and gone, so `confirmReads` accepts absences in at most one leaf that has changed since the transaction got it.
But every leaf that had taken an intent had changed, twice, by the transaction's own swaps. With absent records in two such leaves, each attempt failed as the last had.

The audit's rename met all the conditions:

1. Its new name was absent.
2. Its old name had changed more than eight times lately, so the rename looked for its own id in a record beside the directory. That was absent too.
3. The parent had grown, and those two keys fell in different leaves. That depends on the id and the name, which every try of one call shares.
4. Mounts had leased a directory in a further leaf, so that edit was refused with `dirIsLeased`. The refusal never came out of `txn`, so nobody revoked the lease.

Any other refusal by an edit would do for the fourth. The state of the audit's leaves was not looked at: these conditions are from the code, and from a test that has the same signs.

**How it was found.** The dumps of goroutines were taken too late. But the front-ends had held the rename for about 20, 80 and 106 s, and had counted 2,988, 3,763 and 4,726 retries.
Their commits over several leaves rose likewise, and their waits and claims did not. So it was a loop of failed commits, at the pace of the back-off, with no rival.

**Wrong guesses.** [KERNEL1](kernel1-leases-outlast-an-impatient-rename.md), which is a bug of its own. The intents of the front-ends that had just been killed. Pipelined updates, and `Tx.knowsAborted`, which 25d8cf4e lacks.

**Fix.** `Tx.withdraw` lets go of the copies of the leaves that took intents. The check then starts from the hints that the withdrawal has left, which costs no message.
Those records were checked when their intents were placed, and nobody could change them while those stood. The other leaves are judged as before.

| Not taken | Why |
|---|---|
| Believe a prerequisite without confirming | A final refusal would still loop |
| Read every leaf afresh before confirming | It costs a trip for each, and forgets what the untouched leaves show |

**An older hole beside it.** Intents are placed side by side, so an edit may refuse before another leaf's intent stands. A record that is absent at the check may have been there at the refusal.
Nothing looked at the refusing record again, so the answer could be true at no instant. `Tx.watchRefusals` now confirms, with the reads, that the edit still refuses.
To require the same value would be stricter, but could starve on a busy record. So, as with any watch, a record that stops refusing and begins again between the looks is not noticed.
`AnEditsRefusalAndTheAbsencesHoldAtOneInstant` depends on the order of goroutines: of 200 cases, 78 failed before either change, 69 with `withdraw` alone, and none with both.

**A review of that watch** found three holes, each with a test in `internal/txn/refusal_test.go` that failed every time:

| Hole | Fix |
|---|---|
| Another refusal counted as the same one, so the first could still be true at no instant | The two errors must have the same words |
| So did `Retry`, which is no refusal | The same |
| The edit of a record that had been read was shown another value than the one read | Such a record gets no watch. Its value is confirmed anyway |

**The first form of that fix hung an unlink,** for 36,000 attempts, in [a trial of an upgrade](../runs/upgrade-from-25d8cf4e.md). The tests of `txn` had passed.
A directory's edit counts its calls, and gives way at the third. The watch made that call, and so got another error than `dirIsLeased`, in every attempt.
Now the edit is asked again only if the record has changed.

**That narrowed the hang, and left its cause.** Beside a loop that rewrote a leased directory's inode every 0.3 ms, in virtual time, an unlink waited until the loop ended, after 2 s. Before the errors were compared it took 33 ms.
No known workload rewrites a leased inode in every round trip: path leases and terms are renewed about once a second, or less often.
A leased directory's edit now never gives way, since the lease refuses it anyway. Eight kinds of change then took 31 to 42 ms, at each of eight rates of rewriting.
By reading, no other edit refuses by the count of its calls, and no refusal's words vary with the record's value. The test is `ALeasedDirectoryIsChangedWhileItsInodeKeepsBeingRewritten`.

What is left: a refusal of an absent record is one more absence. With a second in another leaf, the transaction ends only once one of the two leaves rests for a round trip.
Beside eight writers on those leaves that took one or two attempts.

**Tests.** `AnEditsRefusalEndsATransactionThatFoundRecordsAbsentInTwoLeaves` in `internal/txn`, and `ALeasedDirectoryIsRenamedFromANameThatHasOftenChanged` in `internal/fs`.
With the fix, the audit's `as built` case passed at that seed in its one run, with 143,749 operations checked. Its case with long leases was not run.
With both changes, the simulation passed 10,000 seeds from 93,000,000.
