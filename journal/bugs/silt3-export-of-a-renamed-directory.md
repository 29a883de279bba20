# SILT3: `export add` withdrew the export of a renamed directory without a word

Suspected by a tester of the operator's tools, and shown on real processes.

**How it showed.** `/a` was exported, renamed and made again. `shoal export add /a` succeeded, and the old directory's export was gone, with which its mounts go stale.

**Cause.** An export is stored under the path at which it was added, and a path has one.

**Fix.** Without `--replace` the command refuses, and says where the old directory is now. One that has been deleted, or is in the trash, is no obstacle.

**Test.** `internal/nfs`: `ANewDirectoryDoesNotTakeTheExportOfARenamedOneUnasked`.

**Cost.** A script that swaps an exported directory for another needs `--replace`.
