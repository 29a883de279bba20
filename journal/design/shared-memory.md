# Cold reads pass through memory that a server shares with its enclosure

*2027-01-08. In force.* A drive reads straight into pages that the server can only read. The server gives those very pages to its socket, and the front-end's receipt frees them.

## The problem

A corpus of 6 PB is never cached, but every benchmark on tmpfs was. A cached read travels as references to pages. A cold one was copied into the unix socket,
and spliced out of it in small lots. `test/flood` hides the cache from an enclosure, and showed twice the CPU for a byte, most of the extra in the servers.
The plan needs 17 GB/s from an enclosure, and 16 cores gave about 10.

With real flash and a real card, the roofline is no copy at all. On tmpfs one copy stands for the drive's DMA, and loopback charges the server for the receiver's TCP too.

## The options

| | Verdict |
|---|---|
| The server hands its socket to the enclosure | Bytes must pass through a server. It would also still copy each byte into the socket |
| Shared memory, from which the server copies into its socket | Not built. It needs no receipts, but keeps the one copy that real hardware would make |
| The same with `sendfile`, freed when TCP has acked the bytes | Unsound on loopback and between containers, where acked pages wait in the receiver's socket |
| **`sendfile`, freed by the front-end's receipt** | Chosen. A receipt travels with the next request, or alone after 50 ms |
| A memory for each connection | Simpler, since it dies with the connection. But 80 front-ends over 24 enclosures make 3,840, each with a huge page at least |
| Writes through shared memory too | Not built. They are copied once now, and would be copied once then. The server would need to write there, and could change bytes that had been checked |
| Seal the file against writes, instead of passing a read-only descriptor | A sealed file cannot give up pages, which abandoned regions need |

A region of a broken connection is not reused in place. A frozen server may be about to send it, and a paused front-end's socket may hold its pages. So the enclosure waits until
the server hangs up, and then replaces the pages. Block checksums would catch a change, but would blame the drive.

## What it gains

b52cb85 and a61ffff3 took turns on 32 quiet virtual cores without AVX-512. The load had the cores that the enclosure did not, and checked every byte.

| `test/flood -duration 1.5s` | b52cb85 | a61ffff3 |
|---|---|---|
| 16 cores: cold reads, GB/s | 9.0, 9.4, 9.2 | 15.6, 15.4, 15.3 |
| ...CPU-seconds for a GB, in the enclosure | 0.73, 0.68, 0.69 | 0.54, 0.54, 0.54 |
| ...in its servers | 0.95, 0.94, 0.93 | 0.39, 0.39, 0.39 |
| ...cached reads, GB/s | 22.4, 25.2, 23.4 | 26.5, 25.9, 26.0 |
| 24 cores: cold reads, GB/s | 9.8, 10.3, 10.0 | 15.0, 14.3, 15.0 |

On 24 cores it used under 18. The load's 8 cores, or memory, may be the limit there; that was not traced. We had expected over 20 GB/s.

On two busy cores, a GB of cold reads cost the enclosure and its servers 0.36 and 0.52 CPU-seconds, against 0.89 and 1.11 in adjacent runs.

## What it costs

- The server must now find each reply's header on a lane of bulk reads. On two busy cores, cached reads of 1 MiB cost it 0.26, 0.31 and 0.36 s a GB, against 0.24, 0.27 and 0.31.
  The first version sent each header by itself. Gathering replies in one pipe took back only a little of that. Samples have a lane of their own, which is not looked at.
- An enclosure can take 512 MiB more for each server. It keeps what it has touched until that server's last lane of bulk reads closes.
- With TLS, or with an older front-end, server or enclosure, bytes are copied as before.

## Smaller changes, and failures

| | Result |
|---|---|
| Copy cached reads into the shared memory too ([patch](shared-memory-cached.patch)) | It looked right, since a cold read had become cheaper than a cached one. In a cluster, shards cost 2.54 and 2.27 s a GB against 2.12 and 2.08. Not kept |
| Take the start of Fast from the host once, and not at each patrol | That call was 3% of a profile of reads, on four cores with 24 enclosures on tmpfs. It is a fixed cost, so a busy enclosure gains less |
| `cachestat` for `mincore` | The enclosure's CPU for cached samples: 0.20, 0.22, 0.19 against 0.25, 0.23, 0.19. `mincore` also needed each drive mapped, which fails from the tenth of 14 TiB |

## What is left

- A cold read of under 256 KiB, such as a sample, still passes the page cache. That has never been measured at a high rate.
- No real drive or card has run this.
