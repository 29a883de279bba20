# Cells: reading three members, and a CAS in one step or two

*2027-01-04. In force, but a lookup [may now read one copy](one-copy-lookups.md).* A read of a metadata page asks all three of its copies, so that no read depends on a lease or a clock. A compare-and-swap (CAS) goes to all three
at once, unless another front-end has written the page lately; then it goes to one copy first.

**Commits.** 6c287e4 has the first cells. Reading one copy is f6645e4, and was removed in 345eeb3. cebff40 has four policies for the CAS, and 3cb186e keeps the winner.

A *cell* is a page on three drives, which are the *members* of its group. Any change or restart of a member begins a new *configuration*. A version is *complete* once all three
members hold it, and only then is it acked.

**The problem.** Every operation checks a few pages against the drives, and every
change is a CAS on three copies. These two paths set the metadata rate.

## Reading past a CAS in progress

In [the starting design](starting-design.md), a reader copies the highest version to any member that is behind. So a reader of a hot page has to write, and to wait for fsyncs.
But suppose that only one member is ahead, by one version of the current configuration. Then the version on the other two
was complete, and the new one has not been acked. So the reader returns the older version, and writes nothing.

There is a catch. A CAS that a dead front-end left half done can now stay unseen, and be finished later by the next writer. That is still linearizable.
But code that decides what a dead session did must call `Settle`, which forces the outcome one way or the other. The data layer called `Read` in one such place, and its fault tests
found the bug.

## Receipts

If the answer to a CAS is lost, its sender must find out later whether it landed. The plan was a list of recent CAS ids in the page, but on a hot page that
would need thousands of entries to outlast a failover. A session has only one CAS in flight for each page, so one entry for each session is enough. We call that entry a *receipt*.
A page holds 93 of them, which take 9% of it. If more sessions than that write a page during one failover, the session that cannot learn its outcome ends itself.

## A rotten first member

When a CAS goes to the first member alone, that member picks the winner among rival writers. If its copy rots, it is wrong to copy a good version back over it.
It may already have granted the next counter to a CAS that is still on its way to the other two, and it would then grant the same counter again.
So the repair skips two counters, and lets the first sound member pick the winner. Now that
[all three may be swapped at once](#two-steps-against-one), the same goes for any member.

## Three members against one

Reading only one member needs a lease on the configuration. It also needs a third step in every write; otherwise a reader could briefly see a version
that the loss of two drives then takes away. To find the most that it could gain, f6645e4 read one member with neither safeguard.
These are operations a second in `shoal bench metadata --files 5000 --duration 1s`, with 256 workers on 32 cores:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Three members | 49,000 | 41,400 | 54,800 |
| One, unsafely | 54,300 | 49,700 | 70,600 |

**A wrong guess.** We expected double the rate, since it needs a third of the fabric's operations. It gave 11% to 29%, because
the three small reads travel in messages that are being sent anyway. That is not worth making every read depend on clocks, so 345eeb3 removed it.

## Two steps against one

Swapping the first member before the others costs a round trip and an fsync. Most pages that the main job writes have only one writer: those with
a session's new inodes, its files' extents and its transactions' decisions. They paid that cost for nothing.

Swapping all three at once lets two rival writers each win some members. We call that a *fork*. Neither rival is acked, since an ack needs all three members. So
whoever sees the fork may pick either rival and *reissue* it, which means writing its contents again under a higher version.

cebff40 has four policies for when to swap all at once. In `test/crowd`, 25 writers on each front-end make eight files each in a new directory. The table gives the seconds that two runs took.

| All at once | 3 front-ends | 20 | 80 |
|---|---|---|---|
| Never | 0.72, 0.73 | 0.73, 0.89 | 0.94, 0.94 |
| Always | 0.53, 0.54 | 1.06, 1.51 | 1.64, 1.93 |
| On the first try | 0.40, 0.62 | 1.11, 1.24 | 1.77, 1.78 |
| **On the first try, if no other session is among the page's last four writers** | 0.35, 0.56 | 0.66, 0.70 | 0.87, 0.98 |

A fork costs both rivals four round trips, so among 80 front-ends, swapping all at once regardless doubles the time. The receipts already say
who wrote a page lately, so the last policy needs no new state. With it a write or a create takes two round trips instead of
four, and a PUT three instead of seven ([costs](../../docs/internals/costs.md)). If all three members refuse a swap with the same version, that tells the writer as much as a read would.

**A wrong guess, on paper.** We thought that a complete version could have no rival anywhere, since every member went
to it straight from the version before. That holds only within one configuration:

1. Rivals A and B fork, and one member holds B.
2. That member is replaced. A is copied to the new member, is now complete, and is acked.
3. The old disk comes back with B, whose version ties with A's.

So a version is now copied only in the configuration that made it, and is otherwise reissued. A rebuild pays one more round trip and two small writes for each page.

That was not enough either. Reissues that reach only one member can raise its counter to any height, even above versions that are acked later.
So versions are ordered by configuration first and counter second, which is the reverse of the starting design. Receipts need the counter on each member to keep growing.
It does, because a reissue takes a counter above every one that its writer can see.
