# BRIM1: a mount's blocks landed beyond one that was refused

Found on real processes, by a reader that followed growing files from a second mount while the cluster ran out of room. b52cb85 has the same code.

**How it showed.** A program streamed a file with `write-behind`. One block was refused for space, and cleaning then made room for the next.
The writer got ENOSPC, but the file grew beyond a hole, so the reader got bytes that nobody wrote. A failed checkpoint could even have its full size. Nothing that was acked was lost.

**Cause.** A block waits for [the one that it continues](mount15-tail-reads-zeros.md) to leave the file's list. A refused block leaves that too.

**Fix.** The blocks that continue a refused one get its error, and are not sent. A `write` that was waiting for memory at that moment stops too.
Their descriptors would have had the error anyway. Mapped pages and appends are left alone, since they make no hole.

**Test.** `internal/mount/writebehind`: `NoBlockLandsBeyondOneThatWasRefused`.

**Price.** Less of a file is stored after its first error. A program that writes out of order can still be left with holes where its bytes were refused.
