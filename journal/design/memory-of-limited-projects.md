# The memory of projects that wait for their limits

**The problem.** A request that waited for its project's limit kept its part of the front-end's budget. The budget was fair to addresses and access keys, and knew nothing of projects.
So about 570 downloads ([SEXTANT1](../bugs/sextant1-limit-stops-other-downloads.md)), 5,400 small NFS calls ([SEXTANT5](../bugs/sextant5-waiting-calls-fill-memory.md)) or 200 batch deletes ([BUCKET4](../bugs/bucket2-limits-and-turns.md)) stalled everybody.
Two access keys could do that with no limit at all ([LOG18](../bugs/log18-two-keys-hold-a-share.md)).

| Option | Outcome |
|---|---|
| Give the memory back while waiting | Not built. A transfer really holds its buffers half-way, and a small call that waited unread would stop its connection |
| A fixed part of each share for any project with a limit | Not built. It would slow a checkpoint whose limit is generous, or is only on operations |
| A smaller part only once the project has been held back | Not enough, by reading: a crowd of long transfers takes its memory before the first of them is held |
| The project is the budget's client, and gets a smaller part while its limit binds | Kept |

**The rules** are in `flow/account.go`. They are dynamic thresholds, as in a switch's shared buffer: a client's bound is a multiple of what is still free.

- Any client may hold seven times what it leaves free. One alone gets 7/8, as before. A second gets 7/8 of the rest, and so leaves room for a third.
- Projects whose limits bind share 3/4, and each may hold only as much as it leaves of that. The first gets 3/8, the second 3/16, and so on.
- A client that holds nothing may always take one request's worth.

A limit binds if it has held a request back in the last 4 s, or gives this front-end under 128 MiB a second. 3/8 of the smallest share for bulk is 18 MiB, which is 140 ms of that.

An S3 upload pays before its project is known, on the scheduler's guess. If that was wrong, it pays again before it reads its body.

**What it gains.** The four marked tests pass. In each, the neighbour had no answer for as long as the test waited, which was 5 or 10 s.
SEXTANT1's test first waited until the downloads had filled their share, which they no longer can. It now goes on after 6 s, and still fails without the change.

**What it costs.** A request in no limited project takes no more locks or round trips. That was not timed.

**What is left.** A connection has one reader. An NFS call of over 32 KiB that waits for a limit still holds up the calls behind it, and so does a small one whose project has used its part.
Those may be another project's, from the same machine. To answer such calls with JUKEBOX would cost Linux 5 s each, and a WRITE its payload again.
