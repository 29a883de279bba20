# USER4: on one mount, a rename over a file killed a reader that had just opened it

**How it showed.** One process replaced a file again and again, and another polled it. `open` succeeded and `read` gave ESTALE, after about one rename in four. Found by the tester of the clients.

**Cause.** The rename kept the old file under a hidden name, because it was open. The reader closed it and opened it again, by a lookup from before the rename. The close removed the hidden name, and the open then succeeded on an inode that had gone.

**Fix.** Removing the hidden name marks the file as gone. The open then fails with ESTALE, and the kernel looks the name up again. It does that only once, so an `open` that met two replacements in a row still failed.
Now the file that such a thread finds next counts as open from its lookup on, and a rename on this mount keeps it (`internal/mount/reopen.go`).

A file that *another* machine replaces is gone at once, whether it is open or being opened. That is a limit in docs/mount.md, and is not changed.

**Tests.** `test/mount`: `ReadersOutliveRenamesOverTheirFile` and `AnOpenOutlivesManyRenamesInARow`.

**Cost.** If the second attempt is refused for its rights, a hidden name can stay for 10 s.
