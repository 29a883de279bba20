# LIMIT1, SPEC4: a pod that reached the NFS port had every volume, and a node ran out of ports

**Found by** the review of 613619b0.

**How it showed.** The volumes are exported to the nodes' network, without squashing root, and a pod's connections often bear its node's address. So any pod could mount them all. The test shows it with a second mount from the driver's address.

**Cause.** An export went by address and port alone.

**Fix.** A rule can demand a secret at MOUNT, and the manual's set-up does. Handles are sealed, and a pod sees none through FUSE, so no other call needs it. The record has only a hash, which needs the feature `export-secrets`.
The secret follows the path in the call. Mounts take it from their environment, since a pod can read its mount's source.

**Price.** One more credential.

**Test.** `test/csi`: `OnlyADriverWithTheSecretMountsTheVolumes`. No Kubernetes ran.

**Left.** Handles that were fetched before the secret was set stay good. That keeps the nodes' mounts alive, but also a pod's that had helped itself. The secret is not encrypted on its way.

## SPEC4

With 135 volumes on a node, the mounts took all 359 privileged ports, and some pods hung. The driver told Kubernetes of no limit, and now says 80. The same test checks that.
A limit of 100 was tried first, and 4 pods hung: a mount has since got a fourth connection.
Pods that [need mounts of their own](spec1-pods-share-an-unsuitable-mount.md) are not counted, so about 10 of those on a full node can still use the ports up.

**Marked test of what is left.** `TestANodeHasPortsForAllThePodsOfOneVolume` in `test/csi`. With one volume, pod 121 got no mount. No Kubernetes ran.
