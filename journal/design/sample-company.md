# Samples wait for each other

2027-01-05. Adopted.

When several clients write small files through one front-end, each write waits up to 25 ms for the others, and they share
one stripe. A lone writer waits for nobody, and its files are still cut over every drive.

## The problem

At 22+2, a sample of 150 KB lay on six or seven strips even when 32 clients wrote through each front-end. A read of it made
14.4 fabric Ops: 6.6 for strips, and the rest for three copies of 2.6 pages. [Letting only two thin stripes be in flight](samples.md)
had been enough at 6+2. But writers spend most of their time creating files and pointing them at their data, so at any moment few are in the queue.

## The options

A write that is acked must have its parity. If it lies on one strip and has no company, that is three times its size. So it must
either wait for company or be written twice.

| Option | Outcome |
|---|---|
| Send samples through the write buffer, whose flush makes tall stripes | Not built. The drives would write each byte seven times, counting their logs, and samples would push small overwrites out of the buffer |
| Have cleaning repack thin stripes | Not built. It writes the corpus twice, but it is the only way to help a lone writer |
| Narrow stripes for thin batches | Not built. 4+2 takes half as much space again, for good |
| **Wait for the writers that are expected** | Chosen |

The appender remembers the most samples that it has held at once. A queue of samples goes when seven eighths of that number
are in it, or it is no longer thin, or any other write joins it. If the wait runs out, the number falls to what has come.
Each stripe in flight lets it see more writers, so within a few rounds all of them are in step.

`shoal bench read --files 4000 --patterns samples`, 64 writers and readers, 2 front-ends, 22+2 on tmpfs, six busy cores, one run each:

| Longest wait | Strips for a sample | Writing the corpus, MB/s |
|---|---|---|
| None | 6.6 | 191 |
| 10 ms | 3.2 | 253 |
| **25 ms** | 2.7 | 150 |
| 50 ms | 2.0 | 225 |

The rates are noise: in a later pair they were 174 without a wait and 181 with it. In that pair, with the two clusters taking turns five times,
a GB of samples cost 8.7 CPU-seconds to read without, and 7.4 with. In virtual time, 32 writers leave a sample on 1.8 to 2.3 strips, where it was 6.9.

**The price** is paid by writers that come at random: they may wait the whole 25 ms for company that is not coming.

**A wrong guess.** That the cost would fall with the strips, by a third. The checks of pages are now three quarters of a sample's Ops,
and each of those is mostly a message of its own.
