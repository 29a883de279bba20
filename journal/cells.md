# Cells: reading three members, and a CAS in two steps

**The problem.** Every operation checks a few pages against the drives, and every
change is a CAS on three copies. These two paths set the metadata rate.

## Reading past a CAS in progress

In the starting design a reader copies the highest version to any member that is
behind, so a reader of a hot page waits for fsyncs, and writes. But if only the
first member is ahead, by one version of the current configuration, then the others'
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
mender skips two counters, and lets the first sound member pick the winner.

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

Not built. Swapping all three at once saves a round trip when there is no rival, but
two rivals can each win some members, and then need an extra round to agree. In one
directory about a tenth of swaps meet a rival. It remains open for pages that only one
session writes, such as new inodes.
