# TOOL9: a server that led to a copy of its enclosure split the map, and acked writes were lost

**How it showed.** An enclosure was cloned, and one of its servers was readdressed to the clone. Within 35 s some dozens of acked keys were gone. The review of 7fcd523 found it.

**Cause.** `readdress` did not compare the servers, and a link used whichever it liked. Ops on witnesses name no incarnation, so two machines voted in one seat.

**Fix.** `readdress` compares the new servers with each other, and with the old ones that still answer. A name or a `--socket` can lead astray too, so a link compares its paths
whenever one comes up, and keeps only one if they differ (`fabric/tcp/strays.go`). Between an enclosure and its copy, it keeps the one that has served the later epoch.

**The second fix.** A link can compare only servers that answer it. To a front-end that reaches only the copy, that is the enclosure after a restart, and it is used as old disks would be.
In a partition the map could thus still split, if the enclosure had three witnesses: two quorums then shared only those. Now the votes of such an enclosure count in full only if a drive of it has the incarnation
that the map records. Otherwise the proposer must also hear from enough other witnesses to meet every rival quorum (`cluster/register_copies.go`). One that is reported lost counts as heard.

**The third fix.** That covers a copy of any one enclosure. With copies of two, and each side of a partition reaching only its own, the map still split.
Now a copy of a drive's *files* gives itself away by their times of birth, and [has no vote until it is adopted](../design/copied-drives.md).

**Proof that a clone of the disks cannot be noticed.** There are four enclosures, with 2, 2, 2 and 1 witnesses. Front-end F reaches E0, E1 and E2, and G reaches E0, E1 and E3.

- Run 1. The machines of E0 and E1 lose power and restart, and E3 and G die. A clean loss of one enclosure, so F must go on.
- Run 2. The same, but E2 and F die. G must go on.
- Run 3. At that power cut, the disks of E0 and E1 are cloned, block by block. F reaches the clones and E2. G reaches the originals and E3. The two sides hear nothing of each other.

A clone has its original's file systems, inodes and times of birth, and a virtual machine's clone can have its hardware's serial numbers too. So every process on F's side reads
the same bytes in runs 1 and 3, and every one on G's side in runs 2 and 3. Both sides therefore go on in run 3, where one must stop.

**Proof for two recoveries.** In run 1, half of the enclosures have burned, and an operator recovers the other half. In run 2 they are only cut off, and another operator
has recovered them. A recovery that reaches none of those drives reads the same in both, and must succeed in the first. `shoal adopt` rests on an operator's word in the same way.

**The price of refusing run 1.** That was built: every restarted witness was doubted, and no map was chosen while the doubted and the silent together made a quorum. The test above passed.
But after a power cut from which one enclosure did not return, nothing could join, and `shoal declare-lost` hung: `SilentMemberIsKeptWhileNoneIsFull` failed, and `DeclareLostAfterAPowerCut` did not end.
The only way out was `shoal recover`, which can itself lose data. That fault is far more likely than two clones, so the attempt was left out.

**Tests.** `internal/cluster`: `AServerIsNotMovedToACopyOfItsEnclosure`. `internal/fabric/tcp`: `ALinkKeepsToOneEnclosure`.
For the second fix, `test/restart`: `AServerThatLeadsToACopyLosesNothingInAPartition`, and `internal/cluster`: `ThreeEnclosuresComeBackFromAPowerCut`.
For the third, `test/restart`: `ServersThatLeadToTwoCopiesOfTheFilesDoNotSplitTheMap`, `CopiesAreAdoptedOnlyIfTheOtherDrivesSuffice` and `OriginalsWhoseCopiesWereAdoptedHaveNoVote`.
`internal/enclosure`: `ACopyServesNothingUntilItIsAdopted`. `cmd/shoal`: `CopiesThatTheClusterNeedsWaitForAnOperator`.
`ServersThatLeadToTwoCopiesDoNotSplitTheMap` has clones of the disks, and stays marked.

**Cost.** Three probes for each new link, and for each path that comes back. With a server down, `shoal status` takes up to half a second longer. No change of protocol.
While an enclosure has three witnesses, a change of the map takes four more round trips, by count. If it restarts while another with two is silent, the cluster waits for that one, or for `shoal recover`.
That can happen with three enclosures, or with four of which one is already down.
