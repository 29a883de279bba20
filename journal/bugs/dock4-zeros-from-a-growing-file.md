# DOCK4: a program with a writable mapping read zeros from a growing file

**How it showed.** Eight readers followed a log that another machine appended to. Each had some other file of the mount mapped for writing. About one read in 2,000 to 9,000 had zeros that the file never held.
Found by the tester of [the fix for GUEST6](guest6-read-into-a-mapping.md), which caused it.

**Cause.** Such a program reads through the kernel's pages, as `sendfile` does. When a file had grown, the kernel's size was raised before its pages were dropped, and a reader could copy the padding of the last page in between.
The reply to a `chmod` or `utimes` raised the size in the same way.

**Fix.** The last page is dropped before the raise too (`dropPadding`). It may be read in again at once, but then has every byte that the mount knew of before the drop, and the size is raised no further than that.
Readers that spun on the end of a log with `sendfile` found zeros in 69,833 of 5.6 million calls before, and in none of 7.6 million after.

**Second cause.** The test of that fix found zeros once in CI, on a busy machine. The kernel takes its size from the reply to every change of attributes, and if that is larger, newer kernels then clear the bytes between the old size and the new.
They do so in the page itself, which a reader may have by then. A reader that kept the last page cached found zeros in 4 of 177 rounds with `fchmod`, in 64 of 115 with an `ftruncate` that extended the file, and in none with `fstat`.

**Second fix.** The mount shows the growth before it answers, so that the reply leaves the size as it is. Nor does the reply to a `chmod` offer less than a raise that has overtaken it in the mount.
That reader then found none in 306 rounds with `fchmod` and 154 with `ftruncate`.

**Tests.** `test/mount`, with `-timed`: `TimedAReaderWithAMappingFindsNoZerosAtTheEndOfAGrowingLog` and `TimedAChangeOfAttributesShowsNoZerosInAGrowingLog`. Each failed without its fix.

**Cost.** More notices to the kernel when a file that has pages is found to have grown. They were not measured.

**Proof for the rest.** The only notice that puts bytes into a page raises the size first. So the mount must choose a moment to raise it, and these runs look the same to it:

- Linux takes a page first and looks at the size afterwards. In one run a reader has been preempted between the two, and will copy the padding once the size is raised. In the other there is no reader, and the size must be raised. A read of a cached page sends nothing.
  This was found by reading. The runs above had `preempt=none`.
- A `chmod` has had its reply. In one run it has taken that in. In the other it is waiting for a core, and will lower the size again, and clear the end of a page that may be being read. Nothing in FUSE tells which.
  A call of the mount's own could wait for the inode's lock, but the request that it is serving may hold that. The mount now [waits for the threads that it can see](limit28-zeros-before-linux-6-6.md). `AReaderFindsNoZerosAfterAnUnseenChmodThatWasHeldUp` is expected to fail.
- An `ftruncate` extends a file that may be mapped. In one run the last page is clean, and should be dropped first. In the other it is dirty, and the drop [would wait for that very call](swell2-extension-with-a-dirty-page.md).
- Before Linux 6.6, [a write](moor5-writes-before-linux-6-6.md) or [an append](moor7-appends-before-linux-6-6.md) has gone through a page that should be dropped. In one run the page is free. In the other the writer holds its lock until it is answered.

The review of 613619b0 called the cases that [a refusal would end](../runs/review-of-the-limits.md) [LIMIT28](limit28-zeros-before-linux-6-6.md).

Reads of files that are open for writing too [stay out of the pages](../design/choice-of-path.md) from Linux 6.6.

## A descriptor that has lost `O_DIRECT`

**Cause.** [GUEST2's second fix](guest2-asynchronous-read-at-the-end.md) leaves `O_RDWR` with `O_DIRECT` to the kernel's usual path. If `fcntl` removes the flag, that path goes through the pages.
Its reads then meet the races above, and the kernel divides its appends. b52cb85 had neither fault.

**No choice of path has neither bug.** The path is fixed at the `open`. With `FOPEN_DIRECT_IO`, an asynchronous read at the old end sends no request. Without it, a read of a cached page sends none. FUSE cannot refuse the `fcntl`.

**Fix.** Each READ and WRITE has the descriptor's present flags. Once `O_DIRECT` has gone, the mount refuses it a page with padding, and any append (`internal/mount/direct.go`).
To refuse all its calls would be plainer, but `dd seek=N oflag=direct` opens with `O_RDWR`, and removes the flag for its last block.

**Test.** `test/mount`: `ADescriptorThatHasLostODirectNeitherReadsPaddingNorAppends`.

**What that left.** If a mapping or another descriptor had read the last page in, this one could read it with no request that shows its flags. b52cb85 was right in that case.

| Way to end it | Verdict |
|---|---|
| A kernel inode of its own for the descriptor | An `open` can be sent back to its lookup only by ESTALE, which fails through `/proc/self/fd`, and costs other descriptors their name. The descriptor could still be mapped |
| Refuse the `open` if the file has pages | A mapping can come after the `open` |
| No page with padding for as long as the descriptor is open | Sound, but a program that also maps the file gets SIGBUS at its end, with no other machine in sight. `fsx -Z` is one |
| Look up the reader's flags in `/proc` | More tracing, and no answer for `io_uring` or an untraced caller |
| No page with padding while a read may be reaching beyond the end | Chosen |

**Second fix.** We had believed that a read of a cached page sends nothing. But one that asks for bytes beyond the kernel's size first sends a GETATTR that names its file.
Any other read ends within a size that was raised after the padding had been dropped. So that GETATTR drops the last page, which is then refused to all other threads until the reader sends another request about the file, or closes it.
An `lseek` to the end looks the same. With `cache` there is no GETATTR, so the page is refused from the `open` on.

The other two races are refused as well, while such a descriptor is open. A page that a held-up `chmod` could still clear is not served, and an `ftruncate` whose reply would raise the size over padding gets EIO, although it has taken effect.
A read that overlaps a truncation to a smaller size can still find zeros, as a buffered read can on a local file system.

**Cost.** The last page of a file that is both mapped and open with `O_DIRECT` is dropped more often. Each drop is one more occasion for [GUEST6](guest6-read-into-a-mapping.md).

**Tests.** `ADescriptorThatHasLostODirectMeetsNoPaddingThatAnotherHasCached`, `...MeetsNoPageThatAChmodMayYetClear`, and `AFileThatIsOpenWithODirectCanBeMappedToItsEnd`.
