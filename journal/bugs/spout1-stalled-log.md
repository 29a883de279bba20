# SPOUT1: a node hung while nobody read its log

**How it showed.** It was found by reading. A front-end whose standard error was a full pipe never served.

**Cause.** Each line was written by the goroutine that logged it, under the handler's lock, and often under others.

**Fix.** Lines go through a queue of 4,096 (`cmd/shoal/logqueue.go`), in every node and in the native mount. What does not fit is dropped, and counted in a later line.
A plain queue would lose the last lines before an exit or a crash, which matter most. So a line is waited for, until one takes 20 ms.

**Test.** `cmd/shoal`: `AFrontendServesWhileNobodyReadsItsLog`.

**Cost.** A copy and two wake-ups for each line. The change log is another file, and is as it was.
