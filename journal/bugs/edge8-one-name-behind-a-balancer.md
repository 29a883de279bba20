# EDGE8: behind a balancer, machines with one host name held the same exclusive lock

**How it showed.** The review of 7fcd523 put two Linux clients that were both called `ubuntu` behind the shipped HAProxy. Both were granted one exclusive lock.
Also, a waiter was given its lock without being told, and kept the others out until it asked again, 28 s later.

**Cause.** An NLM owner is an address, a host name and a number that starts at 0, and the address was the balancer's. And the callback to that address, on port 111, came back to a front-end, which passed for the client.

**Fix.** A front-end accepts version 2 of the PROXY protocol's header on its RPC ports, and the shipped HAProxy sends it. The addresses in it go into the owner's number, as [the called address](mount3-nlm-owners-by-address.md) does without a balancer.
They are used for nothing else, so the header needs no trust and no flag: a client that forges one only renumbers its own owners.
A portmapper that has NFS and NLM on one port is taken for a front-end's, and its "client" is not given the lock.

**Tests.** In `internal/nfs`: `TestMachinesOfOneNameExcludeEachOtherBehindABalancer` and `TestAFrontendBehindTheClientsAddressIsNotCalledBack`. `test/lan` has the first case through a real HAProxy.

**Cost.** A callback asks the client's portmapper twice. Earlier builds drop a connection that has the header, so the balancer must be changed after the front-ends. The numbers wait for the feature `nlm-owners-by-address`.

## Behind a NAT, or a proxy that sends no header

**A wrong proof.** We had held that no server can tell two such machines apart, since an NLM call names its owner only by host name and number. But each call also bears a file handle, and the server chooses those.

**A fix that was taken out.** MOUNT appended 8 random bytes to its handle, each handle passed them on, and they went into the owner's number. [The patch](edge8-tagged-handles.patch) puts that back.
But Linux takes two handles for two files. So two mounts of one export on one machine, as two pods have, stopped sharing a cache.
Under Linux 6.1, two such mounts appended 100 lines each to one file, in turn. With tags 100 lines were left, and without them all 200. That set-up is commoner than this bug's.
`TestTwoMountsOfOneMachineHaveOneHandleForAFile` now forbids it.

**No choice of handles suits both.** In one run a machine mounts twice. In the other, two machines with one name and address mount once each. The MOUNT and LOOKUP calls are the same.
The first run needs equal handles, and a handle cannot be changed once it is in use. So by the first lock it is too late.

**Nor do the locks' own calls always tell.** A takes a shared lock, and its connection is lost. A new connection asks, as the same owner, to make it exclusive.
If that is A, as with sqlite, it must be granted: locks outlive front-ends. If it is B, it must be denied. Clones can have the same cookies and the same count of boots.
Only their xids are likely to differ, and no rule of RPC keeps a client's xids together.

**It is still open,** because a part could be fixed. While both machines' connections are alive, the cluster could refuse the second one's lock.
A lock would have to record its connection, and one front-end would have to ask another whether that connection's client still answers. That was not built.
`TestMachinesOfOneNameExcludeEachOtherBehindAProxyThatHidesThem` is expected to fail.

## What no server can tell: whose reboot it was

Machines A and B have one host name, and reach the cluster from one address. A holds a lock.

- Run 1: A crashes and boots, and reports that. Its lock must go, since nobody will ever release it.
- Run 2: A is idle, and keeps its lock. B boots, and reports that. A's lock must stay.

A report has only the host name and a count of boots, which clones can share. It has no handle. An idle holder sends nothing, and cannot be called through the NAT.
The machine that has booted mounts afresh in both runs. So the cluster gets the same bytes in both, and releases the lock in both.
To release it in neither would end recovery after a crash for every client, since a front-end cannot see that there is a NAT.

`TestARebootReleasesNoLockOfAnotherMachineWithTheSameNameAndAddress` is run 2, and is expected to fail.
