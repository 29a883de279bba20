# EDGE8: behind a balancer, machines with one host name held the same exclusive lock

**How it showed.** The review of 7fcd523 put two Linux clients that were both called `ubuntu` behind the shipped HAProxy. Both were granted one exclusive lock.
Also, a waiter was given its lock without being told, and kept the others out until it asked again, 28 s later.

**Cause.** An NLM owner is an address, a host name and a number that starts at 0, and the address was the balancer's. And the callback to that address, on port 111, came back to a front-end, which passed for the client.

**Fix.** A front-end accepts version 2 of the PROXY protocol's header on its RPC ports, and the shipped HAProxy sends it. The addresses in it go into the owner's number, as [the called address](mount3-nlm-owners-by-address.md) does without a balancer.
They are used for nothing else, so the header needs no trust and no flag: a client that forges one only renumbers its own owners.
A portmapper that has NFS and NLM on one port is taken for a front-end's, and its "client" is not given the lock.

**Tests.** In `internal/nfs`: `TestMachinesOfOneNameExcludeEachOtherBehindABalancer` and `TestAFrontendBehindTheClientsAddressIsNotCalledBack`. `test/lan` has the first case through a real HAProxy.

**Cost.** A callback asks the client's portmapper twice. Earlier builds drop a connection that has the header, so the balancer must be changed after the front-ends. The numbers wait for the feature `nlm-owners-by-address`.

**No fix left to try.** Behind a NAT, or a proxy that sends no header, the two machines still count as one. An NLM call names its owner only by host name and number. So the second machine's calls are those that the first would send
after connecting again, which it does whenever its front-end is lost, and those must be granted. Only the random start of their xids differs, and no rule of RPC keeps a client's xids together.
Refusing all locks without a header would not help: a front-end cannot see that there is a NAT. `TestMachinesOfOneNameExcludeEachOtherBehindAProxyThatHidesThem` is marked as expected to fail.
