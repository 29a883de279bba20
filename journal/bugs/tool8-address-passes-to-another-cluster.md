# TOOL8: a mount gave ESTALE when a front-end's address passed to another cluster

**How it showed.** A front-end was restarted for another cluster while the mounts were idle. Then 30 to 60 of 80 reads of saved files failed, although two front-ends of their own served. Found by the review of 7fcd523.

**Cause.** A link was probed only when it was made. Its connections were made again with no probe.

**Fix.** Each new connection first asks for the list of front-ends, which only one that serves this mount will give. A refusal ends the link, and the call goes elsewhere.

**Test.** `internal/mount/pool`: `NoCallGoesToAnAddressThatHasPassedToAnotherCluster`. The case above was run again.

**Cost.** One round trip for each new connection.
