# USER4: on one mount, a rename over a file killed a reader that had just opened it

**How it showed.** One process replaced a file again and again, and another polled it. `open` succeeded and `read` gave ESTALE, after about one rename in four. Found by the tester of the clients.

**Cause.** The rename kept the old file under a hidden name, because it was open. The reader closed it and opened it again, by a lookup from before the rename. The close removed the hidden name, and the open then succeeded on an inode that had gone.

**Fix.** Removing the hidden name marks the file as gone. The open then fails with ESTALE, and the kernel looks the name up again. It does that only once, so an `open` that meets two replacements in a row can still fail.

**Test.** `test/mount`: `ReadersOutliveRenamesOverTheirFile`.

**Cost.** None.
