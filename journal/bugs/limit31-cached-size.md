# LIMIT31: an append's position, and an asynchronous read's end of file, can be a second old. It is open

**Found by** the review of 613619b0, among the limits that [USER3](user3-position-after-an-append.md) and [GUEST2](guest2-asynchronous-read-at-the-end.md) had left.

**Cause.** The kernel takes both from the size that it has cached, and does not ask the mount first.

**Two attempts that failed.** They were built and run together.

| Attempt | It ended | But |
|---|---|---|
| Ask for the size before each append, and refuse if that is not the kernel's | The wrong positions in two marked tests, which got EIO | An append that followed another machine's got EIO, so a log could not be shared. `TestLargeAppendsFromTwoMachinesStayWhole` failed. Two appends can also both pass the check |
| Send every read-only descriptor through the kernel's pages, where a read at the end asks for the size | GUEST2's marked test passed | Plain reads on Linux 7.3 found [the zeros of LIMIT28](limit28-zeros-before-linux-6-6.md) within 3 s |

**Not built.** A lease on the size, which every extension elsewhere would have to recall. It needs a change of protocol, and by reasoning two appends that overlap would still get one position.

**Test.** `TestAnAppendTellsWhereItWentAfterATruncationElsewhere` is expected to fail. It is marked as USER3, beside the older tests of that and of GUEST2.
