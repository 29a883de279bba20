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

**Fix.** MOUNT appends 8 random bytes to its handle, and each handle passes them on to those that it leads to. They go into the owner's number (`mountTag` in `internal/nfs/handle.go`, under the feature `mount-tags`).
A machine that connects again keeps its handles, and so its locks. A mount from before the upgrade has no tag until it is made again.
Native mounts get none: they choose the front-end for a file's appends by its handle, and must all choose the same.

**Tests.** `TestMachinesOfOneNameExcludeEachOtherBehindAProxyThatHidesThem` and `TestAMountHasOneHandleForAFile`.

**Cost.** No round trip, and 8 bytes in each handle. A machine that mounts an export twice looks like two machines that mount it once.
So it now caches a file once for each mount, as with `nosharecache`, and those see each other as two machines do. A bind mount still shares the cache.

## What no server can tell: whose reboot it was

Machines A and B have one host name, and reach the cluster from one address. A holds a lock.

- Run 1: A crashes and boots, and reports that. Its lock must go, since nobody will ever release it.
- Run 2: A is idle, and keeps its lock. B boots, and reports that. A's lock must stay.

A report has only the host name and a count of boots, which clones can share. It has no handle. An idle holder sends nothing, and cannot be called through the NAT.
The machine that has booted mounts afresh in both runs. So the cluster gets the same bytes in both, and releases the lock in both.
To release it in neither would end recovery after a crash for every client, since a front-end cannot see that there is a NAT.

`TestARebootReleasesNoLockOfAnotherMachineWithTheSameNameAndAddress` is run 2, and is expected to fail.
