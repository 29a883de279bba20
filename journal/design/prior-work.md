# How other systems do without a lock manager

*2027-01-04, written up on 2027-01-05. In force.* From earlier systems we took shared media, replication that the client drives, intents with a single
point of decision, and a B-link tree. We left out every part in which one process holds something that the others must wait for, or in which a separate service decides.

**Commits.** This reading came before the code, and shaped [the starting design](starting-design.md). The borrowed parts are in 90e875e (the map), 6c287e4 (cells, tree and
transactions), 71e2229 (stripes) and a612b4a (the namespace). No rival was built.

## The question

The question to ask of each system is this: what happens to the others when a process freezes in the middle of a change? In Shoal, any time that they spend waiting is added to the
checkpoint's stall. Our enclosures also offer only read, write and compare-and-swap (CAS), so we could use nothing that needs logic beside the data.
What follows about other systems comes from their papers and documentation, not from running them. [Why no lock manager is needed](no-lock-manager.md) has the result.

## The systems

**VAST (DASE, "disaggregated, shared everything").** Stateless servers all reach all the media, and do not talk to each other. There is no lock server, because the locks are kept on the shared media, with the metadata.

- *Taken:* the whole shape. Also a write buffer in front of [wide stripes](stripes.md), and [addresses that float](floating-addresses.md) between front-ends.
- *Avoided:* locks on the media. Such a lock still has a holder, and the holder can freeze. We also wanted one shared directory to be about as fast as many. Our notes of
  IO500 submission 730 give 1,962 creates a second in one directory, against 242,089 in many. We have not checked those figures again, and do not know the cause of the gap.

**Sinfonia (Aguilera and others, 2007), and NVMe's compare-and-write.** Memory nodes offer unstructured bytes. A *minitransaction* compares some ranges and, if they match, writes others.
Across nodes it is a two-phase commit that the client coordinates.

- *Taken:* that operation, on a single drive, as [the fabric's CAS](drive-format.md). A front-end compares a page's version and sends only the bytes that changed.
- *Avoided:* the commit across nodes, during which the nodes lock the ranges. If the client dies, they stay locked until a recovery process has decided the outcome.
  The starting design called this "blocking on a dead coordinator", which was too strong: Sinfonia recovers without the coordinator, and blocks on a dead memory node instead.

**Disk Paxos and CASPaxos.** The first runs consensus on passive disks. The second keeps one register, with no log and no leader.

- *Taken:* both ideas, for [the map](map.md), which any front-end may change.
- *Avoided:* CASPaxos's way of reading, in which a reader may have to run a round. Eighty readers would compete with the proposer, so a proposer marks its map as chosen.

**CORFU (Balakrishnan and others, 2012) and Hermes (Katsarakis and others, 2020).** CORFU's clients replicate to passive flash units, and change the configuration by *sealing* the units with a new epoch.
In Hermes a write goes to all replicas, and any replica may replay one whose coordinator has failed.

- *Taken:* front-ends replicate, drives refuse an old epoch, an ack needs all three copies, and [anybody may finish a write](cells.md).
- *Avoided:* a separate service for membership, and CORFU's sequencer. We also gave up Hermes's reads from a single replica. They would need a lease, and [gained only 11% to 29%](cells.md#three-members-against-one).

**Harris's multi-word CAS, and Percolator (Peng and Dabek, 2010).** Both mark each item that a change touches, and decide the whole change with one atomic write. Whoever meets a mark can look up the decision.

- *Taken:* [intents, and one CAS that decides](transactions.md). At first the decision had a record of its own, like Harris's descriptor. It now lies in one of the leaves that the transaction changes, much as Percolator's lies in its primary row.
- *Avoided:* waiting for a lock to expire. In Shoal a reader looks through an intent, and a writer aborts its owner after 50 ms. Percolator's central source of timestamps would also have been a coordinator.

**The B-link tree (Lehman and Yao, 1981), and Sherman (Wang, Lu and Shu, 2022).** A B-link tree links each node to its right neighbour, so a search that arrives during a split still finds its key.
Sherman keeps such a tree in remote memory. Its clients cache the inner nodes, and queue locally before they contend for a remote lock.

- *Taken:* the tree, inner nodes as hints, and settling contention inside a front-end first: its writers to one page share one CAS.
- *Avoided:* the locks on nodes, which both use for writing. The price is that a writer which loses a race must fetch the page again, and [among 80 front-ends that was costly](splits.md).

**GIGA+ (Patil and Gibson, 2011) and DAOS.** Both spread a directory over servers by a hash of the name. GIGA+ splits partitions without synchronising, and tolerates clients whose index is stale.

- *Taken:* hashing names into [lanes](lanes.md), and an mtime that is [derived, not written by each create](namespace.md).
- *Avoided:* listings in the order of the hash alone, since S3 needs the order of names. That costs us a leaf of every lane for each page. We also avoided renames that are not atomic:
  DAOS's default, relaxed mode uses no distributed transaction. GIGA+'s growth by splitting was [tried and replaced](wide-directories.md), because every checkpoint's writers had to wait for the splits.

**3FS (DeepSeek, 2025).** Its metadata servers are stateless, because FoundationDB holds the metadata and runs the transactions. An elected manager keeps the membership, and data is replicated along chains.

- *Taken:* checking the ancestors of the new parent when a directory moves (`pinAncestors` in `fs`), and [storing a request's result with its change](namespace.md), so that any front-end can answer a repeat.
- *Avoided:* the outside database, the elected manager, and replication as the only protection of data.

## What none of that solves

Versions and epochs stop work that a frozen process had begun. They do not stop a request that was still unread in its socket, and that starts afresh after its client has moved on.
Nothing that we borrowed covers that case, and it took two attempts: see [dating a request](dating-requests.md) and [requests that were held up](stale-requests.md).
