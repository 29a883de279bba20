# SCULL1: after a cut that began in a handshake with the shipped balancer, an old request overwrote newer data

Found while fixing [OAR1](oar1-balancer-holds-a-pipelined-request.md), whose fix makes handshakes more frequent.

**How it showed.** A client's packets were lost for 4 s, from the last of its handshake on. It took itself for connected, sent PUTs and WRITEs, and gave them up. When the network returned, all 8 overwrote newer data.

**Cause.** The probes and time-outs that bound [EDGE1](edge1-balancer-keeps-lost-clients.md) to 2 s start only when HAProxy accepts a connection. Its kernel waits a minute for the end of a handshake.

**Fix.** The packet that ends the handshake echoes the timestamp of the first SYN-ACK, so the kernel takes the whole cut for the first round trip. On both ports, HAProxy drops a new connection whose round trip is 2 s or more.

**Tests.** `test/lan`: `ACutInAHandshakeWithABalancerUndoesNoAckedChange`, which needs `-long`. `cmd/shoal`: `TheShippedBalancerDropsAClientThatWasCutOffInItsHandshake` checks only the settings.

**Cost.** A client whose handshake took 2 s after its SYN had arrived must connect again.

**What is left** is part of EDGE1. Without TCP timestamps, the kernel measures no round trip for a handshake that it had to repeat. `ACutInAHandshakeWithABalancerUndoesNoAckedChangeWithoutTimestamps` shows that, and is marked as expected to fail.
To drop every connection that has none was not tried: it would shut out all clients on a system that reports none.
