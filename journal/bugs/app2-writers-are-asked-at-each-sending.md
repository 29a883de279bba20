# APP2: a program that was exiting when its job was killed overwrote the job's rerun

**How it showed.** During a cut, a program wrote and began to exit. Its job was killed, and run again elsewhere. When the network returned, the old bytes went over the new.
Found by the second tester of the clients, with [APP3](app3-mapped-pages-of-a-killed-program.md), [APP16](app16-kill-drops-anothers-pages.md), [APP18](app18-killed-with-many-files.md) and [APP19](app19-exit-status-without-the-bytes.md).

**Cause.** A block counted as wanted until some `close` reported a death. The kernel makes that report late, for the wrong process, or not at all.

**Fix.** The burden of proof is turned round. Each copy of a block bears the last time at which all its writers were seen to be there, and they are asked as it goes into the socket (`internal/mount/writebehind/departure.go`).
A process is there until a fatal signal is pending, or it has ended, or it is exiting and has lost the parent that would read its status (`internal/mount/writers.go`).
A block that has lost a writer, and is refused, is dropped only if the file's ctime has moved since its date. Otherwise it is sent as new.

To date every block by when it was written would need no look at processes. But the cluster refuses an old block whole, for one newer byte, a `chmod` or a pause, and forgets its stamps after two minutes.
Living programs that share a file would then lose bytes to each other.

A process that is exiting, and whose parent lives, counts as a program that waits in `close`: it has not ended, and its bytes are stored. Linux drops a signal that is sent to it, so nothing shows such a kill.

**Tests.** `test/mount`: `AProgramThatWasExitingWhenItsJobWasKilledOverwritesNothingNewer`. `internal/mount/writebehind`: `ARefusedOrphanIsDroppedOnlyIfItsFileHasChanged`.

**Cost.** A read of `/proc` every 20 ms for each process and file that is being written, and one for each `open` with `O_RDWR`. That was not measured. No format or protocol changes.
