# LOG27: a drive served another program's bytes until a thread woke

**Found by** the review of 613619b0, by reading. It is fixed in part.

**How it showed.** A program wrote to a running drive's file, and a read was sent once that write had returned. On busy cores, 177 reads of 200 got the foreign bytes.

**Cause.** Only a goroutine of its own read inotify's events, and another then stopped the drive.

**Fix.** A connection reads the events too, whenever it has received requests, and the drive refuses from the alarm on. No read of 200 then got those bytes.

**Test.** `internal/enclosure`: `AReadThatFollowsAnotherProgramsWriteIsRefused`.

**Cost.** One more system call, under a lock of the whole process, for each read from a server's socket.

## What is left

The kernel tells of a write only when it has ended, and of stores into a mapping only at the close. `AnotherProgramsBytesAreNeverServed` shows the second.

A lease (`F_SETLEASE`) would hold other programs' opens back, and was tried on a plain file. Linux grants no read lease on a file that is open for writing, and no write lease while it has a second descriptor.
A drive needs two, one with `O_DIRECT` and one without, and opening the second breaks a lease that was taken on the first.
