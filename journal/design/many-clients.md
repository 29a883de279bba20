# A front-end with thousands of clients

**The problem.** With 10,000 clients, four front-ends of one processor each served under a tenth of their peak, while two thirds of the cores were idle.
The first call after a silence waits two round trips, in case its client's close is just behind it. It waited inside `ppoll`, which kept the only processor. `--crowded` stretches such a wait to a millisecond.
Once answers take 250 ms, every call follows a silence, so the collapse feeds itself.

| Option | Verdict |
|---|---|
| Sleep, and then poll | It would add a millisecond to an idle client's every call |
| Yield for waits of up to 0.2 ms, and sleep for longer ones | Kept |
| Let the heap's headroom grow with the stacks, up to what a node has without `--crowded` | Kept. Collections had been a fifth of the time, over half of it for stacks |
| Run at most 384 calls at once, and queue the rest ([patch](many-clients-bounded.patch)) | Dropped. On a busy machine it gave 15,900 and 14,300 a second, against 15,300 and 15,400. The p99 fell from 2.2 to 1.4 s. But calls that wait for a dead enclosure would hold up pings |

## Measured

4 front-ends, 8 enclosures and the load shared five cores of a quiet machine, with drives in memory. The builds ran in turn, except that the two new ones ran side by side. N was 512, 2,560 and 10,000:

    shoal bench metadata --corpus m --files 5000 --duration 4s --keep --workers N

| Runs 1; 2; 3 | Peak, a second | With 10,000 | Of the peak | A front-end's memory then, MiB |
|---|---|---|---|---|
| b52cb85 | 23,084; 25,169; 33,505 | 1,753; 1,712; 1,772 | 8%; 7%; 5% | 129 to 153 |
| Yielding | 23,296; 25,675; 26,237 | 16,764; 19,457; 21,395 | 72%; 76%; 82% | 149 to 170 |
| And the headroom | 24,290; 26,263; 27,879 | 19,911; 24,047; 26,123 | **82%; 92%; 94%** | 294 to 317 |

The aim was 90%, which the worst run misses. The new builds have all else that has changed since b52cb85. On a busy machine, with little else between the builds, yielding took 2,684 to 14,007.
There the last row reached only 77 to 79%.

On 16 cores, b52cb85 did not collapse: it kept 97% or more, as the new build does. The new one's rates there were 2 to 17% lower, but it ran beside one more cluster. That was not looked into.

**What is left.** With 2,500 connections, the sweep of their sockets takes 12% of a processor, the look for a close 3%, and the count of the kernel's buffers 4%. An `epoll` set could save about a third of the first. It was not built.
