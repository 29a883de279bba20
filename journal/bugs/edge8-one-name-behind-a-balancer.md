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

**Asking whether the holder's connection is alive was rejected.** The plan was to refuse a lock that two live connections claim. It fails both ways.
Linux closes an NLM connection after five idle minutes and keeps its locks, so the holders that matter most would have no protection.
And a proxy can keep its connection to a front-end open after the client has left it and come back on another, so one machine would be refused its own lock.

**The fix: follow each machine's xids.** We had dismissed them, since no rule of RPC keeps a client's xids together. But Linux does. It has one NLM client for each server address, which all mounts of that address
share, and which is also what numbers the owners. That client starts its xids at random, and counts them up across reconnections. We call it a sender.

One record lists the senders that share a host name and addresses, each with an id and its latest xid (`lock/sender.go`). A new connection belongs to the sender whose count it continues, or to a new one.
The id goes into the owner's number. So the machines are separate owners, and get right answers instead of errors: they share locks, wait for each other, and cannot release each other's.
Clients that do not look like Linux keep the old numbers, since they may start their xids again on each connection. It waits for the feature `nlm-senders`.

**A wrong guess.** The first version passed every Go test, and under Linux lost track of a machine at each reconnection. Linux sends its count in the processor's byte order, so on x86 xids go up in steps of 2²⁴. Both orders are now tried.

**Tests.** `TestMachinesOfOneNameExcludeEachOtherBehindAProxyThatHidesThem` and the two after it, and `lock/sender_test.go`. `test/locks/run.sh twins` has two Linux 6.1 machines with one name behind a NAT.
One holds a lock through 320 idle seconds, and then both keep counters and an sqlite database while front-ends are killed.

**Cost.** One more commit for an NLM connection's first call, and then for one call in each minute or each 1,024. The sweep reads all the holdings once a minute. The 81st machine of one name gets ENOLCK.
A machine that gives up over 7,000 calls in a row before any reaches the cluster is taken for a new one. Its old locks then stay until they are broken, or it reboots.

## What no server can tell: xids that meet

A holds a shared lock, and has closed its idle connection. A new connection asks, as the same owner and with the xid that follows A's last, to make the lock exclusive.

- Run 1: it is A, as with sqlite. It must be granted.
- Run 2: it is B, whose count happens to stand there. It must be denied.

The bytes are the same. They are also the same for an xid that is further on, since A may have given up calls that never arrived, or a little behind, since A may send an old call again.
The cluster draws the line at 8,192 either way, in either byte order, which two random counts cross once in 131,072 pairs. A copy of a running machine's memory has the very same count.
For a client that starts its xids afresh on each connection, the bytes are the same whatever the xid.

## What no server can tell: whose reboot it was

Machines A and B have one host name, and reach the cluster from one address. A holds a lock.

- Run 1: A crashes and boots, and reports that. Its lock must go, since nobody will ever release it.
- Run 2: A is idle, and keeps its lock. B boots, and reports that. A's lock must stay.

A report has only the host name and a count of boots, which clones can share. It has no handle. An idle holder sends nothing, and cannot be called through the NAT.
The machine that has booted mounts afresh in both runs. So the cluster gets the same bytes in both, and releases the lock in both.
To release it in neither would end recovery after a crash for every client, since a front-end cannot see that there is a NAT.

`TestARebootReleasesNoLockOfAnotherMachineWithTheSameNameAndAddress` is run 2, and is expected to fail.

**Tried and not kept.** The review of 25d8cf4e proposed ENOLCK for a second live sender of one name and address. [That patch](edge8-one-live-sender.patch) failed three tests of machines that now share locks rightly.
A machine that has mounted again is a second sender too. And the marked test still failed, since B need not be a live sender when it reports its reboot.
