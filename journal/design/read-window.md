# How many long reads are in flight

2027-01-05. Adopted.

A front-end lets as many reads of 1 MiB be in flight as one and a half times its measured bandwidth and delay, from 16 to 128.
No delay counts for more than 20 ms, so that front-ends which share a bottleneck cannot outbid each other.

## The problem

Long reads [take turns](checkpoint-stall.md), so that what the drives cannot keep up with waits in the front-end, where samples can
pass it. There were 16 turns. That gives a front-end its 5 GB/s only if a read takes under 3.4 ms, and the round trips between
[real machines](../runs/crowd-on-machines.md) were already 1.2 to 3 ms without a drive. Many more turns would put a queue before every sample.

## The options

| Turns | Outcome |
|---|---|
| Bandwidth times a fixed time, as the gate of writes has | Not built. It fills that time with a queue, also where a read takes a millisecond |
| Bandwidth times the shortest read lately seen | Not built. One read from a cache would hold the window shut for all those from flash |
| Bandwidth times the mean delay | Not built. The delay includes the queue that the window makes, so both grow without end |
| **Bandwidth times the mean delay of a probe, with a ceiling** | Chosen |

A probe is one round with 16 turns, every 5 s. It drains the front-end's own queue. It cannot drain those of 79 others, and to
each of them the shared queue looks like a long path. The ceiling ends that race.

`go test ./internal/fs -v -run ReadTurns`, in virtual time, with readers that always want more:

| Path | Front-ends | Bandwidth used | A read queues for |
|---|---|---|---|
| 5 GB/s, 10 ms; 16 turns would use 34% | 1 | 100% | 5.7 ms |
| 5 GB/s, 1 ms | 1 | 100% | 3.7 ms |
| The same | 4 | 100% | 18 ms |
| 0.2 GB/s, 1 ms | 1 | 100% | 79 ms, which is the 16 turns |

**The price** is in the second and third rows. With 16 turns those reads would queue for 2.4 and 12 ms, and so would a sample behind them.

## Limits

- This has not been measured on a real path with a delay: the test machine's kernel cannot add one.
- An NFS READ also holds its reply's memory, and the budget for those is 48 MiB. So over NFS about 46 turns can be used,
  which is 5 GB/s at 9 ms.
- `shoal_fs_read_turns` shows the window.
