# Old disks and zeroed pages

*2027-01-05. In force.* Settling a cell rewrites its header once in each configuration, so that a drive which comes back later cannot revive a half-done update.
And a version is never written over zeros or a garbled header, but only over a random *reservation* that its own writer has just put there.

Commits: both rules are in 6c8090a, and 0f42d24 is the code without them. 34c24df and 2e69d18 later corrected how a half-mended cell is judged.

A [cell](cells.md) is a page with a copy on each of three drives, its *members*. A member is *Full* if the map says that it has every acked write.
To *settle* a cell is to complete any update that has begun. To *reissue* it is to write the same contents under a higher version.
A *mender* is any front-end that repairs a copy, and its *bid* is the first swap of its reissue, made on a sound member.

## The problem

[The model check](cell-model.md) had found two ways to lose data, and we had written them down as limits. A third came from [the simulation](simulation.md).
Each loses acked data with at most two drives at fault.

| | |
|---|---|
| **A change surfaces.** | A front-end dies when its update has reached only one drive. That drive is swapped for an older copy, the cell is settled, and the cleaner frees what the update points at. The drive is put back, and the update wins. `TestSafetyASurfacingChangeLosesNothingAcked` then cannot read an acked file |
| **A first write is lost.** | Two copies of an acked first version turn to zeros. A rival's first write, which expects zeros, lands on them late |
| **Two copies rot alike.** | An update reaches two members, the third restarts, and the two rot in the same bytes. The page gave an error for good, although the third copy was right |

## A change that surfaces

`Settle` promised that a half-done update had happened or never would. But if all members agreed it wrote nothing, so nothing on the drives recorded that.

| Option | |
|---|---|
| Ignore a version that two Full members lack | Writes nothing. But after a power cut no member is Full, and the update wins after all |
| Reissue only in `Settle` | Protects the cleaner. But a dead front-end's remove could still take effect months later, on a page that nobody settles |
| **Reissue in `Settle` and `Scrub`** | Chosen. Versions are ordered by configuration first, and a drive that leaves or restarts changes the configuration. So one reissue outranks every version on a drive that is absent |

Verifying a drive that has restarted now takes three round trips a page instead of one. The two new ones write 64 bytes to each member. Reads and updates cost what they did.

## Swaps that expect zeros

Every other header occurs once, so a late swap fails. Zeros can occur again. The cause is thus wider than first writes: a mender that fills an
emptied member expects zeros too. The model showed that once we knew what to ask it (`quiet:u,r:E,E,Z,Z:0:3`: a reader returns a value from before an acked update).

| Option | |
|---|---|
| Write an empty first version beforehand | Our first guess. But that write expects zeros itself. If it lands late, it restores the very header that the rival's first write expects. It does nothing for menders |
| Write every cell at format | Protects first writes only, not menders, and sparse drives would have to find room for all cells at once |
| **Reserve, and build only on your own reservation** | Chosen. `internal/cell/reserve.go` has the rules |

Allocating a cell already spent a round trip on making the drives find room. That trip now carries the reservation, so a split takes no longer.
Filling an empty member takes four round trips a page instead of three.

The price is that menders cannot help each other to fill a member: any swap that two may send can land twice. So whoever meets another's reservation waits for 5 to 10 ms, and
then takes it over. The wait doubles with each takeover, or a crowd on slow drives would never finish.

**What I got wrong on paper first.**
- I had the mender choose a version, reserve, and copy. But it may pause before the reservation, and then copies a stale version.
  Its bid on a sound member now comes after the reservation, and fails in that case.
- I thought it enough to give the new version a counter two above the highest on any member. It is not.
  A zeroed member may have held the bid of a mender that died, which an older image of the drive brings back.
  So a reservation raises the counter by 256 if one member has no version, and by 65,536 if two have none.
  To defeat that, over a hundred menders of one page would have to die in turn, each just after its bid.

**What a second language model found in review.** With all that in place, `quiet:u,r:E,E,Z,Z:0:3` still failed, six minutes into its search, and it was in neither of the model's lists.
Two menders that have seen the same copies choose the same new version.
A bid counted as won if it found that version on the member already. So the late one went on to fill members that had
taken an update and been zeroed, and readers missed an acked update.
A bid now counts only if its own swap succeeded. `emptied:u,r:Z,Z:0:3` starts after the first two faults: it failed in 3 s, and now passes with 2,907,397 states.

Two more holes closed on the way.
We had allowed for a blank member having forgotten an update only if that member was Full, and not otherwise (`quiet:u:E,Z,F,E,E:0:5`).
And a page of zeros had not counted as [rot](rot.md).

## Two copies that rot alike

Suppose that two copies of the newest version are damaged in the same bytes, and the third copy is one update behind. Two histories lead
to that state. In one, the update was never acked, and two drives are at fault. In the other it was acked, and the third drive has been
replaced by an old image of itself, which makes three faults. We had answered both with an error. Telling them apart would take another write after every update.

The promise of surviving two drives covers the first history. So the third copy is now used, if no sound page can be pieced together from the other two.
It is still an error if their headers show that the third
lacks more than that one update. The header of a reissue does not show it, but [its receipts do](../bugs/limit11-page-may-go-back.md).
So with three drives at fault a page may go back, by one update unless those have rotted. Its reader gets no error,
but the front-end logs one. A page could already go back, if two drives were emptied and the third was an old disk.
