# The nursery: a small PUT in one round trip

*2027-01-10. Modelled, and not built.* A small PUT can be stored with one swap on each of three drives, and keep all the promises with two of those drives faulty in any way but forgery.
The first design was unsafe. The rule that mends it is that **copies are never repaired: any disagreement is settled once, in the tree, in favour of the latest stamp.**

The model is `test/models/nursery`. `SHOAL_TESTS=full go test -v ./test/models/nursery` prints every counterexample, and `-deep` goes further.
[The prototype](nursery-prototype.patch) applies to 25d8cf4e. It is the design that was not taken as it stood, and it loses data.

A *nursery* holds the new files of one crowded directory, until it is *drained* into the tree. A name hashes to a *slot* in one of several *pens*, each of which is on three drives.
A slot holds a *word*, which points at a *record* with the file's name, [stamp](stale-requests.md) and bytes. Each front-end writes records in its own part of the pen, its *seat*.
A PUT that fills a slot has read nothing, and so is *blind*. A *plug* is a word that only keeps blind PUTs out. The name's *entry* is its record in the tree.

## The problem

The job needs 60,000 files a second in one directory. In a storm a file takes six trips in series, ten messages and 1,500 µs of CPU. The review of 25d8cf4e built the prototype, and measured it at 80 front-ends over 24 enclosures, with 2,000 writers.

| On 32 cores | 25d8cf4e | The prototype |
|---|---|---|
| PUTs a second | 17,268; 17,415; 9,748 on a starved host | 45,677; 45,671; 44,089 |
| ...µs, messages and KB for each | 1,630; 11.5; 41 | 584; 3.3; 16 |
| NFS files a second | 16,777; 17,285; 8,969 on a starved host | 35,773; 39,971; 42,022; and up to 48,460 if it opens early |
| ...with a LOOKUP first, as Linux sends | 13,381; 14,754; 15,718 | 35,680; 38,817; 39,338 |
| Stall for 4 GiB over S3, s | 5.56; 4.49; 2.59; 2.47; 2.65; 2.93 | 2.13; 1.94; 2.11; 1.96 |
| With another load generator: files a second over NFS; S3 | 8,900; 14,600 (medians) | 15,600; 45,500 |
| ...and a mix of lookups and writes, a second | 29,000 | **2,300** |
| **On 128 machines:** files a second over NFS; S3 | 7,100; 4,200 | 38,100; 41,500 |

A bare relay made 81,000 on those machines. The drain added about 115 µs a file, and the first listing of 95,000 names took 2.5 s.
With the other generator all three runs passed their time limit, and only one gave figures. Why the mix was twelve times slower was not traced.

**The review's wrong guesses.**

- Blind slots for names alone gained almost nothing: 5,000 to 6,000 files a second on six cores, as before. With the inode and the bytes too it made 12,000 to 16,000.
- Fewer messages should have given 60,000. At 1.1 a file the rate was level, with five cores idle.
- Races do not stop today's design from growing: in simulation it made 46,000 with 80 front-ends. Its trouble is its price.
- Moving each file into the tree on its first read made restores 2.5 times slower.
- Opening a nursery at four concurrent creates was too eager.

## The options that lost

| Design | Why not |
|---|---|
| The prototype: the first member is the truth | It has no recovery at all. It also needs a CAS of two words, which an old enclosure misreads, and which panicked one |
| The review's design on paper: after a fork, copy the first member's word over the others, and mark it as chosen | Its model passed 10 million states, but struck drives only at the closing. If the first member silently zeroes a slot, a rival wins there, and is copied over both good copies |
| The same, but keep the majority, and make "empty" a word that is not zero | Two drives lose an acked PUT, and an older one that was paused lands on both. It then has the majority. The model finds this |
| Close the nursery at any disagreement | Safe, by argument. But every GET that met a PUT in flight, and every two names that raced for a slot, would end it |

## The design

It is the review's smallest form: only small, unconditional PUTs are blind, and no handle ever names a record. Enclosures do not change, since the epoch is the fence.

| The map says | Then |
|---|---|
| Nothing | The tree serves. Pens come from free slabs, which have been wiped |
| **Open,** with the directory, the pens' drives and a number that is never used again | All requests for the directory go by the rules below. Somebody seals the epoch (`Session.Seal`), and only then may PUTs be blind |
| **Closing** | Any request for the directory helps to drain it, or waits. It closes on a timer, for a request that needs it, and when a pen's drive restarts, rots, is slow or leaves |
| Nothing again | The tree serves. The pens are wiped as any free slab is |

- **A blind PUT** sends each drive one CAS: if the slot is empty, write the word and the record. If all three then hold its word, it is acked. Otherwise it has seen three full copies, and goes on to *settle*.
- **Any other PUT** first plugs the slot: the same CAS, with a plug. It then settles.
- **To settle** is one transaction on the entry. Of the files with this name that any copy showed, the *winner* has the latest stamp. Unless the entry already *overrides* its slot, the winner is moved there.
  The PUT then goes ahead as it does today, with its condition and the check of stamps. Whatever is written is marked as overriding, with the nursery's number.
