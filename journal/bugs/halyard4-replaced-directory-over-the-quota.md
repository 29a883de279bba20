# HALYARD4: over its quota, a rename over a directory of unlinked, open files gets ENOTEMPTY

It was [a lead](leads.md), which the tester of the clients confirmed in 3 of 3 runs.

**How it shows.** On a native mount, `old/f` is open and unlinked, so `old` lists as empty. If the project is over its quota, `rename("new", "old")` gets ENOTEMPTY. `rmdir("old")` works.

**Cause,** by reading. [GUEST10](guest10-three-differences.md)'s fix moves such files to a new hidden directory, and the quota refuses that MKDIR.

**What was weighed.** The two plain fixes each break something else. Hiding `old` itself leaves its name absent for a moment. Moving the files into the parent opens them to users whom the mode of `old` had kept away.

**Fix.** [The cluster now keeps open files](../design/lingering-files.md), so the directory really is empty, and the `rename` is one call.

**Test.** `test/mount`: `ADirectoryWhoseOnlyFileIsUnlinkedCanBeReplacedOverTheQuota`.
