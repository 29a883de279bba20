# HELM4: fsck could not name a damaged part of an unfinished upload

**How it showed.** A tester of the operator's tools destroyed stripes while a multipart upload was open. `shoal fsck` gave only `<inode 0x...>`, which no command takes, so status said `DATA_DAMAGED` until the upload expired.

**Cause.** The census went from a part to its upload, and from there on only if that had been completed.

**Fix.** Such a part goes by its bucket and key, followed by `(unfinished upload ID)`. The runbook says to abort that upload.

**Test.** `internal/fsck`: `ADamagedPartIsNamedByItsUpload`.

**Cost.** One read for each upload that is named. Completing an upload still does not read its parts, so it does not notice such damage.
