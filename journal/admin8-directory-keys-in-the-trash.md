# ADMIN8: keys that end in `/` did not come back from the trash

Found by the tester of the operator's tools.

**How it showed.** The directory was restored, but was no key any more, and had lost its metadata.

**Cause.** `unmark` dropped both before the directory went to the trash.

**Fix.** In a project with a trash the directory keeps its label, out of sight, and a flag. A restore of the directory makes it a key again. If the directory never went, since it held other keys, the key does not come back.

**Tests.** `TestKeysThatEndInASlashComeBackFromTheTrash`, in `test/projects`.

**Cost.** A flag, which needs no feature.
