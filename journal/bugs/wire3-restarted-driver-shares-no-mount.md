# WIRE3: after a restart of the CSI driver, each new pod got a mount of its own

**Found by** a tester of the fixes to the protocols.

**How it showed.** The driver's container was restarted, and 12 more pods of one volume then had 12 more processes. It came with [the fix of SPEC2](spec1-pods-share-an-unsuitable-mount.md).

**Cause.** The note of a staged mount's options named it by its id, which differs in each mount namespace.

**Fix.** It names the device.

**Test.** `test/csi`: `APodGetsItsOwnOptionsWhateverTheFirstOfItsNodeHad`.

**Left.** A volume that 613619b0's driver has staged has no note. Each new pod of it gets its own mount until the node is drained.
