# TARDY2: a client's firewall made every silence look like a cut

**How it showed.** A lone client rejected incoming connections, with the `reject` of nftables. It put a key through two front-ends in turn, three times a second, and 16 of 51 PUTs got `503 SlowDown`.
A limit of one SYN a second did the same. With no firewall, or one that drops, none did. Found by the tester of the fix of [KNOWN2](known2-cut-off-from-clients.md), which caused it, on real processes.

**Cause.** Linux sends six ICMP errors to a host at once, and then one a second. So the client answered a probe, became the witness, and lost the next ones. That put all the port's connections in doubt, again and again.

**Fix.** A client becomes the witness only if it answers ten probes that are sent at once. Both firewalls then gave 200 for every PUT.

**Test.** `internal/arrival`: `AClientThatRationsItsAnswersAgesNoRequest`.

**Cost.** The search for a witness sends up to ten SYNs a second from each port, where it sent one.

**What is left.** A firewall that allows a burst of ten or more, but fewer than the 20 probes of a second. With a burst of 20, and 10 a second, 10 of 55 PUTs were refused.
`AClientThatRationsItsAnswersAfterManyAgesNoRequest` shows that, and is marked as expected to fail. To distrust a witness after a cut would end it, but would miss a real cut that came soon after another, which loses data.

**A second attempt failed.** The volley was doubled, up to 40, whenever a cut came within 10 s of the last. In simulation, a burst of 30 with 10 answers a second still gave false cuts for ever.
The one answer that ends a false cut keeps its client as the witness, so that client never meets the larger volley. It could be made to, but a real cut that swallowed the volley would then leave the port with no witness.
