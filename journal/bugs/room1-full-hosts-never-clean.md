# ROOM1: once the hosts are full, scattered deletes do not bring writing back

It is open. A tester of full clusters found it at 613619b0.

**How it shows.** The hosts' file systems fill before the drives do. Two of every three small objects are deleted, and nothing can be written. Deleting a whole segment's data ends that, and so does room on the hosts.

**Cause.** The cleaner's reserve is counted in free zones. Those that are left are the ones that were never written, which a full host refuses.

**What was considered.** Nothing was built.

- Refuse clients while the hosts' free space is under two segments. The probes and the sessions' reports are a second old, and open segments have yet to take their room, so a crowd would overrun the margin.
- Count only written zones towards the reserve. That keeps a reserve, but there is none to begin with.
- Have each drive allocate the reserve's room in advance, and give it only to Ops that say that they clean. That is exact, and also holds against other programs. It needs a new flag in the fabric, and the second rule to refill it.

**Holes make it worse.** A freed zone counts as written, but [a hole](../design/columns.md) in it has no room on the host. A stripe that meets one is refused, its segment is closed half empty, and the zone is shunned.
So even deleting everything may not bring writing back. In virtual time, with a quarter of every stripe skipped, 12 MiB could not be written where 40 had been deleted. With no holes they could.
On real processes that skipped at random, 158 MiB were deleted and 49 written again. With enclosures that stopped in turn writing did resume, but the hosts had filled at 65 MiB, against 189 with no fault.
That figure includes the garbage of overdue stripes, and of 68 requests that timed out and were sent again. Punching a freed zone out of its file would cure this case, but drives can wipe only Fast.

Three cures within package `stripe` were thought through, and none would do. Not counting such zones as written strands the room that they do have. Skipping the strips that were refused wastes the rows of each try,
since a row is encoded only once. Filling holes with zeros sends them over the very links that were skipped. So it needs a verb that punches Bulk under a zone's guard, and a feature.
