# THRONG1: some writers of a hot chunk starve once a split has parted it from its receipts

**Found by** [gate 6](../design/yielding-to-a-checkpoint.md#the-gates-of-upkeep-at-size): 160 front-ends each write their own 4 KiB of one small file, while the enclosures restart in turn. The slowest write took 17.7 s.

**It is open, and 25d8cf4e is as slow.** It also happens with 80 front-ends, and in virtual time with no fault at all. Nothing is lost.

## The cause

1. A write changes its chunk and the chunk's receipts. Those are neighbours, so it takes one swap.
2. The record of receipts keeps filling up, and a spill then changes it alone.
3. A change of one record that has lost three races has the leaf split at that record. `beforeChunk` moves such a cut to the chunk, but `betweenUnits` refuses that if the chunk is the leaf's first record. An earlier lost race has often made it so.
4. Every write of that chunk now spans two leaves, and holds the chunk with an intent. Up to 64 writers poll for it with no queue, and abort each other. The writers of the other chunks go on, and keep the median low.

In virtual time the cut came after 4.2 s of writing. A run that ended just after it had 381 writes a second, and its longest took 2.3 s. One that went on for 0.6 s more had 245, and 6.5 s:

    SHOAL_TESTS=full go test ./test/crowd -v -run 'AHotFile$' -cycle -frontends 80 -enclosures 4 -prices none -round-trip 2ms -span 5s

Those runs left out the test's first phase, through 8 front-ends. On real processes, with 160, the transactions of over 2 s took 3,695 s together. They waited 1,841 s for intents on a chunk or its receipts,
and spent 1,094 s in tries that then met an intent. In an earlier run no single update of a page took even 1 s.

## Figures

Each cell is one run of 30 s on 32 cores, with 8 enclosures, of which one is killed for 1.5 s every 3.5 s. A client sends a write again after 10 s. All builds but 25d8cf4e logged their slow steps.
The host withheld 8% of the processor time from the first two rows, and 17% from the last two.

| Slowest write, s; writes a second | 160 front-ends | 80 |
|---|---|---|
| 25d8cf4e | 27.8; 192 | 12.9; 378 |
| This build | 20.8; 490 | 18.0; 480 |
| ...again | 30.3; 172 | |
| With [the patch](throng1-chunk-parted-from-its-receipts.patch), twice | 6.4; 465, and 11.9; 105 | 31.9; 248, and 2.7; 922 |

## What stands in the way

The patch keeps a lost race from cutting there. It bears only on where leaves begin. With it the run in virtual time had 521 writes a second, and its longest took 1.8 s. The marked test passes too. **It was left out, since it is not the whole cure.**

- The run of 31.9 s had the same waits for intents, so something else parts the two as well. That was not traced. A split for room is the first suspect: it too may not move a cut to a leaf's first record, and intents double both records' sizes.
- The two runs with 160 showed no such waits, and still missed 5 s. Their slow transactions spent most of their time in tries that ended well, and one spill took 9 s. Every front-end that finds the record full copies the same receipts.

A whole cure would join the two again when a write finds them apart, as `txn` does for a record and its version, and let only one front-end spill.

## Wrong guesses

- *"Pipelined updates starve a front-end that must read all copies, after a new configuration or a swap in doubt."* Letting it read the first member, and deciding a doubt by a quick read, gave 34.1 s. With less back-off for old updates as well, 32.0 s.
- *"A chunk's record overflows, and its rewriting keeps losing."* No slow write rewrote one.

**Marked test.** `TestAHotChunkStaysInOneLeafWithItsReceipts` in `test/crowd`. It shows the split, and not the wait.
