# KEEPER3: `fsck` named a sound file as damaged

**Found by** a tester of 613619b0.

**How it showed.** A damaged file was restored in place, while a snapshot or a clone still had its old bytes. `fsck` went on naming the live path, which the runbook says to replace, and named no snapshot.

**Cause.** A damaged piece was named by its inode alone.

**Fix.** `fsck` asks which of the file's records point at the piece. It names the live path only if a live one does, and lists each snapshot that sees one. A clone is judged by its layout record in the same way.

**Price.** One more lookup for each damaged piece.

**Test.** `TestAFileThatHasBeenWrittenAgainIsNotNamedAsDamaged` in `internal/fsck`.

**The rest.** A clone or a multipart object that was overwritten without being emptied still held the damaged bytes, and was still named.
`Users.HasOverwritten` now maps such a file as a read would, and `fsck` names it only if that map has a damaged piece, or cannot be made. Otherwise the problem has no path, and its detail says which file holds the bytes.
That costs a scan of each such file's extents, which stay in memory until the report is made. The test is `TestFsckNamesOnlyTheFilesThatStillShowTheirDamagedBase` in `test/projects`.
A snapshot of such a file is still listed, even if it was made after the overwrite.
