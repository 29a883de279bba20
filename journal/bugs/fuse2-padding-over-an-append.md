# FUSE2: a dirty mapping wrote zeros over what another machine had appended

**How it showed.** A program stored into a mapped header of 6 bytes. Another machine appended a record, which turned to zeros within 3 s. Found by the tester of the fix.

**Cause.** The kernel pads a file's last page with zeros, and writes a dirty page back up to its size. USER5's fix raised that size unasked. A lock did so too, and a `stat` always had.

**Fix.** The mount remembers which part of a page was padding. Of that part it writes back only the bytes that a mapping has changed (`internal/mount/padding.go`). Writing the page back before raising the size would leave a race with the mapping.

**Test.** `test/mount`: `ADirtyHeaderZeroesNothingThatWasAppendedElsewhere`, and `StoresIntoWhatWasPaddingAreKept` for the other side. They were run on Linux 7.3 only.

**Cost.** Up to a page of memory for each padded page of an open file. A write-back of former padding may take several WRITEs. Not measured.
