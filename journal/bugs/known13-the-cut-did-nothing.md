# KNOWN13, MOUNT12: the fault tests cut no front-end off

**How it showed.** A front-end that was "cut off from every enclosure" acked a PUT in 12 ms. So since fb94aee, `TestFrontendCutOff` and the
storms had passed without that fault. The review of 7fcd523 found it twice.

**Cause.** The rig asks the kernel whose a connection is. `netlink.SocketGet` asks for a list, and fails unless that has one entry. Newer
kernels also list sockets that are only bound, and fb94aee began to reserve the cluster's ports with such sockets. The rig swallowed the error.

**Fix.** The rig asks for the one socket that has those two ends. `Network.Cut` now fails its test if it holds no connection.
In a storm either end may be dead already, so there the cut fails only if no connection has ever been recognised on its route.

**Test.** `TestACutKeepsAFrontendFromAcking` in `test/faults/cutoff`.

**Cost.** None to the system.
