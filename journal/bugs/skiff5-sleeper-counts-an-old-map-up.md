# SKIFF5: a front-end that had slept since the old copies were taken still counted the old map up

It was what was left of [BRINE1](brine1-old-map-counted-up.md), and is beyond the two drives that are promised. The tester of that fix found it.

**How it showed.** A front-end was stopped, the seven witnesses were copied, and the cluster went on. The copies were put back, and the front-end was continued.
Within 5 s `MAP_ROLLED_BACK` had gone, and the cluster served from the old map. After the newer drives had been put back, and a recovery, 8 of 225 objects stayed unreadable.

**Cause.** Sessions that are in the map were exempt from the comparison with the drives' epochs, since they notice witnesses that go back. This one had never seen a later map.

**Fix.** Old copies can only make a quorum if three witnesses have restarted, and the old map cannot have recorded that. While that is so, a session in the map compares too, before each change and when it leaves.
If a drive is ahead, it reads the witnesses again, since another session may only have been quicker. If they are still behind, it ends, and its front-end waits like any joiner. One that has been silent for 5 s first probes the enclosures afresh.
The first attempt failed that in one run of ten: a heartbeat from before the pause ended on waking, and hid the silence.

**Tests.** `internal/cluster`: `ASessionThatHasSleptSinceTheCopiesWereTakenDoesNotCountThemUp`, with the control `SessionsThatRaceAfterAPowerCutKeepRunning`. The case above was run again.

**Cost.** One more round of probes for each change of the map in the 5 s after a long silence. A drive from a clone of the cluster that has run further can now end running sessions, but only just after three witnesses have restarted. Take it out.

**Limit.** A session that was paused in the middle of a proposal can still finish that one. So can one whose own clock stood still, if it makes a change before its next probes. Either adds an epoch or so, which matters only if the drives are no further ahead than that.
