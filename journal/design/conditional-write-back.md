# Conditional write-back of mapped pages

## The problem

The kernel writes a dirty page back whole, at a time of its choosing, and does not say who has dirtied it or where. The mount sent it on blindly.
So it could undo a neighbour's bytes ([CLIENT5](../bugs/client5-neighbouring-bytes.md)), a rerun's ([GAFF2](../bugs/gaff2-pages-outlast-their-program.md)) or the next lock holder's ([MOOR10](../bugs/moor10-unlock-before-write-back.md)).
Each fix guessed from `/proc` whose a page was, and left a smaller bug, or refused living programs ([APP3](../bugs/app3-mapped-pages-of-a-killed-program.md)).

## The design

1. While a file is open for reading and writing, the mount keeps a *twin* of each page that the kernel has: its hash, and its bytes while there is room (`internal/mount/twins`).
2. A write-back is a WRITE with a condition: the hash of each page's twin, and a least size. The front-end reads the range, compares, and commits only if the range still has the extents that it read (`internal/fs/data_writeif.go`).
3. If that is refused, the mount reads the range, lays its changed bytes over it, and writes that on the same terms. A byte that both sides have changed is a conflict. Its page is left out, and the file's descriptors get EIO.

It needs no clock, and nothing new is stored. The condition is a kind of WRITE, and no procedure of its own, so receipts, dates, leases and withdrawn rights apply to it unchanged.
It needs the right to read, since its answer tells of the file's bytes. The hash has 64 bits and is not cryptographic: whoever could plant a collision could overwrite the file anyway.

Pages still go through write-behind, because a killed program cannot end until they have been taken.

## Other designs

| | Why not |
|---|---|
| One writer at a time | FUSE does not report `mmap`, so that would bind every open for reading and writing: lock files, SQLite, shared checkpoints |
| A condition on the file's ctime | Ranks that fill different parts of one file would all fail it |
| A condition on the range's version | It would see bytes that were written again with the same values. But a neighbour's whole page would then look like a write to every byte of it, and a hole has no version |
| Send only the changed bytes, with no condition | A dead program's stores would go over its rerun's, and pages without a copy could not be sent |

## What went wrong on the way

- **A dirty page that equals its twin was first taken for a conflict,** if the cluster's had changed. That was to catch a store of the same value again. But a page is dirty from its fault on, and a drop can write it back before the store.
  One program that stored into a page while four others wrote beside it got EIO within 2 s. A twin now remembers what its page held before the first write-back, and only bytes that the mapping is known to store into count.
- **The hashes of 1 MiB do not fit in a call.** The front-end hung up, and the mount sent it again for ever. No test wrote a whole MiB through a mapping, and `np.memmap` found it. A block of pages is half a MiB.
- **The kernel clears a page beyond its size,** even where the mount has given it another machine's bytes. A twin notes where that may be, and takes no zero there for a store.

## What it cannot see

A store of the value that a page already shows (CLIENT5, which [map leases](map-leases.md) have ended), and another machine's write of the values that the file already has (GAFF2). Their entries have the details.
For the second, the mount still follows the programs that may share a page, and dates it when one is killed. To delete that was a mistake. The prices below were measured without it.

## The price

MB/s of the mounts of b52cb85 and of this design, in turn, against one cluster. All shared four cores of a busy machine, with drives in memory, so only differences that every run shows mean anything.

| | Before | After |
|---|---|---|
| `np.memmap` fills a new file of 128 MiB | 168, 222, 182 | 140, 180, 160 |
| The same with `write-behind` | 194, 218, 208 | 177, 147, 131 |
| It rewrites that file | 169, 217, 220 | 127, 153, 146 |
| The same with `write-behind` | 170, 220, 195 | 151, 132, 129 |
| Writes of 1 MiB | 110, 127, 103 | 102, 121, 112 |
| The same with `write-behind` | 466, 454, 471, 457 | 483, 462, 401, 475 |
| 16 writers | 241, 290, 190 | 194, 225, 237 |
| The same with `write-behind` | 519, 493, 473, 477 | 523, 468, 454, 498 |
| Four ranks write ranges of one file | 86, 117, 108 | 89, 95, 115 |
| The same with `write-behind` | 242, 220, 196 | 283, 271, 328 |
| Samples of 150 KB, a second | 200, 303, 256 | 224, 265, 322 |

So writes through a mapping are slower by 10% to 40%. Each page is copied and hashed on both sides, and the old bytes are read from the drives. Other paths show no change beyond the noise, which is large.
