# A drive knows its place

2027-01-05. Adopted.

A drive records which cluster, enclosure and slot it belongs to before its first write lands, and refuses every request that is meant
for another place. The map counts a slot that holds a misplaced drive as lost, and status says where the drive belongs.

**Commits.** The winner is in 6c8090a, and the code from before it is at 0f42d24. The other options are not in the history.

## The problem

The map knew a drive by its slot, and took any unknown media there for a blank replacement. An operator who listed two drives in the
wrong order therefore had both overwritten. `go test ./test/faults/operator -run WrongPlaces` exchanges two drives in each of two
enclosures, runs the cluster for 10 s with no client, and finds them changed without this rule.

## The options

1. **Let the map refuse media that it knows from another slot.** This is the smallest change, and it is not enough. It does not know
   another cluster's drives. And some writes skip the drive's check of the epoch: heartbeats, the map itself, and the *signpost*, a record on every drive
   that leads a starting front-end to the map. Those go to whatever is in the slot, before any front-end has looked at what that is.
2. **Write the place into the signpost, and read it before writing.** The check and the write are then two steps, each path that writes
   must remember the check, and the signpost lies in bytes that can rot.
3. **Have the drive check.** Each request carries an owner, as an NVMe host does a reservation key. That costs 8 bytes a request, and
   one checkpoint of the drive's log, when the owner is first recorded. To the enclosure the owner is just a number.
4. **Follow a drive to its new slot.** Within an enclosure that could be done. But `enc2/drive1` would no longer be the second `--drive`,
   and an operator who is told that it has failed would pull the wrong one. Across enclosures it would break the rule that a stripe has at most two strips
   in an enclosure, without anything having been written.

We took the third, because no sender can go round it, however old its map. It replaces the copy of the place in the witness's header.

## What else it took

- **A misplaced drive needs a state of its own.** At first its slot simply counted as lost. With four such slots, a read just after the drives
  had been put back got an I/O error, because nothing waits for a lost drive. Counting them as silent would be no better. A silent copy of metadata is replaced only while
  another copy is verified, and after a cold start none is. So one exchanged pair would stop the cluster. The map therefore marks such drives as
  misplaced: they are rebuilt like lost drives, and waited for like silent ones.
- **A blank drive can stand in for one that has only moved,** as when a new drive is put first in the list. What was written to it would
  vanish when the list is put right, so the map does not accept the blank drive while it can see the real one in another slot.
- **A foreign drive's signpost leads to its own cluster.** A starting front-end reads the signposts of the first enclosure that it is given. If that had two drives, one of them foreign, the vote was a tie. Now a
  signpost counts only if its drive is in the enclosure that owns it.
- **The owner is made from the servers' addresses,** not from the enclosure's number. Two `shoal grow` at once both write to their drives
  as the same next number, and the loser's drives would have been refused for good.
- **`shoal recover` refuses** while a drive is misplaced. Misplaced witnesses look like a lost quorum, for which recovery is the last resort.

An old copy of a drive has the right owner, and an emptied one has none, so this check catches neither. Both are handled as faults of a drive, as before.
