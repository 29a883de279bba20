# The map: register, policy and sessions

*2027-01-04, extended on 2027-01-05. In force,* but a restart now has [only recent writes verified](restarts.md), and sessions [watch each other more cheaply](watching.md).
The cluster's map is kept on seven drives, the *witnesses*, and front-ends agree on each new version of it, an *epoch*, by one instance of Paxos.
Any front-end may propose the next map, and plans it only from reports of the hardware that are newer than the present map.

Commits: 90e875e built the register, the policy and sessions, and ea07a6a their tests. 75f4f21 and af56231 added the recall of replaced members,
and 6c8090a has its last form and the copy for a new witness. The options that lost have no commits of their own.

The [starting design](starting-design.md) asked for CASPaxos over seven passive witnesses, and had not checked that it would work. Times below are
virtual, on the simulated fabric with a 200 µs round trip, unless they say otherwise.

## The register

**One Paxos instance per epoch, with a mark for "chosen".** In plain CASPaxos a reader proves a value
by finding it on five witnesses, or by running a round. But when drives begin to refuse an old epoch, all 80 front-ends read the map at once,
and their rounds and the proposer's would keep displacing each other in a *duel*. And once a witness has been swapped out, the five that
accepted may no longer be in reach. So a proposer makes a third write, which marks the map chosen.
One marked header proves a map, and a quorum of headers shows that none is later. Readers write only
when a proposal has stood unfinished for 60 ms.

**Repair is a new epoch, never a copy.** Copying the current map to a blank witness looks harmless,
but the witness may have forgotten a promise about the next map, and three such repairs in a row
would break the quorums' overlap. Choosing a new epoch ends that instance of Paxos, so the forgotten promise no longer matters.

**A new witness is given the old map first.** A change of witness that a power cut interrupted could leave the newcomer blank.
With two other witnesses damaged, no front-end could then start. The simulation found that once it drained drives (seed 1000001864).
The newcomer has made no promise, so here a copy is safe. The test of that, `AChangeOfWitnessThatIsCutShortSurvivesTwoDrives`, found a second
dead end: only the witness that was leaving had the mark for "chosen", and it therefore refused to vote. It is now marked last.
At first the copy was made between the two phases. A newcomer that hung then kept each proposer there for a second, far longer than its rivals wait before they take over,
and four of them displaced each other for ever. It is now made before the first phase: `AHungNewWitnessDoesNotSetProposersAgainstEachOther`.

**A wrong guess: that a fixed wait for a rival would livelock on slow witnesses.** We tried doubling the wait with
each duel. Time for 40 competing proposers to get an epoch each (`go test -run Duel -v`):

| One-way latency | Fixed 60 ms | Doubling to 4 s |
|---|---|---|
| 1 ms | 1.3 s | 1.3 s |
| 20 ms | 15 s | 31 s |
| 100 ms | 67 s | 155 s |

There was no livelock to cure, so the wait stays fixed.

**Against a model.** `go test -run AgainstModel -register-seeds 2000`: four proposers that also swap
witnesses, with pauses, partitions, lost and late messages. In 168,723 epochs, with witnesses emptied,
rotted or rolled back 62,019 times, two at a time, no epoch had two maps and no read went back. An
earlier run found a data race in `propose`. The random check is weak: within 600 seeds it
notices a proposer that ignores an accepted map, but not a quorum of four, blank witnesses that
vote, or a missing quorum of the old set. The scenarios below notice those.

**Known limit.** A drive that has stopped being a witness is not rewritten. A front-end that slept
through three changes of witness could be misled if all three former ones were also rolled back. The
drives' epochs still refuse its Ops.

## The policy

The policy decides what the next map should be; its proposal is a *plan*. Metadata is divided into *groups*. A group is kept on three drives,
its *members*, in a region of each that is called a *slab*. A member is *Full* if it has every acked write. A drive gets a new
*incarnation* each time that it restarts.

**A plan uses only reports that were asked for after the present map was chosen.** Background probes merely say that
a plan is due. An older report could put back an old incarnation. Or it could vouch for a Full member that
has restarted since, and so justify dropping the only good copy.

**A lost member is replaced only while another can be read.** The group could not serve anyway, and
the lost drive may come back. For the same reason a member remembers the media that held its cells
until the group next takes writes.

**Dropping a silent member spends redundancy until the rebuild ends.** The first version of
`TestStorm` never rebuilt, and lost a group: a drive failed, then an enclosure went silent and its
member was replaced, then the last Full member's drive failed. Our first answer was to have the test
rebuild, which hid it: without rebuilding 4 seeds of 100 failed, and with 3-second rebuilds 1 of 51.
The system was at fault. The silent member has every write up to its replacement, and its successor
every write since. So the silent member's slab is now kept until the successor is Full, and the member is *recalled* (put back in the group) if the others
fail. It is not recalled without its successor. `TestStormWithoutRebuilding` is the first version again,
and passes 100 seeds.

