# What a byte costs to read at 22+2

2027-01-05. Adopted.

The kernel now scatters a strip's bytes straight into the reply, and wakes the reader once for many packets. Servers still
do not read the drives, and each lane keeps its own sender: both alternatives were built, and did not earn their price.

## The problem

With 24 enclosures, a GB of shards cost six or more times the CPU of a bare relay, and a GB of samples sixteen times.
`perf` showed no hot spot. For samples, sending, waking and scheduling were most of every process, and copies and checksums
under a tenth of the whole. So the count of messages matters most, and [the layout](sample-company.md) came first.

**How we measured.** `shoal bench read --files 4000 --shards 16 --shard-size 64MiB`, 2 front-ends over 24 enclosures on tmpfs,
Reno everywhere, on a quiet machine of 32 cores. The variants took turns three times. Figures are CPU-seconds for a GB, over
front-ends, servers and enclosures, and compare only within a table. These trials were made before files got taller strips.

| Series 1; the host withheld CPU in the first run | Samples | Shards | One reader |
|---|---|---|---|
| 0f42d24 | 15.9, 16.3, 14.7 | 4.87, 4.71, 4.63 | 5.44, 5.48, 5.17 |
| Samples wait for each other, and [messages are cheaper](message-price.md) | 12.7, 11.2, 10.4 | 3.56, 3.33, 3.30 | 4.18, 4.09, 3.75 |
| A: and the enclosure lends up to a MiB inline, by raw system calls | 12.6, 11.4, 10.0 | 3.48, 3.34, 2.99 | 3.94, 3.68, 3.27 |
| A, and each lane sends one message to a round trip | 13.7, 11.3, 10.6 | 3.50, 3.41, 3.07 | 4.00, 3.60, 3.37 |
| **A, and scattering with fewer wake-ups** | 11.3, 10.4, 9.7 | 3.16, 2.92, 2.81 | 3.89, 3.35, 3.28 |
| A, and servers read the drives | 11.3, 8.7, 8.6 | 2.97, 2.82, 2.70 | 2.96, 2.74, 2.62 |

Scattering does not touch samples, which are prefetched. So what they seem to gain from it shows the noise.

## Scattering

A block is 4,092 bytes and a checksum, so a strip was received into a buffer, checked, and copied out. An Op may now name
pieces to fill instead. The payloads land in the reply, and the checksums beside it. While a long reply is on its way the socket's
low-water mark is raised, so its reader sleeps through the packets. On six busy cores neither gained anything that could be
measured. On 32, where a wake-up reaches an idle core, they saved a front-end a tenth.

The price is that a failed read leaves unchecked bytes in the caller's memory. Callers already withheld it after an error.

## A server that reads the drives

This would be safe for closed data: a block that passes its checksum is right, whichever drive it came from and whenever.
The prototype, e462cf1, opens the files and checks nothing, so it shows the most that can be gained. That is about a sixth.
We did not take it, for three reasons.

- **It helps only reads from the page cache,** and a corpus of 6 PB is not there. A cold read must pass the enclosure, which bounds the
  reads at each disk, decides what enters the cache, and measures the pace by which [a slow drive](slow-drives.md) is found.
- **A server cannot tell what is cached.** It runs as a user of its own. For a file that it may not write, `cachestat` is refused, and `mincore`
  says that every page is there. It would need a descriptor with which it could also write.
- **It would answer for a frozen enclosure,** and front-ends take any answer as a sign of life. Curing that needs a lease between the two.

## One sender for all lanes

A request wakes a goroutine for each lane that it uses. The courier, 619c9b3, sends for all of them, and finds larger batches the busier it is.

| Series 2 | Samples | ...at MB/s | Shards |
|---|---|---|---|
| **A sender for each lane** | 11.0, 10.8, 10.3 | 2,014; 2,135; 2,222 | 3.17, 3.31, 3.02 |
| One courier | 10.0, 10.3, 10.4 | 1,924; 1,887; 1,880 | 2.91, 2.89, 2.87 |
| Two | 10.7, 11.9, 10.0 | 1,909; 1,459; 2,094 | 2.91, 3.13, 2.97 |
| The caller sends, if the lane is nearly idle | 11.7, 12.1, 10.9 | 1,774; 1,676; 2,067 | 3.24, 3.29, 3.13 |

It saved 4% of a sample's CPU and 9% of a shard's, but cost samples 11% of their rate. Metadata and creates were level. It was removed.

## What else failed

| Idea | Result |
|---|---|
| The enclosure lends cached pages by raw system calls, so that the runtime's monitor sleeps | A sixth of the enclosure, or 4% of the whole. But a splice can wait for a page that was just evicted, and on a hung disk the next collection would then stop the enclosure. Only the larger inline size was kept |
| Servers get one processor, not two | Level |
| The benchmark's client raises its low-water mark too | Level: one reader got 2,146 to 2,284 MB/s, against 2,191 to 2,372 |

## What is left

- **A sample makes about seven Ops to check pages, and two or three for its bytes.** Among 24 enclosures most are a message each, with four wake-ups.
  Asking [one copy instead of three](cells.md) would need a lease.
- **One reader is bound by one stage in series.** The likely one is the copy of replies into its socket, which one thread must make: it is
  a quarter of a front-end's CPU, or 0.4 s for a GB. Each worker could copy its reply into a pipe, to be spliced in turn. That was not built.
- **Writes** cost a server and an enclosure little for each byte, beyond the write to the drive. Most of their time in a checkpoint goes to small messages.

**Wrong guesses.** That `readv` would matter most, since it removes a copy: that copy was under 2% of the profile. And that fewer
messages must be quicker, as well as cheaper.
