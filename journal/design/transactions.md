# Intents on records, not on pages

*2027-01-04, changed on 2027-01-05. In force.* A transaction that spans several leaves puts an intent (a provisional new value) on each
record that it changes, and not on whole pages. It commits with the CAS of its last leaf, which also records that decision.

Commits: 6c287e4 built intents on records, with a table of decisions for each session. 6c8090a replaced that table by the commit in
the last leaf. Intents on pages were never built.

**The problem.** A rename, link or unlink changes an entry and an inode, which are
usually in different leaves. The [starting design](starting-design.md) put transactions below the tree,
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

**Checking by value.** A transaction reads from *hints*, which are the front-end's remembered copies of pages and may be stale.
At the commit, each record is compared with the value that the transaction read. If only other records in the page have changed, the cost
is one more CAS, and the transaction does not start again. `Edit` goes further: it applies a function to whatever value the record
has at the commit, so two writers of one chunk or one inode never conflict.

**Watch and Fence.** A create must know that its directory is not being removed,
without putting an intent on it. For this, each leaf has a counter called its *barrier*. The create notes the barrier of the leaf that it
will write, then reads the directory (a *watch*), and commits only if the barrier is unchanged. rmdir first marks the directory, and then
raises the barrier of each leaf that could hold its entries (a *fence*). So either the create sees the mark, or rmdir sees the new entry,
or the create's commit fails. Truncate uses the same two operations, which replaced a sequence number in every extent.

**Where the decision is.** *Changed 2027-01-05.* A *decision* is the record that says that a transaction has committed.
Until then, each session kept a table of decisions in a leaf of its own.
A transaction swapped each of its leaves twice, to place intents and to resolve them, and swapped that table once. In a
[wide directory](wide-directories.md), other front-ends compete for one of those leaves,
and the session seldom has other edits that could share its CAS. With 80 front-ends, deletes in one
directory ran at 39% to 46% of their rate in a directory each (`shoal bench creates --spreads one,many --file-size 4KiB --writers 2000`).

| Option | Swaps of the contended leaf | Judgement |
|---|---|---|
| A table of decisions | 2 | Removed |
| Remove the name alone, and then the inode as an orphan | 1 | Not built. A handle would outlive its file after a crash, and renames gain nothing |
| Leave committed intents unresolved | 1 | Not built. Every reader would look up decisions, and a dead session's could never be dropped |
| **The last leaf's swap is the commit** | 1 | Built. Deletes ran at 65% and 72%, on a busy machine |

The decision is stored with a record of the last leaf, and that record is called the *anchor*. Others abort the transaction by raising
that leaf's barrier, just as a fence does. So the table, its slots and the sweep that cleaned it are gone, and every transaction over
several leaves takes one swap less. There are two prices. Whoever overwrites a decision must first read the leaves that it lists, to
resolve any intents that remain there. And an abort restarts the other transactions that are under way in that leaf.

No intent protects the last leaf. So if a transaction's other leaves were slow, and others kept rewriting its anchor, it started again for
ever. It did not even count as contended, since it never met an intent. Now, after three lost commits, that leaf is written first and gets intents.

**Wrong guesses.**

- "Values never repeat, so comparing twice gives a snapshot." But absence does repeat: a record can be created and deleted between two reads. The simulation found it.
- "A leaf that was just read needs no second look." It does if it held an intent,
  which may be decided later than the other leaves were read.
- "Optimistic retries are fair enough." With 256 clients putting Zipf-distributed
  keys, one PUT took 13 s and 313 requests were refused as too old
  (`shoal bench metadata --protocol s3`, on a loaded machine). Now an unconditional
  PUT that sees another win counts as having come just before it.
- "That shortcut for PUTs cannot hurt." The PUT looked at its key between attempts, by leaving the transaction
  and starting another. So it never reached the attempt at which a transaction backs off and
  renews its hints, and one stale hint could keep it spinning. Writing 3,000 objects into a new
  cluster, 3 of 83 tries made over 50,000 retries; after 4b111a0, none of 89 made over 10,000.
