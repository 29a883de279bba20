# EDGE5: through a floating address, a client with a firewall kept its locks after a reboot

**How it showed.** The review of 7fcd523 ran the real `sm-notify` behind a stateful firewall. It asked a floating address for a port, never got the answer, and so never reported the reboot.

**Cause.** The portmapper's UDP socket is bound to no address, so the kernel sent the reply from the front-end's fixed one.

**Fix.** The reply goes from the address that was called, by `IP_PKTINFO` or `IPV6_PKTINFO`.

**Tests.** `internal/nfs`: `TestThePortmapperAnswersFromTheAddressThatWasCalled`. `test/lan` has the case above.

**Cost.** A call that is broadcast may get no answer.