That left a hole: when a successor was itself replaced, the map forgot which member it had succeeded. Suppose that two enclosures fell silent in turn
and returned, and then two drives were lost. That lost a group for good, although its cells were all on working drives
(`TestASuccessorThatIsReplacedIsRecalledToo`). Now the second successor remembers both, and all three are recalled
together. We rejected two other options by argument. Taking the first member back as the second successor needs no more history in the map, but
lets a CAS that was never acked take effect later with no drive lost at all. Waiting for a silent successor stalls the
group, and its rebuild, although two copies are whole.

That still left two holes, each with only two drives lost. A third successor forgot its predecessors, since a group's entry in the map had no room for them all. And where two
members had each been replaced, recalling one could drop the other's successor, so that the next loss was fatal. We knew of the first.
`TestAGroupSurvivesAnyOutagesAndTwoLostDrives` found the second at its fourth seed: it runs the policy through random outages, and knows which
writes each slab has. Now a group remembers at most two former members, keeps every successor off their drives, and waits for a third that falls silent.
That is the stall which we rejected above, but it now takes three outages within one rebuild. The test passed 100,000 seeds, and fails without any one of the rules.

A recalled
member can bring back a CAS that was never acked, but [not on a page that has been settled](old-disks-and-zeros.md).

**First members.** A contended CAS goes to a group's [first member](cells.md) before the others. Choosing first members greedily left
each drive first in anything from 0 to 3 groups, at 24 enclosures. Formatting now passes that role along chains of groups, which leaves each drive first in 1 or 2.

A plan for 24 enclosures of 22 drives takes 0.8 ms, and that map is 124 KB
(`go test -bench Plan`). When nothing new has been reported, only the first session in the map makes plans.

## Sessions

A *session* is a front-end's membership of the cluster. It writes heartbeats, and the others evict it from the map when those stop.
These figures are for 80 front-ends and 24 enclosures (`go test -run FullSize -v`):

| | |
|---|---|
| 80 join at once | 0.8 s, one epoch each |
| 20 die at once | evicted after 5.3 s, in one epoch |
| A frozen enclosure is out, members replaced | 1.0 s |
| Idle, per front-end and second | 20 Ops, 6 probes, 158 KB; [since halved](watching.md) |

With real processes under `shoal up`, on a busy machine, a frozen or killed enclosure was out of the
map after 1.2 to 1.3 s, and a frozen front-end after 5.0 s. `Session.Do` adds about 110 ns and one
allocation to three Ops (`go test -bench Do`).

## Each rule has a test

Each rule was removed in turn, and the test beside it failed.

| Rule | Test |
|---|---|
| † Witness records are outside the guards | `ColdStartReadsTheMapPastTheGuards` |
| † Only chosen epochs go to drives | `HalfAcceptedMapIsFinishedBeforeItIsUsed` |
| A proposer adopts an accepted map | `PausedProposerAdoptsTheMapAcceptedMeanwhile` |
| The quorum is five | `TwoOldWitnessesCannotHideAnEpoch` |
| † Every restart makes an epoch, which rewrites the witnesses | `EveryRestartRewritesTheWitnesses` |
| † An emptied witness votes only once rewritten | `EmptiedWitnessesDoNotVote` |
| † Witnesses change one at a time | `WitnessesMoveOneAtATime` |
| † ...with quorums of the old set and the new | `WitnessChangeNeedsQuorumsOfBothSets` |
| † Heartbeats pass every queue | `OverloadDoesNotEvict` |
| † Silence counts only while the observer runs and beats | `SilenceCountsOnlyWhileTheObserverBeats` |
| † An evicted session never learns a later epoch | `EvictedSessionNeverLearnsALaterEpoch` |
| A minority takes itself out, not the enclosure | `MinorityTakesItselfOutOfService` |
| † A restart makes a new configuration, and the member suspect | `RestartedMemberIsSuspectUntilRebuilt` |
| † A silent member is replaced only while another is full | `SilentMemberIsKeptWhileNoneIsFull` |
| ...and has just been seen | `FullMemberMustBeSeenAgainBeforeASilentOneIsDropped` |
| † Three wiped members are lost, not empty | `ThreeWipedMembersAreLostNotEmpty` |
| A slab is wiped, under the epoch in which it is free | `LateWipeCannotTouchASlabInUse` |
