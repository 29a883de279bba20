# DRIVE3: a replacement that was too small left status saying "wait a moment" for ever

**How it showed.** The tester of the fix replaced a drive by a blank one with no room for data. Status said `DRIVE_RESTARTED` and `REDUNDANCY_UNKNOWN` for as long as it was watched.

**Cause.** The map rightly kept the drive lost. Status took any drive that answered for one that the map was about to take back.

**Fix.** Both now ask `Map.IsTooSmall`. Status reports `DRIVE_LOST`, with the reason.

**Test.** "a replacement is too small" in `TestVerdicts`, in `internal/admin`.

**Cost.** None.
