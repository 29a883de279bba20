# GAFF1: before Linux 6.16, an `open` for reading and writing could hang on the way to the mount's own directory

[BOOM1](boom1-unmount-loses-mapped-pages.md)'s fix caused it, and the tester of that fix found it, on Linux 6.1.

**How it showed.** An `open` with `O_RDWR` hung, and SIGKILL did not end it, in two layouts.

- The mount's directory lay in another network file system, which was cut off. The `open` waited until that was back.
- The mount was made at `/top/stage`, and bound over `/top`. A create then hung for ever, and so did the mount's process when it was killed.

**Cause.** To make its copy of itself, the mount walked the path of its directory while it served the `open`, with no limit. In the second layout that looked up `stage` in the mount's own root, which the kernel had locked for the create.

**Fix.** The walk goes one name at a time, and stops at the first directory that is in the mount, so it never calls the mount itself. It runs in the background, and opens wait for it for at most a second.
A descriptor of the parent directory was not tried: it would keep that file system busy, and the last lookup could still hang.

**Tests.** `test/mount`: `AMountThatIsBoundOverItsParentOpensFilesOnOldLinux` and `AMountInOneThatIsCutOffOpensFilesOnOldLinux`.

**Cost.** In the first layout, opens with `O_RDWR` wait during one second of the outage. There is no copy until the outer file system is back, so an unmount before then can meet BOOM1. No format or protocol changes.
