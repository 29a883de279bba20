# The nursery: a small PUT in one swap

*2027-01-10. Built for PUTs, and not taken: it is [a patch](nursery.patch) to 47fd6bc4.* With its drain it makes about twice the PUTs of the tree, and **misses the aim of 40,000 a second.**
[As built](#as-built) has the figures, and where the code departs from the design that comes first here. A small PUT can be stored with one swap on each of three drives, and keep all the promises with two of those drives faulty in any way but forgery.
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

These follow from the design, and are not those of the code. They leave out the walk to the directory.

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

**It leaves out** the code, space, and everything that involves a second name. These rules are the review's. [As built](#as-built) says what became of each.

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

So it was not built for NFS.

## As built

All figures are of 4 KiB PUTs from 2,000 writers, at 80 front-ends over 24 enclosures on 32 cores, with drives of 1 GiB in memory.

### What there was to gain

[A patch](nursery-ablations.patch) to 58298430 leaves parts of a PUT out. Each row is three storms of 5 s, or six for the first. Those include the flush of the buffer, which storms of 2 s do not, and so make 13,400 where those made 17,000.

| A PUT that | Thousands a second | Messages | µs of the nodes |
|---|---|---|---|
| is whole | 12.3 to 14.1 | 12.4 to 15.2 | 2,020 to 2,320 |
| ...and yields before it begins a turn of a page, or a batch of small writes | 14.3; 14.7; 15.2 | 12.6 to 13.2 | 1,880 to 2,040 |
| ...and also waits for four fifths of its front-end's writers | 14.3; 13.1; 16.3 | 10.6 to 13.9 | 1,740 to 2,100 |
| stores its bytes and its inode, but gets no name | 21.5; 23.7; 26.1 | 5.5 to 5.9 | 1,070 to 1,250 |
| ...and swaps a slot for its name | 20.2; 20.5; 23.3 | 6.9 to 7.4 | 1,210 to 1,350 |
| is one blind swap on eight sets of drives, with no check and no drain | 46.3; 55.9; 58.8 | 2.2 to 2.4 | 450 to 590 |
| ...on two sets, in batches | 51.2; 46.1; 54.0 | 0.5 | 370 to 420 |
| stores nothing | 151 to 161 | 0 | 140 |

**Committing a front-end's PUTs together cannot do it.** Its 25 writers already share their inodes' swaps, and their names fall on 25 of 1,024 lanes. Even a name that cost nothing would give 1.8 times.
Slots for names alone, with bytes and inodes as today, would give 1.5 times before any drain. So the bytes go into the pens too.

### What it makes

    shoal up --nursery --frontends 80 --enclosures 24 --drive-size 1GiB --buffer-size 32MiB
    shoal bench creates --protocol s3 --kinds rank --spreads one --file-size 4KiB --duration 30s

| One run each, in turn on one machine | Without the flag | With it |
|---|---|---|
| PUTs a second for 30 s, with the flushes or the drains inside | 13,125 | **30,479** |
| ...messages and µs for each | 14.8; 2,240 | 4.8; 940 |
| ...ms: half; the slowest 1%; the slowest | 142; 364; 884 | 40; **528; 1,474** |
| ...epochs, with the listing | 4 | 26 |
| The S3 listing after it, which waits for the last drain | 395,590 keys in 18.6 s | 920,034 in 43.0 s |
| PUTs a second for 5 s | 14,955 | 30,051 |
| Two stalls for 4 GiB over S3, s. No nursery opened | 2.83; 4.77 | 2.71; 2.75 |

In the long storm 5.4% of the PUTs were passed, and the rate fell from about 36,000 to 26,000 as the slots and the lanes filled.
A mix of lookups with 5% of writes, at 8 over 9 on four busy cores, made 6,330 a second without the flag and 5,850 with it, in one run each.

Other hosts were slower. The first storm, of 12 s, made 24,870 a second, at 4.2 messages and 1,060 µs each. Its drains ran inside it, and 2.5% of its PUTs were passed. All 311,000 files were listed and read back.
Half of its PUTs took 51 ms, against about 130 in the tree. But the slowest 1% took 590 ms, against about 410, probably in waiting for a seat. Two storms of 8 s made 24,100 and 28,900.

### Where the code departs from the design

| The design | As built | Why |
|---|---|---|
| A nursery opens at any time, with a seal (rules 5, 6 and 18) | It opens only as its directory is widened. The inode says so, and is written under a map that has the nursery | Whoever uses a lane has read that inode, and so has that map. The widening already makes earlier requests start again. No seal is needed, and no directory can thrash |
| A blind PUT may replace a key, so every GET reads the slot (rules 11 to 13) | It only makes a name that has no record. A record in the tree is the truth | Lookups of names that exist cost nothing more. A move is "write if absent" |
| A GET reads in place | It plugs the slot, and moves the file or leaves a tombstone | One path serves every request, NFS's too. Many reads end the nursery, and a restore then meets none |
| A PUT takes one trip | It takes two, and six ops where one leaf has the whole path. The first checks the path as any PUT does | Rights, dead ends, leases, the directory's times and an SDK's retry then need no rule of their own |
| Close after some seconds, and open again | The slots last, and two halves of seats take turns. A turn is one epoch | One generation is drained while the next fills |
| The drain reads every slot | It reads an index that the same swap writes | The slots are 170 MB a copy here |
| A swap is never sent again under a later epoch (rule 16) | It is, to the drives that refused, while the nursery is open | Otherwise each turn would send every PUT in flight through the tree |

**The one meeting place** is a gate in `txn`, which `fs/object_nursery.go` fills. No transaction, view, scan or fence takes a record in the directory's lanes to be absent until the gate has brought it in.
What is left of rule 18 is its mirror: a reader may hold leaves from before a drain, when the gate has gone. So it goes by the map with which it began, too.

| What was only on paper | Became |
|---|---|
| A rename, rmdir or chmod above | Nothing new. They fence the lanes of the directories on their fence lists, and a fence meets the gate. A PUT is blind only while its directory is on those lists |
| A name that is also a subdirectory | Nothing new: a mkdir reads the name, and so passes it |
| Snapshots and clones | The map announces no cut while it has a nursery, and opens none while a cut is announced |
| Quotas and the trash | Each PUT checks the quota. A blind one replaces nothing, so the trash has no part in it |
| Full metadata | It opens and turns only below half full, and a drain may use the reserve. **That is no reservation:** others can still fill the cluster within those seconds |
| Status and `fsck` | A pen's drives count in the map's tolerance |
| A slow enclosure | Pens keep off those that are avoided, and one that becomes so ends the nursery. They do not keep off [far ones](far-enclosures.md) |
| An SDK's retry | Its fence of the key passes the name. A first attempt checks the record of retries in its first trip |

### What the model had missed

- **A stamp is not always a date.** A request whose arrival is in doubt gets the latest stamp that it can have had, and the tree refuses it by an earlier cutoff. In the nursery it beat a newer PUT, once two drives had lost that. Only PUTs whose stamp is their cutoff are now blind.
- **Generations make rule 8 bind the drain.** A file that only some copies show may lose its slot to an acked PUT of the next generation. So the drain plugs for such a file, and asks the slot.
- **A PUT that the closing catches halfway** may find its own file in the tree, under the later stamp of its batch. It was refused for that. The entry of such a file now has its id.

The model was not extended to these. Each of 22 rules was taken out of the code in turn, and a test in `fs` then failed or hung.
Seven survived at first, and got tests. The simulation passed 1,500 seeds from 84,084,000,000. In most of them a fault ends the nursery within its first hundred files.
On real processes, storms were read back whole after a front-end was frozen for 7 s, and after one was killed with an enclosure.

### What was tried, and what stands in the way

- **Waves** held a front-end's PUTs until the last had returned, or until most of its writers had come. Messages fell from 3.7 to 3.9 to between 3.2 and 3.5. The rates of five storms of 8 s were 17,000 to 27,800, against 24,100 to 28,900 without, on a disturbed host. They were dropped.
- **Holding back every small body** until the PUT knows its way moved the store after the check of the path. One checkpoint run then stalled for 3.6 to 4.3 s, against 2.7, with no nursery open. That may have been noise. Only the bodies for a prefix that has had blind PUTs are held back now.
- **A PUT still costs about 1,000 µs,** and 40,000 a second would need 720. The blind swap and S3 itself take 450 to 590 of those. Of its ops, 3.0 are the swap, about 2.6 the check of the path, and about 1 the drain.
- **The check could go** for all that is followed by a fence. Dead ends, a directory's pinned mtime, and retries from before the opening would each need a rule. By the counts above that would give about a fifth more, which is still short. It was not built.
- **The main job gains nothing.** Its directory is widened by its shards, and its small files average 16 KiB, which is too much for a seat on these drives.

### Why it stays a patch

It is 3,300 lines, a gate in every transaction, and a stored form that every later build would have to open. For that it gives one kind of storm 2.3 times the rate, until somebody lists the directory.
The main job and NFS gain nothing, and the slowest 1% of PUTs take longer. A cluster that fills in mid-storm blocks that directory's listing, and every snapshot.
Nobody but its author has tried to break it, and it has not run on separate machines, where trips count for more. Take it up if a user's work is storms of small PUTs.
