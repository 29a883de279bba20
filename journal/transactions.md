# Intents on records, not on pages

**The problem.** A rename, link or unlink changes an entry and an inode, which are
usually in different leaves. The starting design put transactions below the tree,
with an intent on each page.

**Why that was changed before it was built.** This is reasoning, not a measurement.
A session numbers its inodes in order, so that concurrent creates share a leaf and
a CAS. In write-then-rename, those same inodes are renamed moments later. An intent
stays on its page for about six round trips, so with page intents the 64 files of a
leaf would be renamed one at a time, and creates in that leaf would wait too.

With an intent on each record, transactions on neighbours share CASes like any
other edits, and a split just moves intents with their records. The price is that
the tree cannot use transactions for merging. It freezes the node and lets its left
neighbour absorb it instead.

**Checking by value.** A transaction runs on hints, and at the commit each record is
compared with what it read. A conflict on the page alone therefore costs one more
CAS, not a new attempt. `Edit` goes further, and applies a function to whatever is
there, so two writers of one chunk or one inode never conflict.

**Watch and Fence.** A create must know that its directory is not being removed,
without putting an intent on it. Each leaf has a barrier count. A transaction notes
it, then reads the directory, and commits only if the count is the same. rmdir marks
the directory, then raises the count of each leaf. One of them must see the other.
Truncate uses the same pair, which replaced a sequence number in every extent.

**Decisions.** The first sketch had one record per transaction, deleted afterwards.
That is a third CAS, a stream of ever-growing keys, and garbage whenever an abort
comes late. Reused slots with a rising serial have none of these. All sessions'
slots would fit in one leaf, so each session cuts a leaf for its own.

**Wrong guesses.**

- "Values never repeat, so comparing twice gives a snapshot." Absence repeats: a
  record can come and go between two reads. The simulation found it.
- "A leaf that was just read needs no second look." It does if it held an intent,
  which may be decided later than the other leaves were read.
- "Optimistic retries are fair enough." With 256 clients putting Zipf-distributed
  keys, one PUT took 13 s and 313 requests were refused as too old
  (`shoal bench metadata --protocol s3`, on a loaded machine). Now an unconditional
  PUT that sees another win counts as having come just before it.
- "That cannot hurt." The PUT looked at its key between attempts, by leaving the transaction
  and starting another. So it never reached the attempt at which a transaction backs off and
  renews its hints, and one stale hint could keep it spinning. Writing 3,000 objects into a new
  cluster, 3 of 83 tries made over 50,000 retries; after 4b111a0, none of 89 made over 10,000.
