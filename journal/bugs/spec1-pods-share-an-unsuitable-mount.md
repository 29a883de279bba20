# SPEC1 to SPEC3: a pod got another pod's rights, options or directory

**Found by** the review of 613619b0.

**How it showed.** Kubernetes stages a volume once on a node, for its first pod. Every later pod got a binding of that mount.

- SPEC1: a pod of a `ReadOnlyMany` volume deleted a writer's file. From 1.2 on, runc clears a binding's read-only flag.
- SPEC2: a pod with no options got the first one's `write-behind` or `cache`.
- SPEC3: a new pod of the static volume `/data/current` wrote into what had since become `/data/previous`.

**Cause.** The driver compared only a mount's path and its read-only flag.

**Fix.** A pod shares the staged mount only if that has just its options, with `ro` among them. Otherwise it gets a mount of its own. A refusal would have been safe too, but would keep a rolling update waiting for ever.
The options are kept in an extended attribute of the directory above the staged mount. One that an earlier driver made has none, and is not shared with new pods.
A pod of a static volume first gets its own mount, which is swapped for a binding if both have the same top. A staged mount whose static top has gone is replaced.

**Price.** One short-lived mount for each pod of a static volume, and a lasting one, with its memory and ports, for each pod that differs.

**Tests.** `test/csi`: `APodGetsItsOwnOptionsWhateverTheFirstOfItsNodeHad`, `ANewPodOfAStaticVolumeGetsWhatItsPathLeadsToNow`. No Kubernetes ran.

**Left.** By reading, runc clears `noexec` in the same way, and no driver can prevent that.
