# LEEWARD1: under the shipped unit, a very lossy link let an old PUT undo a newer one

**How it showed.** The tester of the core ran front-ends without `CAP_NET_ADMIN`, as the shipped unit did, behind a link that lost half of its packets at random.
Clients gave PUTs up after 2 or 5.5 s, left their connections open, and put newer data elsewhere. 16 of 95 such PUTs undid it. With that capability, none of 105 did. Nor did any whose connection had been closed.

**Cause,** by reading and from that control. Every try of the request is lost, while the answers to the keep-alives happen to pass. Only [SURF1's socket filter](surf1-large-packets-are-lost.md) sees that, and recent kernels ask for the capability.

**Fix.** The unit grants it.

**Test.** `cmd/shoal`: `TheFrontendsUnitLetsItFilterItsSockets`, which only reads the unit. It has not been run under systemd. `test/lan`'s `LargePacketsThatAreLostOverwriteNothing` shows what the capability does.

**Cost.** Whoever takes a front-end's process over can also change its machine's network.

**What is left** is SURF1. Kubernetes gives no capability to a container that is not root's, unless its binary has that as a file capability, so the shipped file still runs without.
