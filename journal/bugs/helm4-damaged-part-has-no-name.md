# HELM4: fsck could not name a damaged part of an unfinished upload

**How it showed.** A tester of the operator's tools destroyed stripes while a multipart upload was open. `shoal fsck` gave only `<inode 0x...>`, which no command takes, so status said `DATA_DAMAGED` until the upload expired.

**Cause.** The census went from a part to its upload, and from there on only if that had been completed.

**Fix.** Such a part goes by its bucket and key, followed by `(unfinished upload ID)`. The runbook says to abort that upload.

**Test.** `internal/fsck`: `ADamagedPartIsNamedByItsUpload`.

**Cost.** One read for each upload that is named.

## The completion

**How it showed.** Completing such an upload succeeded. It replaced a sound object with one that could not be read, and its client would take it that the source was no longer needed. That was shown in virtual time.

**Cause.** A completion only lists its parts.

**Fix** (`refuseDamagedParts`, in `fs/object_lostparts.go`). While some front-end reports a damaged segment, a completion looks up its parts' extents, and reads those that lie in such segments.
If one cannot be read, it gets `500 InternalError`. The upload stays open, and the old object stays.

**Test.** `internal/fs`: `AnUploadIsNotCompletedWithAPartThatIsKnownToBeLost`.

**Cost.** None while no damage is reported, since the reports are in memory. Otherwise a completion takes up to 5 s longer, in which a newer change of its key can have it refused. No format changes.

**A search that ran out of time** let the completion pass, and so did one that met any other error. Now either is refused, the first with `503 SlowDown`.
Each part that passes is marked in its inode with a digest of the reported damage, so a repetition through any front-end goes on with the rest. New reports void the marks. Parts are searched 16 at a time.
To keep the progress in memory would have been simpler, but a balancer seldom sends a repetition to the same front-end.
`ASearchForDamageThatRunsOutOfTimeIsContinuedElsewhere` tests it. It costs one swap for each part, and only while damage is reported. Earlier builds ignore the mark.

## Why rot that nobody has seen cannot be refused

Take any server, and a run in which a completion is acked with all its parts sound. Let T be the moment at which the server last read some stripe of them, or wrote it if it never read it.
In a second run, three drives spoil that stripe silently just after T. No message differs before the ack, so the server acks that run too.
It must ack the first, and the second would need a refusal.

To read every byte at the completion would only move T, at the price of reading terabytes. The same goes for the moments in which a finding travels from one front-end to the others: the outcome is that of rot just after the ack.
Three drives of one stripe are beyond promise 1. Reading those bytes gives an error, and never wrong ones.

`AnUploadIsNotCompletedWithAPartThatHasRottedUnseen` shows the second run, and is marked as expected to fail.
