# Back-references to spans, and the rest of a create's messages

*2027-01-08. In force.* A segment of the buffer records which spans of which files it holds bytes for. Most small writes then need no back-reference of their own (`stripe/backref_span.go`).

## The problem

On a real network, messages set the rate of small files. On one machine they set it too, through wake-ups: the profile of a storm is flat, and half of it is in system calls.
Counters by kind of page gave this for a file of 4 KiB over NFS. There were 300 writers, and 12 front-ends over 12 enclosures on four cores. A read or a swap is three ops.

| Page | Reads | Swaps |
|---|---|---|
| The name's lane | 1.22 | 1.24 |
| The file's inode | 2.39 | 0.66 |
| The directory's inode | 0.84 | |
| Back-references | 0.04 | 0.38 |

## Back-references

| Option | Outcome |
|---|---|
| A header in the stripe, beside the bytes | Not built. Whoever adopts a dead session's segment could not tell a row that was never written from one that is unreadable. It would free what a file points at, and could not name a damaged file |
| Write them late, in batches | Not built. A front-end that dies loses them |
| **A record for 16 MiB of a file, or for 64 files with neighbouring numbers** | Chosen. It is still durable before anything points at the bytes |

Upkeep had to read the file's chunks anyway, to learn whether a piece is live. It now takes the pieces from them.
Writes that are scattered over many files still pay a swap, and their records are about twice as long.

## The flush

Nearly all those reads of inodes were upkeep's. It settled a leaf twice for each file in it. Concurrent settles of a page now share a trip, as reads do.
That cut them from 2.58 to 0.32, and the ops for a file from 27.5 to 19.9. **But it saved no messages and no CPU that one run could show:** 7.9 and 1,674 µs before, 7.8 and 1,705 µs after.
Those ops had shared their messages already.

## Not built

- **A PUT's bytes and inode in one trip.** It saves a trip, and no message. An inode would then point at bytes that are not durable, which every check and rebuild would have to allow for.
- **A cheaper swap of a lane.** It takes six messages: three reads, then the first member, then the others. To read only the last two members is as safe, and saves one.
  But a quarter of those reads find the first member ahead, and would become lost races.
