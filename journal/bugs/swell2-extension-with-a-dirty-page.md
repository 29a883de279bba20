# SWELL2: an `ftruncate` that extended a file with a dirty page waited, and showed zeros meanwhile

Found by the tester of [the second fix for DOCK4](dock4-zeros-from-a-growing-file.md), which caused it.

**Cause.** If another machine had appended, the mount tried to drop the last page. The kernel writes none back during a truncation. So after a second the mount gave up, and raised the size over that page's padding.

**Fix.** That part of DOCK4's fix is left out if the file may be mapped for writing, and never raises the size without the drop.

**Test.** `test/mount`, with `-timed`: `TimedAFileWithADirtyPageIsExtendedAtOnce`.

**Cost.** For such a file, that case of DOCK4 is open again.
