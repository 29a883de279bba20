# Requests that were held up

*2027-01-05. In force.* Every record carries a *stamp*, the time at which the last request that wrote it was received.
The commit refuses a request that has met a stamp later than its own. At first it allowed those before its *deadline*, 350 ms later, but that [lost data](../bugs/known1-grace-of-a-held-request.md).
The 50 ms for which a stamp stood, which is described below, went at the same time.

Such a request is said to be *overtaken*. A request that is answered without changing anything still writes its stamp, which is called
leaving a *trace*. The rule lives in `txn/request.go`, which every change passes through, and which has a worked example.

Commits: 6c8090a has the stamps. The design that they replaced is last seen in 0f42d24.

## The problem

A front-end that is paused can wake with requests that their clients gave up on long ago. It reads afresh and swaps
successfully, so no page version stops it. At 0f42d24 the defence was a call of `mayReplace` at eight places in `fs`, with
four adjustments of the date that it was given. Each place that was forgotten was a bug. A front-end frozen for one second made
176 of 640 acked PUTs vanish, a stale REMOVE destroyed a file that had been rewritten since, and a woken WRITE undid a `cp -p`.
The tests had missed them all, because their clients always sent the *same* request again before doing anything else.

## The options

These were weighed by working through the races. Only the last was built.

| Design | For | Against |
|---|---|---|
| **Drop whatever was held.** A front-end that finds it was paused drops every earlier request, and each CAS carries a deadline that the drive checks | No dates in records. Nothing stale ever lands | An overloaded front-end holds requests just as a paused one does, so either dates are needed as well, or honest requests are refused exactly when the cluster is busiest. On NFS a refusal makes the client wait for 5 s. A deadline at the drive does not close the gap either: a swap that reached one copy in time is completed by anybody, at any later time |
| **Date each record by its commit,** and refuse an old request that meets a later date | One place | Under overload every commit is late, so requests that arrived together refuse each other. A commit that is itself slow carries too early a date, and must be dated again after it lands. Between the landing and the new date a stale request can still slip in |
| **Stamp each record with the time that its request was received** (timestamp ordering) | One place. Requests that queue together do not overtake each other, however long the queue | A request that is answered without writing must leave a stamp too, so a refusal costs a CAS |

The third makes the first unnecessary, so there is one mechanism and not two.

## What it took to keep honest requests from being refused

One stamp for each record would refuse far too much: every create depends on its directory, and every WRITE on its inode.

