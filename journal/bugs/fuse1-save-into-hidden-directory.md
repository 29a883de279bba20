# FUSE1: after `rm -r out; mkdir out`, another machine's files went into the old directory

**How it showed.** One machine had `out/log` open, and removed and made `out` again. Another had `out` cached, and saved `out/result`. Its `close` succeeded, but the file was in `.shoal-unlinked-…`. Found by the tester of the fix.

**Cause.** [The fix of MOUNT4](mount4-hidden-files-leave-a-private-directory.md) renames such a directory, so its handle stayed good.

**Fix.** In a directory whose own name is hidden, a front-end answers ESTALE to a create, a link or a rename that would make an ordinary name, and to the lookup of one that is absent.
The client then looks its path up again. The rule is the front-end's, so it holds for every NFS client. The rename that hides a directory fences its entries before the ack.
So a create that was under way is either refused, or seen by the mount's last listing, which then puts the directory back.

**Tests.** `test/mount`: `AFileMadeAfterItsDirectoryWasRecreatedIsInTheNewOne`. `internal/fs`: `AHiddenDirectoryTakesOnlyHiddenNames`, `HidingABusyDirectoryAgainstAPausedCreate`.

**Cost.** Hiding a directory takes a fence, which was not measured. No format changes. A front-end of an earlier build does not refuse, so upgrade the front-ends before the mounts.