- **A GET or HEAD** reads the three copies and the entry at once. It returns the entry if that overrides, or if no copy has a file of this name. It returns the slot's file if all three have it. Otherwise it plugs and settles.
- **A drain** reads every copy under the closing epoch, but for drives that the map has given up. It moves each name's winner, and then ends the nursery in the map. Anybody may begin it again.
- **Everything else** closes the nursery first, and waits.

**Why it holds.** One of the three drives is sound, and there the slot is written once. An acked PUT is on that drive, so all who settle or drain see it.
Any other file that they see belongs to a PUT that has not been answered, and so may take effect, or else the entry overrides already. The tree records the choice once.
Linearizability thus needs no clock. The stamps only pick the winner that promise 3 wants, and are trusted no further than today.

| Rule | Without it | Faulty drives |
|---|---|---|
| 1. An ack needs all three | Both lose the file | 2 |
| 2. A GET hears all three | It hears the two that lost the file, and returns the old one | 2 |
| 3. So does whoever plugs | The same, by way of the tree | 2 |
| 4. So does a drain | The same, for good | 2 |
| 5. No PUT is blind before the seal | A front-end with the old map reads only the tree, and misses an acked file | 0 |
| 6. Nor is one that arrived before the seal | It is held, a newer PUT is acked in the tree, and the held one then hides that | 0 |
| 7. The checksums of words and records cover the nursery's number | A drive loses the wipe, and the last tenant's file is drained into this directory | 1 |
| 8. The slot is plugged before the entry is written | A later blind PUT is acked, and the entry hides it | 0 |
| 9. A GET that meets different copies settles before it answers | It returns a file from one drive, which then loses it. The next GET returns the old file | 1 |
| 10. The latest stamp wins | A paused, older PUT lands on two drives that lost an acked one, and outvotes it | 2 |
| 11. A PUT moves the winner before it writes the entry | An older PUT replaces an acked one. Or a condition is tested on the old file | 0 |
| 12. Nothing is moved to an entry that overrides | A slow mover undoes a newer PUT | 0 |
| 13. A GET reads the entry even if the slot is full | It returns a file that has been replaced | 0 |
| 14. A DELETE or a listing drains first | A DELETE's entry hides a later blind PUT | 0 |
| 15. A drain reads under the closing epoch | A PUT lands just behind the drain on each drive, and is acked | 0 |
| 16. A blind swap that is refused for its epoch is not sent again under a later one | The same | 0 |
| 17. Nor is a drain's move | A paused drainer revives a deleted file | 0 |
| 18. Nor is a read or a commit in the tree | It began before the opening, and ends without having looked at the slot | 0 |

**Rules 17 and 18 go against today's code,** in which `cell.Store` retries under each new map and tells nobody. A transaction must note what the map said of its directory's nursery,
and start again if the map under which its ops were served says otherwise. That is the one place at which everything else must meet the nursery. Epochs that leave the nursery as it was do not matter.

**To build it.**

- The drain goes by slots, and by every word on every copy: different copies may hold different names. Another name's word acts as a plug.
- A word or a record that fails its checksum acts as a plug too. Try the record on each drive that showed the word, before giving it up.
- A seat's space is used once in a nursery. A full seat sends its PUTs the other way.
- Put some bits of the name's hash in the word. A PUT that meets another name then need not read the record.
- A drain passes over at most two drives. Cells do better than the promise, and wait if the only copy in reach is suspect. A drain should too.
- `Seal` skips silent drives. Do not count an opening as sealed while all the members of some group are silent.

## Counts

These follow from the protocol, and were not measured. They leave out the walk to the directory.

| | Trips | Ops |
|---|---|---|
| A PUT today, [in a busy directory](../../docs/internals/costs.md) | 3 | 18 |
| **A blind PUT** | **1** | **3** |
| One that finds its slot taken, or any other PUT | Today's, and 1; 1 more to read a rival's record | Today's, and 3 or 4 |
| A GET or HEAD of a nursed file | 2: the slot and the entry, and then the record | 7 |
| ...of any other name in the directory | As today | Today's, and 3 |
| Opening; closing | An epoch and a seal; two epochs and the drain | |

With *n* files in *s* slots, about *n* / 2*s* of the PUTs find their slot taken. So 30 s at 60,000 a second need 18 million slots to keep that to 5%, and a drain reads them all on three drives.
It is better to close after a few seconds, and open again. The nursery's number in each entry should allow that, though the model has only one nursery.

## Wrong guesses

- The review wanted an empty slot to be a word that is not zero. It need not be: zeros are one more lost write, and the design survives two.
- It wanted tombstones kept until the drain ends, and the leaves fenced then. Rule 17 does that, and the model forgets at once that an entry overrode.
- It found two lost writes ambiguous. They are, but nobody needs to know which PUT was acked, if the later one wins.
- We expected rule 9 to be needed with sound drives. It is not: every GET then sees the one copy that the first saw.

