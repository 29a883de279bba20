# Cells: reading three members, and a CAS in one step or two

**The problem.** Every operation checks a few pages against the drives, and every
change is a CAS on three copies. These two paths set the metadata rate.

## Reading past a CAS in progress

In the starting design a reader copies the highest version to any member that is
behind, so a reader of a hot page waits for fsyncs, and writes. But if only one
member is ahead, by one version of the current configuration, then the others'
version was complete and the new one has not been acked. The reader returns the
older one, and writes nothing.

The catch: a dead front-end's half-done CAS can now stay unseen, and be finished by
the next writer. That is linearizable, but code that judges what a dead session did
must use `Settle`. The data layer used `Read` in one such place, and its fault tests
found it.

## Receipts

A CAS whose answer was lost must be looked up afterwards. A list of recent CAS ids
would need thousands of entries to outlast a failover on a hot page. But a session has
only one CAS in flight per page, so one entry per session is enough: 93 of them take
9% of a page. If more sessions than that write a page during one failover, the session
in doubt ends itself.

## A rotten first member

Copying a good version back over it is wrong. It may have granted the next counter
to a CAS that is still on its way to the others, and would grant it again. So the
mender skips two counters, and lets the first sound member pick the winner. Since
[all three may be swapped at once](#two-steps-against-one), the same goes for any member.

## Three members against one

Reading one member needs a lease on the configuration, and either a third step in
every write or a small window in which a reader sees what two lost drives then take
away. To see what it could gain at most, f6645e4 read one member with neither.
`shoal bench metadata --files 5000 --duration 1s`, 256 workers, 32 cores, ops/s:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Three members | 49,000 | 41,400 | 54,800 |
| One, unsafely | 54,300 | 49,700 | 70,600 |

We had guessed at double, for a third of the fabric operations. It gave 11% to 29%:
the three small reads ride in messages that are being sent anyway. That is not
worth making every read depend on clocks. Removed in 345eeb3.

## Two steps against one

Swapping the first member before the others costs a round trip and an fsync. Most pages that the main job writes, a
session's new inodes, its files' extents and its decisions, have no rival, and paid that for nothing.

Swapping all three at once lets two rivals each win some members. Neither is then acked, since an ack needs all three, so
whoever sees the fork may take either and reissue it under a higher version. cebff40 has four policies. `test/crowd`, eight
creates from each of 25 writers on each front-end, in a new directory, two runs, seconds:

| All at once | 3 front-ends | 20 | 80 |
|---|---|---|---|
| Never | 0.72, 0.73 | 0.73, 0.89 | 0.94, 0.94 |
| Always | 0.53, 0.54 | 1.06, 1.51 | 1.64, 1.93 |
| On the first try | 0.40, 0.62 | 1.11, 1.24 | 1.77, 1.78 |
| **On the first try, if no other session is among the page's last four writers** | 0.35, 0.56 | 0.66, 0.70 | 0.87, 0.98 |

A fork costs both rivals four round trips, so among 80 front-ends a blind guess doubles the time. The receipts already say
who wrote a page lately, so the last policy needs no new state. With it a write or a create takes two round trips instead of
four, and a PUT three instead of seven ([costs](../docs/costs.md)). A swap that all three refuse alike is as good as a read.

**What I got wrong on paper first.** I thought that a complete version could have no rival anywhere, since every member went
to it straight from its base. That holds only within a configuration. The member that holds the rival can be replaced, the
winner copied to its successor and acked, and the old disk come back with a version that ties. So a version is now copied only in the
configuration that made it, and is otherwise reissued. A rebuild pays one more round trip and two small writes a page.

That was not enough either. Reissues that got no further than one member can leave it any counter, higher than later acked
ones. So versions are ordered by configuration first, the reverse of the starting design. Counters still only grow on each
member, as receipts need, because a reissue outbids every counter in sight.