- **Two stamps.** A record has a stamp called `merged`, for changes that may be applied in any order (a file grows, a directory's mtime moves, a part is added).
  Every other change sets `replaced`. A later `merged` stamp refuses only a replacement, while a later `replaced` stamp refuses both kinds.
  A change counts as a replacement unless it says otherwise, so a programmer who forgets to say is safe.
- **Parts with their own stamps.** Each extent has its own stamp, with the signature that is described next, so that neighbouring writes in a chunk do not conflict.
  The mark that makes a directory an S3 key has its own too.
- **The order of a connection.** On a connection that is never idle, [the earliest arrival](dating-requests.md) that a request may have had can be as old as that of the bytes 64 MiB before it.
  A WRITE would then be overtaken by the SETATTR that was sent just before it. A late request therefore adds a *signature* to its stamp: its
  connection, and its position in it. A prompt request does not, and its stamp takes 8 bytes. S3 needs this too: after a slow upload, a client's next
  UploadPart was refused for the CreateMultipartUpload that it had sent just before.
- **A stamp stands for 50 ms of requests.** So when 2,000 ranks of a job are all told that their directory exists, only about 20 a second have to write a trace.
- **Pruning tolerates other deletes.** An S3 delete prunes (removes) a directory that it has left empty. But the last of many deletes has usually been
  overtaken by the others, and would leave the directory behind. So pruning ignores the tombstones of other S3 deletes, which would have pruned too,
  and carries their stamps into its own.
- **Dead ends.** The DELETE of a key whose directory is missing has no entry to stamp. When it stamped the missing directory's name, one rank's DELETE
  refused the slow PUTs of all the others. So it stamps a *dead end*: a record with no value, named by a hash of the rest of the key.
  Only a request that is old looks for dead ends.

## Changes that write no record in common

A stamp stops only a request that reads its record.
The generated test in `test/stale` found three pairs of requests in which the old one read no record that the newer one had stamped.

- **A bucket's removal, and a newer upload or part.** The removal marks the bucket and then reads the uploads; an upload commits and then
  reads the mark. One of them must see the other, so nothing is fenced, and no upload writes the bucket's inode.
- **A busy directory's mtime,** which follows the clock, so that writers do not write the directory's inode.
  A SETATTR first sets a flag that makes them write it, and then sets the time.
- **A copy whose source is missing** never reaches its destination, so it leaves its trace there on purpose.

`go test ./test/stale` failed 371 of 3,724 pairs at 0f42d24, and 30 before these changes and the leases below.

## Acks that write nothing

In three cases a request is acked as if it had come just before another one, which then replaced its result.

- A PUT gives way to a rival PUT, but only after it has asked `MayPrecede`. That is false if the rival's client may have given up before this PUT was sent.
- A touch (a SETATTR that sets a file's times to the present) gives way to another touch, since the result is the same whichever came first.
- A WRITE has two steps: it changes the file's chunks, and then the inode. It gives way to a truncate that fell between the two.

That WRITE used to ask `MayPrecede` too, and start again if the answer was no. But readers could have seen its bytes already, and
would then see them go and come back. The simulation found one such case, and reasoning found two more. Now the WRITE stamps the inode
while its bytes are being stored, before any chunk changes, so no such truncate can land. That removed the retry and the inode's list
of recent truncates. It costs up to one more CAS for each 50 ms of writing to a file whose chunks have left its inode's leaf.
A truncate that is newer can still fall between the steps, and overtake the second. The WRITE is then acked, since its client would answer
a refusal by writing the bytes again. It still moves the times, because its bytes may have appeared after the truncate.

## A held rename of a directory

A change by S3 key, such as a PUT of `a/b/c`, depends on the name of every directory above it, and stamps none of them. So a rename that had been given up could
land after a newer PUT below it, and carry the acked key away. At first we documented that, and loosened the test. The audit ruled
that the test had been right. There were four ways to mend it.

| Option | Why not |
|---|---|
| Every change by key stamps all its ancestors | One stamp stands for 50 ms, so a bucket's inode would be written 20 times a second by whichever of 80 sessions came first |
| The rename fences and reads its whole subtree | It has no bound |
| No rename of a directory commits once it is old | A request on a connection that is never idle is always old. `mv` would hang for as long as a large `cp` ran beside it |
| **A lease on each directory stands for the stamps of all changes by key** | Chosen: see `internal/fs/object_pathlease.go` |

This lease is a time in the directory's inode. It counts as the stamp of every change by key below the directory that is received before that time.
It is renewed once in three or four seconds, and only by S3. An old rename is refused only if the lease runs past the rename's deadline.
A job that fills a directory over NFS and renames it takes no lease, and is never refused for one. The test is as strict as it first was, and passes.

A review then found two holes that take three requests, which no test of pairs can show. In both, a rename took away the stamp that
was to stop a held PUT, and the PUT made its directory afresh.

- A change needs no lease on its key's own directory if it stamps that inode. But an answer that changed nothing, such as the DELETE of
  an absent key, did neither. Its trace now goes on the inode too.
- A rename that was not overtaken left only its own stamp on the old name. It now leaves the latest stamp that the directory's lease, or its inode, stands for.

## Wrong guesses

- I expected a DELETE of an absent key to need a rule of its own. It is one case of a general rule, that an answer leaves a trace, and
  that rule also made it unnecessary to date a slow commit again after it had landed.
- While a WRITE could start again, it first reused its stamp. For bytes that are kept in the tree, that gave the chunk the very value that
  a slow front-end was still about to clear, and the write was lost. Values must not repeat.
- A stamp protects only the record that it is on, and a third request can move or drop that record. A slow rename put a newer file
  under a name with an old stamp, and a held PUT replaced it. So a request now writes the latest stamp that it has met.
- The names along a path are only [watched](transactions.md), and a trace goes on records that were read.
  So a request that was refused because of its path left no trace. It now stamps the name at which the path ends.
- The traces of renames that were refused for lack of space spent the metadata reserve. Such refusals now leave none.
- At first, the pruning that follows a delete ran as a new request. Its fresh stamp then refused PUTs that had queued together with the delete.
- Signatures on extents made a chunk's record fill sooner. A full record was given one stamp for all its extents, which refused slow writes next to each other.
  A full record now drops its signatures first.

## What is left

A refusal for permission leaves no trace. A held copy of that request is overtaken by a newer chmod, and it replaces nothing newer in any case.
[A refusal for space is final](../bugs/known9-refused-call-takes-effect.md). Once metadata is 85% full any other refusal stamps only records that
exist, and at 90% none, since even those traces lengthen records.

Nothing records when a busy directory last changed. So a slow SETATTR of its mtime, just after a storm, fences and reads the entries to
find out. Beyond 65,536 of them it is refused instead.

A delete that waits for room is refused as too old after 115 s, a little before the tombstones that it may be waiting for are dropped.
Stamps are dropped with those tombstones, so it could no longer tell whether it had been overtaken. Its client sends it again.

A file keeps the request ids of its last eight touches in its inode, to recognise one that is sent again.
At first it forgot the oldest, so a touch that was resent after eight others was carried
out again, and replaced an acked mtime. Now each id gets a record too, which [outlives the file](../bugs/reach1-repeated-change-to-a-removed-file.md). A touch that gives
way to another still writes nothing, so a crowd makes few records: `go test ./test/crowd -v -run Touch` took 2.29 s before, and 2.26 s after.
