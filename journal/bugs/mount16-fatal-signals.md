# MOUNT16: some fatal signals did not end the wait for a front-end

**How it showed.** With no front-end in reach, SIGQUIT did not end an `fstat`, nor SIGKILL an unlock with over 128 scattered dirty pages. Found by the review of 7fcd523.

**Cause.** The mount looked only for a pending SIGKILL, and Linux does not turn signals that dump core into one. The unlock waited for the kernel to write pages back, without looking at its caller. So did the program's exit.

**Fix.** A signal that dumps core counts, unless it is blocked, ignored or caught. Waiting for pages to be dropped ends with the caller. While no front-end can be reached, a page that has no room in write-behind is refused once the thread that opened its file is dying of a signal.

**Test.** `test/mount`: `AFatalSignalEndsTheWaitForAFrontend`.

**Cost.** Those pages, which were never acked, are lost.
