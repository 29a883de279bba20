# APP14: after a handled signal, SIGTERM no longer ended a wait

**How it showed.** A program that waited on a cut-off mount got Ctrl-C, which it handled, and then SIGTERM. It went on waiting. Found by the second tester of the clients.

**Cause.** Linux turns SIGTERM into SIGKILL only for a thread that has no signal pending. The mount looked only for SIGKILL, and for signals that dump core.

**Fix.** Every pending signal counts whose default is to end the process, unless it is blocked, ignored or caught.

**Test.** `TestAFatalSignalEndsAWaitThatAHandledOneHasInterrupted` in `test/mount`.

**Cost.** None.
