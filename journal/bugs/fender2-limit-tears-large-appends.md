# FENDER2: under a limit of bandwidth, large appends from several native mounts tear each other. It is open

**Found by** the tester of the fixes of the mount. Three mounts appended records of 3 MB under `--bandwidth 1MiB`. Three of six were torn, and got EIO. 613619b0 tears all six, with no error.

**Cause,** by reading. The next part waits for the limit, behind the other mounts' first parts. Meanwhile [the turn that is kept for it](socket3-large-appends-tear-each-other.md) ends, after 2 s.

**No fix was tried.** A longer time would be another guess. The turn would have to last while its next part waits for the limit.

**Test.** `TestALimitOfBandwidthTearsNoAppend`, which is marked.
