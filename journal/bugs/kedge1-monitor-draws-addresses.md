# KEDGE1: a monitor drew floating addresses to a front-end that was cut off

**How it showed.** The tester of [RIM2's second fix](rim2-addresses-moved-to-the-cut-off.md) put a front-end that had had no client on one switch with a monitor, which probed the pool. That switch lost its uplink, and the addresses left, as they should.
At the monitor's next ARP request the front-end took its share back. A client on the other side got no answer from an address that it had been using, for as long as the probes went on.

**Cause.** That fix took any ARP request for a floating address for the call of a first client, if the front-end had had none. Any front-end that has just been restarted has had none.

**Fix.** It was undone. Nothing tells a monitor, or a switch that refreshes its cache, from a client's router until the address has moved.

**Test.** `test/lan`: `AMonitorDrawsNoAddressToAFrontendThatIsCutOff`.

**Cost.** RIM2 is open as widely as before. It keeps out only clients that have yet to come, while this stopped those that were being served.
