# Replacing a connection that is in doubt

**The problem.** After an outage of a second, deleting a checkpoint took 7 to 12 s, not 0.5. At 80 front-ends the same refusals came [with no fault](../runs/price-of-ending-the-losses.md), when the host withheld CPU.
A socket that was full during a stall [keeps its date](../bugs/known7-behind-a-closed-window.md) for 2 GiB. So a later REMOVE on it looks older than a file that was written since through another connection.
Each repetition looked as old, and the connection was closed only after 15 s.

| Option | Verdict |
|---|---|
| Take a quiet socket as proof that the backlog has ended | That guess has lost data twice |
| Close at the first refusal | Built. It is all that a busy connection allows, but the request has then been refused once |
| Close when the client falls idle | Built. It uses the same guess, but a wrong one only makes the client send a call again |
| Go by the date that a native mount puts on each change | Built. Such a call needs no new connection, which the mount would take for a failure of the front-end |

`nfsclient.Failover` now dials the same front-end again after a close that cost it no call, as Linux and the native mount do.

## Measured

4 front-ends and 8 enclosures, on four cores of a busy machine. The fault came 0.3 s into the second checkpoint of

    shoal bench train --size 640MiB --writers 200 --rounds 4 --retain 1 --interval 500ms --files 1000 --shards 4

| Fault | Slowest delete of each run before, s | Refused commits | After, s | Refused commits | Closes |
|---|---|---|---|---|---|
| All enclosures are killed, and started after 1 s | 6.75, 0.66, 7.90, 11.99 | 1,766; 0; 4,069; 75 | 0.74, 0.54, 0.54, 0.63 | 0 | 34 to 70 |
| One is frozen for 1.5 s | 0.54, 8.53, 8.47 | 0; 2,182; 4,305 | 0.73, 0.52, 0.84 | 0 | 65 to 113 |

The other deletes took 0.33 to 0.69 s. No request was sent again afterwards, so the whole gain here is that of the idle close. The other two were not timed by themselves. The stalls did not change.

**At 80 over 24, with no fault.** One run was the first on a new machine of 32 cores, with `--size 4GiB --writers 2000 --small-files 8 --rounds 3 --interval 1s`. All four such runs had had refusals.
This one had none, and 2,428 connections were closed. But its host withheld 121 s of CPU, five times as much as in the run that had 1,297. Its stalls were 14.5, 4.6 and 6.2 s, and 18,169 calls were sent again.
Reads took 10 s at the p99, so most of those were probably time-outs. How many a close caused was not counted. On four busy cores, 2,000 writers and a frozen enclosure gave 648 closes, and no call was sent again.

**What is left.** A connection of a stock client that is never idle for 100 ms still has one change refused, by a close.
