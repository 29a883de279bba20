# DOCK4: a program with a writable mapping read zeros from a growing file

**How it showed.** Eight readers followed a log that another machine appended to. Each had some other file of the mount mapped for writing. About one read in 2,000 to 9,000 had zeros that the file never held.
Found by the tester of [the fix for GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause,** inferred and not traced. Such a program reads through the kernel's pages. When a file has grown, the kernel's size is raised before its pages are dropped, and another reader can copy the padding of the last page in between.

**Still open.** No fix has been tried. That for GUEST6 is kept, since it ended a silent loss of data that needed only one process. Left to try: to hold back the read of a last page while the size is being raised.

**Test.** `test/mount`: `AReaderWithAMappingFindsNoZerosInAGrowingLog` is expected to fail.
