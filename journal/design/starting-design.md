# The starting design

*2027-01-04. Superseded by [the architecture](../../docs/internals/architecture.md).* Before any code, we planned a system in which enclosures only
store bytes, and front-ends do everything else by compare-and-swap (CAS) without talking to each other. That shape has survived,
but many of the plan's mechanisms have not, and this entry says what replaced each.

**Commits.** 8a30b94 lays out the plan's layers. 3aac1f7 is [the first whole system](../runs/baseline.md). The largest departures are in 6c8090a.

Other entries call this plan "the design", and cite its sections by the numbers below. A † marks a rule that closed a hole in an earlier
draft. Each such rule was to have a test that fails without it; those tests are listed in [map](map.md#each-rule-has-a-test),
[data safety](data-safety.md) and [simulation](simulation.md#each-rule-has-a-test). Any rule could be replaced by a better one, given evidence in this journal.

## The idea

No front-end waits for another. If one leaves work half done, the next one that meets it finishes or undoes it. A time-out may
start such a recovery, but only a CAS decides the outcome. To be sure that a delayed CAS never lands, a front-end *bumps* the page: it
raises the page's version with a CAS that changes nothing else.

The layers, from the bottom, were `enclosure`, `server`, `fabric`, `cluster`, `cell`, `txn`, `tree` beside `stripe`, `fs` beside `upkeep`, and the two
protocols. In the code, `txn` lies above `tree` (section 4).

## 1. Enclosure

One process owns an enclosure's drives. Two stateless servers stand in front of it, and either may die or freeze at any moment. It offers
read, write and CAS on byte ranges, and knows nothing of files, pages or stripes. It acks or shows nothing that is not durable.
Small writes go through a log on each drive, so that the loss of one drive costs no bytes of another.

Three *guards* are checked where a write is applied. They stand in for NVMe reservations and RDMA keys.

- The *epoch* is the version of the cluster's map. A drive durably adopts a higher one, and refuses a lower one.
- The *incarnation* is a random number that a drive draws at each start, and that the map records. † It is needed because an old copy of a disk has an old epoch.
- The *generation* belongs to a *zone*, which is the unit of allocation. It is raised when the zone is reused.

**Since then.** The log was [built as planned](drive-format.md). Generations are [unique, and do not rise](data-safety.md). A drive also checks its
[owner](drive-owners.md), because the plan let two exchanged drives be overwritten.

## 2. The map

The map is one small record: the epoch, each drive's state and incarnation, the drives that hold each group of cells, and the evicted sessions.
It is a Paxos register on seven passive *witness* drives with a quorum of five, so two may be down or have lost their contents.
There is no leader. A front-end reads it at its start and when a drive refuses its epoch, never for each request.

- † Witness records lie outside the guards, or a cold start could not read them. Only an epoch that Paxos has chosen is sent to drives.
- † Every restart of a drive makes a new epoch, which rewrites the witnesses, so that losses do not add up. An emptied witness votes only
  once it has been rewritten. Witnesses change one at a time, with quorums of both the old set and the new.
- Each run of a front-end is a *session*, and a new epoch evicts a silent one. † Overload must not evict anybody. So heartbeats pass every queue,
  and an observer counts silence only while its own heartbeats succeed. † An evicted session never learns a later epoch.
- A front-end that alone cannot reach an enclosure takes itself out of service, not the enclosure.

**Since then.** These rules stand. The register also [marks a map as chosen](map.md), so that 80 readers do not compete with the proposer.
Heartbeats were [split in two parts](watching.md), because their load grew with the square of the front-ends.

## 3. Cells

A *cell* is a page on three drives in different enclosures, which are the *members* of its group. Any change or restart of a member begins
a new *configuration* of the group. † A version is a counter and a configuration, compared in that order, and only grows.

- A read asks all three members, copies the highest version to any that is behind, and only then returns it. A copy with a bad checksum is never a source.
- A CAS goes to the first member, which picks the winner, and then to the other two. It is acked when all three have it.
- A read, and a CAS together with the read that it began from, count only within one configuration.
- A lost member is replaced at once by a wiped one. Reading every cell rebuilds it, after which it is *full*.
- † A restarted member may be an old disk, so it is *suspect* until it has been rebuilt. A silent member is replaced only while another is full.
  With none full, the group waits until each member answers or is reported lost. Three wiped members mean a lost group, not an empty one.
- † A front-end that does not know the outcome of its CAS bumps the page, and then looks in the page's list of recent CAS ids.

A front-end may remember pages as *hints*. The operation that uses a hint checks it against the drives, so no message ever has to invalidate one.
Within a front-end, concurrent readers of a cell share a read, and concurrent writers share a CAS. So the load on a hot cell grows with front-ends, not with clients.

**Since then.** [Four things changed](cells.md): a reader does not finish a CAS in progress, a page without rivals is swapped on all three members at once,
versions are ordered by configuration first, and the list of ids became one receipt for each session. [No version is written over zeros](old-disks-and-zeros.md).
A restarted drive is verified [only for what was written lately](restarts.md).

## 4. Transactions

A change to several cells marks each with an *intent*, in the order of their addresses. It checks the cells that it only read, and commits with one CAS on a status record.
A reader that meets an intent looks at that record and goes on. A writer waits a few round trips and then aborts the owner, by a CAS on the same record.
The wait doubles, up to a bound, each time that an owner is aborted, or renames would starve under load.

- † Checking a cell treats another's intent as a writer would. Reading past it would allow write skew, and loops of directories.
- † A status record is reused only when all its intents are resolved.

**Since then.** [Intents are on records, not on pages](transactions.md), so that neighbours in a leaf do not wait for each other. The status records are gone:
the CAS of a transaction's last leaf is its commit.

## 5. One tree

One B-link tree of cells holds directory entries, inodes, extents, segments, uploads and keys. Inner pages are only hints, since a leaf's fence keys show whether
it is the right one. A split takes effect with one CAS, and anybody may tell the parent later. † A pointer carries an id of the page that is never reused, because
a recycled page can have the right fences and yet not be in the tree.

- An entry's key is its directory, its *lane* and its name. The lane is a keyed hash of the name, modulo 1,024, so even increasing names spread over many leaves.
  NFS lists in the order of the hash. S3 lists in the order of names, by merging the lanes.
- Each session claims ranges of inode numbers. A create writes the inode and then the entry. † An inode names its entry, and every change of its names includes the inode.
  An orphan is freed only after its session has been evicted and its entry's leaf has been bumped.
- Creates do not write the inode of a large directory. The directory is declared *busy*, and reports an mtime that keeps advancing. † A writer reads the leaf, makes sure
  that the directory is busy, and then swaps the leaf. † `rmdir` marks the directory as dying, bumps every leaf, finds them empty, and marks it dead. Upkeep ends the busy state in the same way.
- Moving a directory checks the ancestors of its new parent in the same transaction.
- † A truncate records a sequence number, and every extent carries one, so that later truncates clip it. A file's size can come from its last extent.
- † An extent never moves to another inode, or its back-reference would look dead. So a multipart object lists the inodes of its parts.

**Since then.** The [1,024 lanes](lanes.md) stand, but splitting a new directory on demand was [too slow](splits.md). A crowded directory now uses
[leaves that exist already](wide-directories.md). The busy state [ends by itself, and size stays in the inode](namespace.md). A
[barrier count in each leaf](transactions.md) replaced the sequence numbers. A lookup [seldom reads the entry's leaf](lookups.md).

## 6. Data

Data is never overwritten. A session appends to *segments* of its own, and then publishes an extent with a CAS.

- Large writes, and batches of concurrent ones, go straight to flash as Reed-Solomon k+2 stripes. Through the buffer, a checkpoint would cost five times its bytes.
  Small writes go to the buffer in three copies, and any front-end flushes them into stripes. Tiny files live in the inode.
- A stripe is acked only when all its strips are durable, on different drives, with at most two in an enclosure. When hardware is missing, k shrinks.
- A block's checksum is bound to its segment and offset, so a reader notices stale, misplaced and rotten bytes alike.
- Back-references lead from a segment to its live data. † A segment may be freed only after its owner has closed it with every publish decided, or has been
  evicted on every drive. † A rebuild first fences a segment against further appends.
- Replaced data stays readable for a grace period. After that a slow read gets an error, never a mixture.
- Space is claimed by CAS, drive by drive. † A restarted drive may have forgotten claims, and grants none until it agrees with the tree. A reserve lets a full cluster delete and rebuild.
- Upkeep is divided among the sessions by hash, and is safe when two do the same piece.

**Since then.** The [stripes](stripes.md) and their [rules](data-safety.md) stand. Claiming drive by drive was the plan's worst mistake for speed: with 80 front-ends
it [behaved as a lock](claims.md), and [arenas](arenas.md) replaced it. Upkeep now has one budget for the whole cluster.

## 7. A front-end that wakes

| After a pause, the front-end | What stops it |
|---|---|
| finishes an update of metadata | The version in its CAS |
| writes into space that has been reused | The zone's generation |
| publishes an extent whose segment was cleaned | It has been evicted, so its epoch is refused |
| starts a request that its client has since sent elsewhere, and then overwritten | The request's age |

The last case holds no version, since the request may still be unread in a socket. A checker of linearizability even allows it.

- † A request is dated from the last time that its connection, or the accept queue, was seen empty.
- A request older than about half a second may replace only what was written before it arrived. † One that is older than the lifetime of tombstones is always refused.
- † Short TCP keep-alives end connections in which a partition holds a request.
- † This is the only defence that depends on time, so a front-end whose clock strays stops serving.

**Since then.** "Seen empty" [had a hole](dating-requests.md), behind a full TCP window. The check of age was first made at eight places in `fs`, and each place that was
forgotten was a bug. Now [every record carries a stamp, and the commit checks it](stale-requests.md).

## 8. NFS across front-ends

A client sends a request again, to another front-end, with the same xid. The xid, the client and a hash of the arguments identify the operation. That id is stored in the
entry or tombstone that the operation writes, so a repeat gets the first answer. † Ids outlive later changes to the name for two minutes, or a repeated REMOVE would delete a newer file.
Every WRITE is durable before its reply. A front-end slows clients by delaying replies, because a Linux client sleeps for 5 s on `NFS3ERR_JUKEBOX`.

**Since then.** The ids were [built as planned](namespace.md). A client that is known to send its writes again may now have [unstable writes](unstable-writes.md).

## 9. Evidence, and the open questions

An explicit-state search of a model of one cell found no violation in up to 84 million states. It had two or three front-ends, two replaced members, one old disk and an atomic map.
A search of the directory's states found none in 3.9 million. Neither covered two old disks, a leaf shared by a directory and its entries, or sections 2, 4, 6, 7 and 8.
Those models are not in this repository. A later [check of the real code](cell-model.md), after the protocol had changed, found five bugs.

A simulation of 2,000 writers on 80 front-ends, with increasing names, a round trip of 100 µs and no limit of CPU, chose the number of lanes:

| Lanes | Creates a second | CASes wasted at 60,000 a second | From 20 front-ends to 160 |
|---|---|---|---|
| 64 | 100,000 | 57% | loses half |
| 256 | 304,000 | 5% | loses a fifth |
| 1,024 | 720,000 | 1% | level |

**A wrong guess.** Those figures assume a directory that has split already. In a new one, [16% to 25% of the swaps were lost](lanes.md).

The plan left five trade-offs to be built both ways and measured:

| Question | Answer |
|---|---|
| Read three members, or one under a lease? | [Three](cells.md#three-members-against-one) |
| A CAS in two steps, or in one? | [In one, unless the page has rival writers](cells.md#two-steps-against-one) |
| How many lanes, given the cost of an S3 listing? | [1,024](lanes.md) |
| How do servers hand bytes to the enclosure? | [Large ones by splice](fabric-transport.md), and [small ones on one shared connection](small-requests.md) |
| From what size does a write skip the buffer? | [64 KiB](stripes.md) |

What the plan took from other systems has [its own entry](prior-work.md).
