# TOOL9: a server that led to a copy of its enclosure split the map, and acked writes were lost

**How it showed.** An enclosure was cloned, and one of its servers was readdressed to the clone. Within 35 s some dozens of acked keys were gone. The review of 7fcd523 found it.

**Cause.** `readdress` did not compare the servers, and a link used whichever it liked. Ops on witnesses name no incarnation, so two machines voted in one seat.

**Fix.** `readdress` compares the new servers with each other, and with the old ones that still answer. A name or a `--socket` can lead astray too, so a link compares its paths
whenever one comes up, and keeps only one if they differ (`fabric/tcp/strays.go`). Between an enclosure and its copy, it keeps the one that has served the later epoch.

**The second fix.** A link can compare only servers that answer it. To a front-end that reaches only the copy, that is the enclosure after a restart, and it is used as old disks would be.
In a partition the map could thus still split, if the enclosure had three witnesses: two quorums then shared only those. Now the votes of such an enclosure count in full only if a drive of it has the incarnation
that the map records. Otherwise the proposer must also hear from enough other witnesses to meet every rival quorum (`cluster/copies.go`). One that is reported lost counts as heard.

**Still open.** That covers a copy of any one enclosure. With copies of two at once, and each side of a partition reaching only its own, the map still splits.
`test/restart`: `ServersThatLeadToTwoCopiesDoNotSplitTheMap` shows that, and is marked as expected to fail.

A copy has the same bytes as its original, so the copies' side sees exactly what it would if those two had restarted while a third was down. Whatever stops the one stops the other.
That was built: every restarted witness was doubted, and no map was chosen while the doubted and the silent together made a quorum. The test above passed.
But after a power cut from which one enclosure did not return, nothing could join, and `shoal declare-lost` hung: `SilentMemberIsKeptWhileNoneIsFull` failed, and `DeclareLostAfterAPowerCut` did not end.
The only way out was `shoal recover`, which can itself lose data. That fault is far more likely than two clones, so the attempt was left out.

**Tests.** `internal/cluster`: `AServerIsNotMovedToACopyOfItsEnclosure`. `internal/fabric/tcp`: `ALinkKeepsToOneEnclosure`.
For the second fix, `test/restart`: `AServerThatLeadsToACopyLosesNothingInAPartition`, and `internal/cluster`: `ThreeEnclosuresComeBackFromAPowerCut`.

**Cost.** Three probes for each new link, and for each path that comes back. With a server down, `shoal status` takes up to half a second longer. No change of protocol.
While an enclosure has three witnesses, a change of the map takes four more round trips, by count. If it restarts while another with two is silent, the cluster waits for that one, or for `shoal recover`.
That can happen with three enclosures, or with four of which one is already down.
