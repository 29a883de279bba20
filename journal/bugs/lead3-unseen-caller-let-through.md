# LEAD3: with `dir-cache`, a caller that the mount could not see changed a renamed directory. It was a gap in the fix of WEEK2

**Found by** a tester of the fixes, by reading.

**How it showed.** A program opened a directory by its old name with `O_PATH`, as `cp` does, and removed a file of the renamed one. The mount was in a PID namespace of its own, or lacked `CAP_SYS_PTRACE`.

**Cause.** [A second try](week2-changes-through-a-stale-path.md) is let through unless its caller has such a descriptor. One whose descriptors could not be read counted as having none.
And all callers outside the namespace have the number 0, so one's first try could pass for another's second. That was not reproduced by itself.

**Fix.** A second try is refused if the caller's descriptors cannot be read.

**Price.** On such a mount with `dir-cache` or `cache`, a job whose directory is renamed elsewhere gets ESTALE in it until the new path is used. The Kubernetes driver's mounts see and may trace their callers.

**Test.** `TestACallerThatTheMountCannotSeeChangesNothingThroughAnOldName`.
