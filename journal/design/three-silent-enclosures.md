# Three enclosures that fall silent at once

*2027-01-10. In force (`cluster/fence.go`).*

**The problem.** A [lookup from one copy](one-copy-lookups.md) hears from any three enclosures that its map is in force. So nobody may use a group's new members while three enclosures could still accept the old map.
Three that fell silent together stopped every group that had a member there. Among 24 that is a third of the groups, and so nearly every request.

| Option | |
|---|---|
| Hear from five enclosures | Not built. It only moves the limit to five. An idle lookup would take five messages, and a busy one would wait for the fifth answer. The size would also have to be in the map, since a cluster can grow past five |
| Hear from one enclosure of each third of the cluster | Not built. A rack within two thirds is survived, but a quarter of all random triples are not |
| Let reads go on where a note proves the version | Not built. Writes would still wait |
| **Ask the sessions** | Chosen. It survives any number of enclosures, and costs a lookup nothing |

## The rule

An old map is dangerous only in the hands of a session. So it is also fenced once every session that could have it has a later one.

1. While its map lacks a fence, a session puts that map's epoch in its heartbeat. A lookup begins only under its session's latest map, so it begins no more under an earlier one.
2. A lookup that it began before may still end, with the old value. It began before anybody used the new members, so that value was current during the call.
3. The sessions that could have an unfenced map are those of the last map that the asker has fenced, and all that have joined since. If one of them has left the map, it may still run, and can give no word. The wait is then as it was.
4. So each session fences again within five seconds after another has left. That is a read of nothing from each drive.

The first session then records the fence in the map, which lets new sessions join.

A heartbeat has no bytes to spare. The epoch takes the place of the load, so nobody is shed for those few seconds. A build that sends no epoch is waited for, so this needs no feature.

## What is left

A rack that takes front-ends with it stops the cluster as before. That is THRONG5, whose marked test is in `test/restart`. Five sentinels would mend that for three or four enclosures, and the two could be combined.
Files that were striped over the three cannot be read in any case.

## How it is checked

- The two tests `AfterThreeEnclosures` in `cell` play both cases on real sessions.
- `TheSessionsWordFencesOnlyMapsThatNobodyHas` runs the real rule on every history of three epochs, in which sessions join, leave, take new series and stop at any map. That is 45,576 states.
  It fails without rule 3, and if a word of the epoch before is enough.
- Rule 2 is only argued. It rests on a request never joining a round of reads that has begun.
