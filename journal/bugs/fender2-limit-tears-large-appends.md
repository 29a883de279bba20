# FENDER2: under a limit of bandwidth, large appends from several native mounts tore each other

**Found by** the tester of the fixes of the mount. Three mounts appended records of 3 MB under `--bandwidth 1MiB`. Three of six were torn, and got EIO. 613619b0 tears all six, with no error.

**Cause,** by reading. The next part waits for the limit, behind the other mounts' first parts. Meanwhile [the turn that is kept for it](socket3-large-appends-tear-each-other.md) ends, after 2 s.

**Fix.** A longer time would be another guess. The turn now lasts for as long as the project's limit is holding requests back on that front-end, and at most until the next part would be too old.

**Price.** In such a project, a mount that dies between two parts holds up the file's appends for up to two minutes, in place of 2 s.
In two runs under `--bandwidth 2MiB`, beside a busy writer, the next append after such a kill took 2 and 9 s, and succeeded.

**Tests.** `TestAnAppendsTurnIsKeptWhileALimitMayHoldItsNextPart` in `internal/fs`. `TestALimitOfBandwidthTearsNoAppend` in `test/mount` takes 18 s, nearly all of it waiting.
