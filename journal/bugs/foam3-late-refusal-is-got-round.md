# FOAM3: a late refusal let callers below a private directory

**How it showed.** `alice` had the mode 0750, and its owner had used `alice/run` on a mount that acted as before Linux 7.3. A caller opened `alice/run` with `O_PATH`, and let one `fstat` be refused.
It could then list that directory, read a file of mode 0644 and write one of 0666. A file of 0600, and `alice` itself, stayed closed. Found by a tester of the mount's fixes.

That worked for a squashed root, and also for two who cannot become the owner: another user with `CAP_DAC_READ_SEARCH`, and a root without `CAP_SETUID`.
It did not for a plain user, or the root of a user namespace in which the owner has no id. It worked for a member of the directory's group who had that as a 17th, as it would on a local disk.

**Cause.** The fix for [GULL2](gull2-refused-lookup-drops-entry.md) confirms a lookup that the cluster has refused, and refuses only the next request.

**Fix.** A caller who overrides modes is refused late only if it has `CAP_SETUID` (`mayBeRefusedLate` in `internal/mount/refused.go`).

**Test.** `TestACallerWhoCannotBecomeTheOwnerIsRefusedAtOnce` in `test/mount`.

**Cost.** On an older kernel the others drop the directory's entry again, as in GULL2. Each refused lookup reads the caller's status in `/proc`.

A root with `CAP_SETUID` still got in.

**Second fix.** [Every caller is refused at once](gull2-refused-lookup-drops-entry.md#the-refusal-is-given-at-once), with an error at which the kernel keeps the entry. `TestASquashedRootReadsNothingBelowAPrivateDirectory` passes.
