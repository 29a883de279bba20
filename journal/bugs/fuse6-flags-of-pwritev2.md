# FUSE6: `pwritev2` with `RWF_NOAPPEND` appended, and with `RWF_APPEND` overwrote

**How it showed.** On a descriptor with `O_APPEND`, a write at offset 0 with `RWF_NOAPPEND` went to the end. That came with MOUNT1's fix. `RWF_APPEND` overwrote another machine's bytes, as it always had. Found by the tester of the fix.

**Cause.** FUSE passes the flags of the open file, and not those of the call.

**Fix.** For every write, the mount reads the caller's flags in `/proc/TID/syscall`. A write with `RWF_APPEND` is then [an append like any other](mount1-stale-append.md).
For `io_submit` it reads the batch from the caller's memory (`internal/mount/aio.go`). A WRITE that lies within one of the batch's writes to an offset of that file is taken for that, and any other for an append, if the batch has one.

**Second fix.** `/proc/TID/syscall` does not show the flags of `io_uring`, or anything of a process that the mount may not trace. Nor does anything say which request of a batch a WRITE belongs to. Such an append still overwrote.
Now a write whose flags are unknown, and whose offset is the kernel's size, may replace only zeros, in a file that still reaches that far. Otherwise it gets EIO. An unstable write meets those terms by itself, so streams are as fast as before.
A write with `O_APPEND` whose offset is below any size that the kernel can have had goes to that offset. Other writes below that size are no longer traced. [The design](../design/choice-of-path.md) says why the rest are.

**Proof for the rest.** The kernel builds a WRITE's flags from the open file's (`fuse_write_flags`), and has turned `RWF_APPEND` into an offset by then. So these pairs send the same requests:

- Another machine has extended an empty file, and left a hole at its start. In one run a program appends, and its bytes belong at the end. In the other the first rank of a shared checkpoint writes at 0, and they belong in the hole. To refuse both would refuse that rank.
- The mount raises the kernel's size, and then gets a WRITE at the old one. In one run it is an append that took its offset just before. In the other a program has seen the new bytes, and overwrites them.
- A descriptor has `O_APPEND`. In one run the program appends. In the other it gives `RWF_NOAPPEND`, and an offset that the kernel's size may have had since the last write.

A fourth pair is [two programs that save one file](trial1-two-savers-of-one-file.md). A write with `O_DIRECT` [may not belong to its thread's call](swell1-worker-of-io-uring.md), and is never trusted to be plain.

**Tests.** `test/mount`: `AWriteWithRWFNoAppendGoesToItsOffset`, `AWriteWithRWFAppendOverwritesNothing`, `EachAsynchronousWriteGoesWhereItsFlagsSay`, `AnUntracedWriteWithRWFAppendGoesToTheEndOrFails` and `AnUntracedWriteWithRWFNoAppendGoesToItsOffset`.
`AnUntracedWriteWithRWFAppendGoesBeyondANewHole` and `AnUntracedWriteWithRWFNoAppendGoesToTheOldEnd` are expected to fail.

**Cost.** Every `write` takes about 25 µs more. In two runs each on four cores, one of 100 bytes took 113 and 109 µs against 89 and 88, and one of 4 KiB 134 and 114 against 101 and 87.
Each write through AIO also reads its whole batch, in two system calls. That was not measured.

Where the flags are unknown, a plain write over what another machine has just added now gets EIO too, unless the bytes are the same. A durable write at the end reads the metadata once more there.

## Built and taken out: have the call made again

The proof above shows that the mount cannot place such a write. It took for granted that the only other answer is a failure.

| Option | Verdict |
|---|---|
| Refuse to mount without the right to trace, as the review of 25d8cf4e proposed | It shuts out unprivileged containers, and leaves `io_uring` |
| EIO unless the file ends at the write's offset | Exact, but it fails the first rank of every shared checkpoint |
| Answer that 0 bytes were written | stdio would try again, but Go fails, and a bare `os.pwrite` loses the bytes in silence |
| Raise the kernel's size, and answer EINTR | Built, as [this patch](fuse6-have-the-call-made-again.patch). The second call shows which it is: an append comes at the new end |

The patch's `unseen.go` asks for the size before each write that may be an append. If the file ends there, both readings agree, and the write needs no flush: a hole that is made later comes after it.
The mount remembers the sizes that the kernel has had since the last write, which settles the second pair too. A truncation holds the inode's lock, and so clears them.
Otherwise a program that sizes its own file and then writes at 0 would be interrupted. A write with `O_DIRECT` that lies in the range of its thread's `pwrite` or batch is that call's own, and is spared.

Of two programs that save one file ([TRIAL1](trial1-two-savers-of-one-file.md)), the later now succeeds, unless the other's bytes land between its check and its write.

**Cost,** on a mount that may not trace, in µs for each write of a growing file. The two builds took turns on three cores of a machine whose load was about 70, so only the first row stands out from the noise.

| | Before | After |
|---|---|---|
| 4 KiB, `write-behind` | 104, 155, 104 | 447, 583, 497 |
| 1 MiB, `write-behind` | 2,600, 3,305, 3,786 | 6,897, 5,336, 4,397 |
| 4 KiB, durable | 2,122, 2,485, 2,907 | 2,908, 2,546, 4,237 |
| 1 MiB, durable | 8,674, 9,987, 9,804 | 13,169, 9,838, 10,815 |

A program that does not repeat a call after EINTR, such as one with C's stdio, now fails where it wrote into another machine's hole. `trust-offsets` gives the old behaviour. Traced writes without `O_DIRECT` pay nothing.

**Its tests.** `AnUntracedWriteAtAnOldEndGoesWhereItsFlagsSay` and `AnUntracedSaveReplacesOneThatCameAfterItsOpen` failed without it.
Two tests whose names end in `NeverInterrupted` hold the other side. On Debian's 6.1, an append went into the hole with the old build and to the end with the new, through the pages and round them.

It left the third pair: to answer EINTR to a descriptor with `O_APPEND` would fail `echo >>` on every log that machines share.

### Why it was taken out

A tester ran ordinary programs on real mounts of 25d8cf4e and of the patch, against one cluster. In the first three rows the mount may not trace, and another mount has extended the file since the open.
The builds took turns on three busy cores.

| | 25d8cf4e | With the patch |
|---|---|---|
| The first rank writes with stdio | Saved | `fclose` fails with EINTR |
| The same with one `pwrite` | Saved | EINTR |
| `/bin/echo` to an open descriptor | Saved | "write error" |
| `dd bs=4k` with `write-behind`, untraced, in MB/s | 54, 47, 44 | 8.4, 2.9, 3.6 |
| The same with `oflag=direct`, traced | 47, 41, 33 | 8.3, 4.3, 5.6 |

So every container's stream paid a round trip for each write, and the ranks of a shared checkpoint failed, to protect a flag that few programs give.
A program that ignores the result of `fclose` would have lost its bytes. The request cannot be left out, since write-behind has answered a write before it learns of the hole.

`TheFirstRankOfASharedFileNeedsOneCallOnAnUntracingMount` and `AStreamThroughAnUntracingMountMakesNoCallForEachWrite` now hold any later attempt to that. The bug is open.
What is left to try is to see the flags: in the rings of `io_uring`, or by a kernel that passes them on.
