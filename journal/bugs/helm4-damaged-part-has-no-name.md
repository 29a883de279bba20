# HELM4: fsck could not name a damaged part of an unfinished upload

**How it showed.** A tester of the operator's tools destroyed stripes while a multipart upload was open. `shoal fsck` gave only `<inode 0x...>`, which no command takes, so status said `DATA_DAMAGED` until the upload expired.

**Cause.** The census went from a part to its upload, and from there on only if that had been completed.

**Fix.** Such a part goes by its bucket and key, followed by `(unfinished upload ID)`. The runbook says to abort that upload.

**Test.** `internal/fsck`: `ADamagedPartIsNamedByItsUpload`.

**Cost.** One read for each upload that is named.

## The completion

**How it showed.** Completing such an upload succeeded. It replaced a sound object with one that could not be read, and its client would take it that the source was no longer needed. That was shown in virtual time.

**Cause.** A completion only lists its parts.

**Fix** (`refuseDamagedParts`, in `fs/upload.go`). While some front-end reports a damaged segment, a completion looks up its parts' extents, and reads those that lie in such segments.
If one cannot be read, it gets `500 InternalError`. The upload stays open, and the old object stays.

**Test.** `internal/fs`: `AnUploadIsNotCompletedWithAPartThatIsKnownToBeLost`.

**Cost.** None while no damage is reported, since the reports are in memory. Otherwise a completion takes up to 5 s longer, in which a newer change of its key can have it refused. No format changes.

**Still open.** Damage that upkeep has yet to find and report is missed, and so is what the search does not reach in 5 s. Reading such an object gives an error, and never wrong bytes.
To be sure, a completion would have to read all its bytes, which for terabytes takes longer than a request may live. That was not tried.
`AnUploadIsNotCompletedWithAPartThatHasRottedUnseen` is expected to fail.
