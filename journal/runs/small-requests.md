# Small requests at 80 over 24

The S3 checkpoint's stall halved, PUTs rose 1.7 times, and overwrites of one file rose 11 times. Files made through stock NFS did not gain.

The changes were the judge that sees intents, [fence lists](../design/fence-lists.md), [busy files](../design/busy-files.md) and
[span references](../design/span-references.md). They were timed together, in a build that also had that day's other work,
so these times cannot be split among them. Each one's own gain is a count, which `test/costs` asserts:

| Warm: trips (fsyncs), ops without the stripe's | Before | After | By |
|---|---|---|---|
| PUT 150 KB into a busy directory | 5 (4), 24 | 3 (3), 15 | fence lists |
| ...over a key | 7 (5), 45 | 5 (4), 39 | fence lists |
| DELETE | 5 (3), 33 | 3 (2), 24 | fence lists |
| Write of 4 KiB | 2 (2), 9 | 2 (2), 6 | span references |
| Write inside a large file | 4 (3), 15, for 1 MiB | 3 (2), 9, for 4 KiB | busy files and span references |

## Against b52cb85

One machine of 32 cores ran all nodes and the load, with drives of 1 GiB on tmpfs and buffers of 64 MiB. The builds took turns.
Each run had one new cluster, and took these rows in order. A storm was 2,000 writers of 4 KiB for 2 s in a new directory, which was then listed and read back.

| Three runs | b52cb85 | After |
|---|---|---|
| NFS files a second | 13,725; 18,244; 19,018 | 18,704; 17,722; 18,780 |
| ...messages for each | 11.6; 11.2; 11.1 | 10.5; 10.6; 10.5 |
| ...µs of CPU for each | 2,057; 1,550; 1,496 | 1,503; 1,583; 1,516 |
| PUTs a second | 9,962; 9,806; 11,369 | 16,775; 17,068; 17,847 |
| ...messages for each | 22.5; 24.3; 22.1 | 12.1; 11.7; 12.3 |
| Overwrites of one file a second, for 3 s | 863; 924; 940 | 9,977; 10,331; 10,933 |
| ...p99 in ms | 506; 477; 410 | 17; 16; 15 |
| S3 stall for 4 GiB in s, two rounds | 9.24, 9.00; 3.77, 7.62; 3.92, 6.11 | 2.77, 3.17; 2.94, 2.89; 2.99, 3.01 |
| Seconds that the virtual cores waited for the host | 37; 14; 4 | 7; 6; 3 |

The host withheld most from b52cb85's first run, so that one flatters the change.

## What limits a create

A lane's swap is about 7.4 ops for each file, and no other file shares them, since 80 front-ends take turns at each lane.
Chaining a swap on the first member's version, without reading all three, would leave about 4.6. That changes the cell's protocol, and was not built.
Nor was sending a new file's bytes and inode in one trip: it saves a trip but no message, and the limit here is CPU.

## Tried and dropped

Fewer thin stripes in flight, so that more small writes share each. These are single runs at 12 over 12 on four cores of a busy machine, and the gains are within its noise.

| | Files a second | µs of CPU | Messages |
|---|---|---|---|
| Two in flight | 2,016 to 2,164 | 1,705 to 1,622 | 7.8 to 8.6 |
| One, and a pause between a page's rounds | 1,611 to 1,800 | 1,754 to 1,638 | 7.5 to 7.6 |
