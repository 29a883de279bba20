# FREEZE1: the tests of the mount could hang as a whole, and Go's time-out with them

**Found by** the review of 613619b0, in one run of CI.

**How it showed.** The process of `test/mount` made no progress for 13 minutes. One thread was in a page fault on a native mount, and the sockets of the tests' proxies had unread bytes.

**Cause.** The proxies run in the process of the tests. Go cannot stop a goroutine that is in a page fault. So a collection stopped the proxies, and waited for a goroutine whose page had to come through one.
This is reasoned from the hung process. The hang was not repeated.

**Fix.** Every test that touches a mapping has a child process do so: see `test/mount/mapping_test.go`. A system call in place of the fault would have ended this hang, but not its sibling:
a `munmap` waits for its pages with the process's memory map locked, and the proxies need that to get memory.

**Left.** A benchmark still maps a file itself, and has no proxy. One test maps a file that it never touches.
