# Wide directories, and leaves that are there before the crowd

*2027-01-05. In force.* When many front-ends create files in one directory, it becomes *wide*: its new names are hashed over 1,024 key ranges,
called lanes, that all wide directories share. The leaves of those lanes, and the leaves that are private to each session, are made in advance and never merged away.

Commits: all that was kept is in 6c8090a. It replaced the split points of 5a2de4e. The trials that lost, and the steps that the tables
compare, were combined into 6c8090a too, and cannot be checked out by themselves.

## The problem

A leaf takes one CAS at a time, and a new directory is one leaf. [Splitting it many ways](splits.md) took dozens of round trips, during which
2,000 writers waited, and upkeep merged the pieces again after each delete. The same went for the ranges that are private to a
session, which all began in one leaf. With 80 front-ends on one machine, one directory took 5,500 small files a second, against 25,600
with four. Listing a directory that had been emptied took 20 s.

## Where leaves begin

| Option | Judgement |
|---|---|
| Split sooner, or into more pieces | [Tried](splits.md). No gain on real machines |
| A forest: many trees, whose permanent roots are at computed addresses | A prototype, together with [arenas](arenas.md), made 14,200 files/s. But ledgers, rebuild, fsck and growth would each have to know of the roots, and a scan across roots is a second kind of scan |
| **One tree, with boundaries that each layer declares** | Built. It made 16,100 files/s on its first run. A `tree.Region` bears only on speed, so no invariant changed |

What the forest would still save is the inner nodes. They are hints, and cost about a tenth of a read for each create.

## Widening

The protocol is in `fs/name_wide.go`. A directory's entries begin *at home*, just after its inode and usually in the same leaf. Widening moves nothing:
a name that has a record at home stays there. The price of a wide directory is that a listing must read a leaf of every lane, and an rmdir
must [fence](transactions.md) one.

**When to widen.** The first rule was to widen after losing three races for the home leaf. With a directory for each of 2,000 writers, that
widened 457 directories, apparently because they merely shared a leaf with others, and the clean-up took some 10 s longer. Now the leaf must
also hold sixteen names that other sessions put in *this* directory, and the same run widens one. Names from five other sessions within two
seconds are enough too, since each of those names costs a round of races. If neither holds, the tree splits the leaf between two directories.

**Temporary names.** `x.tmp` is hashed to the same lane as `x`, and so are names with six other suffixes. Writing a temporary file and
renaming it therefore touches one shared leaf. With any other temporary name it touches two.

## What a create still costs

    shoal up --dir /dev/shm/crowd --frontends 80 --enclosures 24 --drive-size 1GiB --buffer-size 32MiB
    shoal bench creates --kinds rank --spreads one --file-size 4KiB --duration 4s --writers 2000

Before the cures in the next section, each file of 4 KiB took 15 messages, 2.3 swaps, 3.5 reads of a page and 0.3 lost races.
The lane's leaf accounts for half of that. Its swap cannot
be shared with other creates, because a session's 25 writers are in 25 different lanes. The lost races are those of 2,000 writers
on 1,024 leaves, on a machine so short of CPU that they are all in flight at once.

| Tried, to spare the read before the swap | Reads of a lane, for each file | Lost races there | Kept |
|---|---|---|---|
| No change: a hint of a shared page is trusted for 2 ms, and is read again if it is older | 1.8 to 1.9 | 0.24 | yes |
| Trust it for half the time that the page's recent versions lasted | 1.9 | 0.27 | no: most leaves are new to the session, and have no history |
| Trust it for 60 ms | 1.5 | 0.48 | no: the same number of messages |

## The first seconds of a storm

A storm of four seconds makes 60,000 files, and there are 80,000 pairs of a session and a lane. So a cost that a session pays only on its first use of a lane is
paid by nearly every create. Counters by kind of leaf found five such costs.

| Cost | Seen as | Cure |
|---|---|---|
| A session had no hint of a lane | 2.1 reads of a lane for each file, against 1.3 once cured | It fetches them all when it starts |
| Each rmdir of a wide directory raised every lane's barrier, so the next create there started again | 0.7 to 0.8 retries a file | Each fence now has a level, and a create ignores fences below its own directory's level. That level is the time until which the directory is [busy](namespace.md#a-directorys-times) |
| A widening took three steps, and every session polled for their end | 12 to 17 reads of a directory's leaf for each file, over 128 directories | One CAS, if the directory fits in its inode's leaf |
| A stale hint showed a busy directory as no longer busy | 1.35 retries a file, over 128 directories | The writer guesses that it is still busy, and the commit checks the guess |
| After any session had found the write buffer full, no session allocated from it for 10 s | Every small write went to flash in a padded stripe, although the buffer was empty: 20 messages a file against 13 | Only idle sessions wait for that long |

| Rate of creating 4 KiB files in one directory or in 128, as a fraction of the rate with a directory for each writer; three runs of `scripts/crowd.sh --rows creates` | NFS, one | NFS, 128 | S3, one | S3, 128 |
|---|---|---|---|---|
| Before | 0.88, 0.84, 0.88 | 0.55, 0.48, 0.54 | 0.58, 0.53, 0.58 | 0.58, 0.55, 0.62 |
| With the first four cures | 0.86, 0.87, 0.86 | 0.56, 0.58, 0.72 | 0.67, 0.72, 0.76 | 0.75, 0.84, 0.82 |
| With all five | 0.82, 0.88, 0.86 | 0.86, 0.87, 0.83 | 1.10, 1.04, 1.05 | 0.79, 0.79, 0.82 |

**Wrong guesses.** I blamed S3's figure on the barriers. Most of it was due to the buffer: the S3 run merely came after the run that had filled it.

The levels were at first times in seconds, held in 32 bits. But every fence must also add one to the barrier. So the removal of 128 directories
put the lanes' barriers two minutes ahead of the clock, and the retries were back. A barrier now has 64 bits, and a level is in nanoseconds.

## Left alone

**Not built:** a failed swap returns the page as it now is, and the loser could base its next swap on that. A lost race would then cost one Op.
But every rule by which a
cell is mended assumes that an update starts from a version that all three members have held.

## A wide directory is always busy

A change to a directory that is not busy must also write the directory's inode. For a wide directory, the inode is never in the same
leaf as the new name, so that write needs an intent. A second storm in the same directory therefore began with a queue for those intents:
0.22 waits for each file of the training cycle. Now the first change declares the directory busy, and there are no waits. The price is that
a single change keeps the directory's mtime moving for 1.5 s.

We had built this once before, and took it back because `test/stale` failed. Blaming the change was a wrong guess. The test's directories were still busy
from being set up when its trials began, and it now waits until they are quiet.

## Deletes that waited for a directory

*2027-01-05.* The cycle on real processes failed its limit on waits over S3, with up to 28,000 of them, in three runs of four. The cycle in
virtual time had none, since it deletes by handle. Our guess was that the last deletes all tried to prune the directory. Stacks showed otherwise.

A front-end whose hint was from before a key's creation found the key absent. A request that is answered without writing still leaves its
timestamp, or [*trace*](stale-requests.md), on the key, and on the key's directory if that is not busy. Those records are in two leaves.
So the commit put an intent on the directory's inode, and only then learned that the hint was stale. Everybody else waited for that
intent, including the change that would have made the directory busy.

Now a request that would leave a trace in several leaves first confirms what it has read. If the key really is absent, that costs one more round trip.
Three runs then had no waits at all. We did not try leaving out the trace for wide directories only, because the same queue would
have remained at any other directory that a crowd shares.
