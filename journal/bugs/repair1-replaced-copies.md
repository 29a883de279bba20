# REPAIR1: after a short outage, one old disk or one rotten page lost acked metadata

**How it showed.** Two enclosures of eight were out of reach for 3 s, and one other drive had rotten pages. Five minutes later 431 of 1,000 objects could not be read.
With an old disk in its place, a GET returned the version before an acked PUT, while status said healthy. The review of 7fcd523 found it.

**Cause.** A silent member is replaced after a second. It was taken back only if the other members were gone, and not if they were wrong.
The rebuild then copied the wrong pages, and freed the slab that had the right ones.

**Fix.** One design for this, [CORE1](core1-returning-member.md), [REPAIR6](repair6-reopened-drives.md), [OPS5](ops5-drain-ends-early.md) and [CORE3](core3-reads-without-room.md):
*the last sound copy of a page is never given up, and none is trusted that may be old.* `cluster/plan_absent.go` has the rules. A group lists every member that it has replaced, as an *absentee*,
and takes it back beside its heir as soon as it answers. Only a Full member can stand in for an absentee. Without one, the group waits for it.

| Option | |
|---|---|
| Take one forebear back as a fourth | No change of format, but 175 of 2,000 histories still lost writes. After two outages the three copies of different writes lie on five drives |
| Wait for a second silent member | Two silent enclosures would stop the cluster, and two lost drives must be replaced in any case |
| **Up to six members, and a plain list of absentees** | Chosen. It needs no lines of succession. Earlier builds cannot hold more than four members |

**Tests.** `internal/cluster`: `AGroupSurvivesAnyOutagesAndOldDisks`, in which all 2,000 histories of two faults pass, and `AGroupWithNoFullMemberWaitsForItsAbsentee`.
`test/restart`: `AnOutageThatIsOverDoesNotCostTheSecondDrive` and `OneRottenDriveAndAnOutageLoseNothing`.
[The model check](../design/cell-model.md#with-the-real-policy) now runs the real policy. `TheModelFindsTheLossesOfTheFormerPolicy` shows that it finds this bug in the old rules.
In the first draft of the new ones, its random walks found a map that never came to rest, and two ways for a group to count as lost too soon.

**Cost.**
- Format: the feature `absent-members`. **Until `shoal upgrade` has enabled it, a cluster heals by the old rules** (`cluster/forebears.go`), and still has this bug.
- Availability: if an enclosure is silent, and the two other members of a group both restart or rot before its rebuild ends, the group waits for it, or for `shoal declare-lost`. It used to guess.
- Speed: a member that is taken back begins its group's rebuild again, and writes go to up to six drives until that ends. Not measured.
