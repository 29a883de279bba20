# Upgrading one node at a time

2027-01-05. Status: in use.

Nodes talk to each other if their ranges of protocol versions overlap, and a new version may only add verbs. New formats on the
drives are named features in the map, which an operator enables once every session knows them.

**The problem.** The handshake wanted exactly the same version at both ends, so any change to the protocol meant stopping the whole
cluster. Nothing said which build a node ran. On a cluster with an older tree, `shoal up` waited 45 s for a front-end that kept trying to join.

## The protocol

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Agree on a version for each connection | There are two connections, and the server between them does not parse large transfers. It also merges the small messages of all front-ends into one connection to the enclosure, which would need one for each version. And the server would have to reach the enclosure before it could answer a hello |
| A version in each frame | It works, but every reader then keeps a decoder for each version, the server's too |
| Frames never change, and versions add verbs | Chosen. The only new code on the path of a request is one comparison |

The price is that a frame can never gain a field: that takes a new verb. The first is `Describe`, which carries releases, and the paths and
errors of drives. Its answer is JSON, so that it need not be followed by another.

## The formats

One number for the whole format would make every release a one-way step on its first write. With features, the new build goes on writing what the
old one reads until it is told otherwise, as ZFS and CockroachDB do. The map is the natural place: sessions join by changing it, so "every session
knows the feature" and "the feature is enabled" are decided in one order, and no lock is needed.

Two traps were found by reading, before any test:

- The map is JSON, and a session that finishes another's proposal decodes it and encodes it again. An old build would drop a field that it does not
  know, and two different maps could be chosen for one epoch. So the check is in the one function that decodes a map, and not where a session adopts one.
- A map that does not decode counts as rot, and its witness as one that has forgotten. A later build's map must not, or `shoal recover` from an old
  binary would go back to some older copy. So features are checked before any other error is reported.

Features are not enabled by themselves when the last old front-end leaves, since that is just when an operator may want to go back.

## The test

A switch that makes the program pretend to be newer would be code that only tests use. `test/faults/upgrade` instead builds the tree again with
`go build -overlay`, which raises the wire version and adds a feature. That checks the handshake, the order of the steps and the refusals.
It cannot check a future change's own fallback: that needs a test beside the change.

## The kept cluster

It is a directory of `shoal up`, stopped by SIGKILL so that logs and buffers are left as they were, with a description of every file that the
build which made it could see. Its 8 drives of 256 MiB pack into half a MiB, because the files repeat a short pattern, and so then does their parity.

The map records the servers' addresses, so it always runs on the same ports, and tests take turns at them. A network namespace would avoid that, but the
test would then be skipped wherever it lacked the privilege, and this is not a test to skip.

The third was made by bdbae9a. It adds a file with names in two projects (`foreign-names`), and a bucket whose removal has been committed but not finished (`atomic-bucket-removal`).
