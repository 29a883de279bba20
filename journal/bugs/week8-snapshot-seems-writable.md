# WEEK8 and PUB5: a snapshot claimed to be writable

**Found by** two testers of 613619b0.

**How it showed.** On the native mount of a snapshot, `test -w` said yes, and the write then got `EROFS`.

**Cause.** The kernel answers `access` from the modes, unless the mount is read-only.

**Fix.** A mount whose root is in a snapshot is made read-only.

The Kubernetes driver then refused a repeated publication of a snapshot whose claim was not read-only, since the mount that it found was. The tester of the connectors saw that by reading. It now accepts that mount.

**Test.** `TestTheMountOfASnapshotDoesNotClaimToBeWritable` in `test/mount`.

**What is left.** Below `.snapshot` of a live mount, the kernel still goes by the modes, and does not ask.
`TestASnapshotBelowALiveMountDoesNotClaimToBeWritable` is expected to fail.
No fix was built. To hide the write bits would not stop root, and `cp -a` would then restore wrong modes. Without `default_permissions` the kernel would ask, but the mount's checks of paths rest on that option.
