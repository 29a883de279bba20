# LOG26: beside `O_DIRECT`, a truncation took effect and got EIO

**Found by** the review of 613619b0.

**How it showed.** A file was mapped, and open with `O_RDWR` and `O_DIRECT`. Another machine appended. An `ftruncate` got EIO, and had cut 3,000 acked bytes.

**Cause.** The mount refused the reply, which would have shown a page's padding, after the change had been made.

**Fix.** It asks for the size first, refuses then, and sends the change with a guard on the ctime.

**Price.** One more request beside such a descriptor, and EIO after eight lost races with a writer elsewhere.

**Test.** `ATruncationThatIsRefusedBesideODirectChangesNothing`.

**Left.** A descriptor that has lost `O_DIRECT` by `fcntl` can read zeros while its own machine truncates the file. The kernel clears the end of a page that is being copied, as it does on a local file system.
