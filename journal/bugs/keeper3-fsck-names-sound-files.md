# KEEPER3: `fsck` named a sound file as damaged

**Found by** a tester of 613619b0.

**How it showed.** A damaged file was restored in place, while a snapshot or a clone still had its old bytes. `fsck` went on naming the live path, which the runbook says to replace, and named no snapshot.

**Cause.** A damaged piece was named by its inode alone.

**Fix.** `fsck` asks which of the file's records point at the piece. It names the live path only if a live one does, and lists each snapshot that sees one. A clone is judged by its layout record in the same way.

**Price.** One more lookup for each damaged piece.

**Test.** `TestAFileThatHasBeenWrittenAgainIsNotNamedAsDamaged` in `internal/fsck`.

**What is left.** A clone or a multipart object that is overwritten without being emptied still holds the damaged bytes, and is still named. Replace it, or truncate it first.
