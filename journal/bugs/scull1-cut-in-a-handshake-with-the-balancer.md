# SCULL1: after a cut that began in a handshake with the shipped balancer, an old request overwrote newer data

Found while fixing [OAR1](oar1-balancer-holds-a-pipelined-request.md), whose fix makes handshakes more frequent.

**How it showed.** A client's packets were lost for 4 s, from the last of its handshake on. It took itself for connected, sent PUTs and WRITEs, and gave them up. When the network returned, all 8 overwrote newer data.

**Cause.** The probes and time-outs that bound [EDGE1](edge1-balancer-keeps-lost-clients.md) to 2 s start only when HAProxy accepts a connection. Its kernel waits a minute for the end of a handshake.

**Fix.** The packet that ends the handshake echoes the timestamp of the first SYN-ACK, so the kernel takes the whole cut for the first round trip. On both ports, HAProxy drops a new connection whose round trip is 2 s or more.
Without TCP timestamps, Linux measures nothing for a handshake that it had to repeat, and reports a round trip of 0 with a default variance. HAProxy drops those connections too. A system that reports neither loses none.

**Tests.** `test/lan`: `ACutInAHandshakeWithABalancerUndoesNoAckedChange` and `ACutInAHandshakeWithABalancerUndoesNoAckedChangeWithoutTimestamps`, which need `-long`. `cmd/shoal`: `TheShippedBalancerDropsAClientThatWasCutOffInItsHandshake` checks only the settings.

**Cost.** A client whose handshake took 2 s after its SYN had arrived must connect again. Without timestamps, so must one whose handshake lost a packet after its SYN.
That dropped about 3% of its connections when 3% of packets were lost. Such a client cannot connect at all without TLS while the balancer answers with SYN cookies, as in a flood of SYNs. Linux clients send timestamps by default.
