# TREE1: a restore silently left out all that lay below 4 KiB of path

Found by the tester of the fix.

**How it showed.** 18 of 22 files came back, and the command reported success.

**Cause.** [SEC2's fix](sec2-deep-paths-exhaust-memory.md) shortened paths from one level too deep. The first directory there sorted after its own contents, which were then passed over.

**Fix.** Every name in a directory of over 4 KiB has the short form. It cost nothing.

**Test.** `TestATreeWhosePathsGrowVeryLongComesBackWhole`, in `test/projects`.