## The model

It has one name, its slot on three drives, its entry, and the map. Each op is a step, and any request may pause or die between two steps, or use an old map. A blind swap may be resent at any time.
A change to the entry may stay half done, and take effect under a later epoch. A client's retry is one more PUT. The nursery may close at any step.

A faulty drive keeps no state. At each op it answers as if the slot were empty, damaged, or held any word that was ever sent, and it may ignore epochs.
That covers zeros, rot, old disks, lost writes and replacement, any number of times. Two drives are so throughout.

The history must be linearizable, so no acked file is lost or revived. No value may follow one that arrived later, which is promise 3. A conditional PUT must replace the very value that it tested.
In the table, `p` is a small PUT, `o` a large one, `c` a conditional one, `d` a DELETE, `l` a listing, and `g` any number of GETs in turn. Changes arrive in the order given.

| Requests | States | Requests | States |
|---|---|---|---|
| `ppg` | 602,179 | `ppg`, from before the opening (with `-deep`) | 945,767 |
| `pog`; `opg` | 160,952; 110,536 | `pcg`; `cpg`, the same | 253,625; 237,255 |
| `pdg`; `dpg` | 98,413; 66,200 | `pdg`, the same | 171,280 |
| `plg`; `ppl` | 79,459; 39,350 | `pcg`, the same, with clocks that run backwards | 267,858 |
| `pgg` | 252,791 | `ppg`, with such clocks | 553,430 |

With clocks that run backwards only linearizability is checked. Without `-deep` all takes about 12 s of CPU.
`-deep` also adds ten searches of four requests, of 1.4 to 16.8 million states each, and two with fewer faulty drives. They take nine minutes, and all pass.

**It leaves out** the code, space, and everything that involves a second name. These rules are the review's, and are still only on paper.

| | |
|---|---|
| A rename, rmdir or chmod of the directory or above it; a change of its bucket's policy | Closes the nursery first. The opening must conflict with those that are under way, as a [fence list](fence-lists.md) does |
| A name that is also a subdirectory | A blind PUT cannot see that. Open only where there is none, or plug those slots first. A mkdir drains |
| Snapshots and clones | Bar nursing, drain, and then cut. A half-written word must not straddle a cut |
| Quotas and the trash | Check the quota at each PUT, and drain within seconds. A move frees or trashes the file that it replaces |
| Full metadata | Reserve the drain's room at the opening, or `ls` and the deletes that would free room both fail |
| Status and `fsck` | Degraded from the loss of a pen's drive until the drain ends. The drain is the rebuild |
| A slow enclosure | It delays an eighth of the names, and so 98% of the writers of 30 files. Choose the drives at the opening, and close on slowness |
| A listing in mid-storm | It waits for the drain |

[An SDK's retry voids its earlier attempts](s3-attempts.md) by a record that a blind PUT does not read. So only first attempts may be blind, and a retry plugs the slot.
That is not enough, on paper: a retry may have been served before the opening, while the network held its first attempt, which then arrives looking young.
Each front-end must therefore read the records of retries once after the seal, before its first blind PUT.

## What NFS handles would add

None of this is modelled. The smallest form gives NFS nothing, since a shard's WRITE would drain its directory.

1. **A CREATE may fail.** Two rivals cannot both be ordered, as two PUTs can: one must get `EEXIST`. With two lost writes, the copies do not say which was acked, and the latest stamp is the wrong choice.
   The earliest is wrong too, if it was paused. This looks fatal for an exclusive create in one trip: it needs a second step that confirms the winner, or enclosures that [remember their writes](one-copy-lookups.md).
2. **A CREATE must know that the name is free.** A blind one does not, so the opening must plug the slot of every name that exists, or the directory must be new.
3. **A handle outlives the nursery.** It must name an ordinary inode number, which maps to a seat until the drain, or it opens a later tenant's file. Even a plain CREATE hands one out, so the loser of a fork may be a file that is in use.
4. **A record changes.** It passes through five states, so the first WRITE is a second write-once word, with its own plugs and its own settling. It races with SETATTR, with a move and with the drain.
5. **A resent WRITE must take effect once,** so its receipt moves with the file.
6. **A move writes two leaves.** The inode can be in the tree while its name is in a pen, which the sweep takes for an orphan. Rule 17 must cover both leaves.
7. **Linux's calls undo the gain.** The SETATTR after an exclusive create, and a rename after a write, each move one file, probably at more than today's cost.

## Recommendation

If the nursery is built, build this form, for PUTs alone, behind a feature. It keeps the prototype's one trip and three ops, and so should keep most of its 2.6 times. Build rule 18 first, and test it with every kind of request.
Trace the slow mix before anything else: a GET still reads the entry, and a load that deletes or lists as it writes would open and close nurseries all the time. Such a directory should not be nursed again for a long while.

Do not build it for NFS. The prize for PUTs is about 0.6 s of a stall of 2.6 s, so first see how much of that a shorter path through the tree takes, which serves both protocols.
