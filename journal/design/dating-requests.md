# Dating a request

*2027-01-04, amended on 2027-01-05. In force.* A front-end dates each request from the last moment at which it knew the connection's socket to be empty, so that a pause cannot make an old request look new.
After a hold-up it does not trust an empty socket until the client's backlog must have arrived.

**Commits.** d59419d has the dating, and 04cb47d and 10954c8 drop the requests of clients that have left. The amendments are in 6c8090a. The rejected options were not committed.
[Requests that were held up](stale-requests.md) says how the dates are used.

**Problem.** A front-end that wakes from a pause reads requests that their clients have retried elsewhere since.
It must know the earliest time at which each request can have arrived, wherever the pause fell. But it must not make honest
requests look old, because old ones can be refused.

| Option | Why not |
|---|---|
| The time of the read | It ignores the time that the request spent in the socket or the accept queue. |
| Kernel timestamps | They give the arrival at this machine. While our TCP window is closed, a client holds megabytes, and those get fresh timestamps after we wake. Segments that are merged also take the latest timestamp. |
| A ticker that notices pauses | It must then guess which readers were affected. After the pause, a reader may run before the ticker does. |
| A read deadline on each connection | This is sound, but it takes 4,000 timers and wake-ups for each tick. It also learns nothing while nobody is reading the connection. |
| **Reads that find the socket empty, and one `poll` of all sockets every 50 ms** | Chosen. We call that `poll` the *sweep*. It needs no system call for each request, and its safety needs no assumption about scheduling. |

The accept queue needs no watching: `TCP_INFO` gives a new socket's age.

## An empty socket is not enough

**A wrong guess.** [The starting design](starting-design.md#7-a-front-end-that-wakes) dated a request from when its socket was "last seen empty". That has the same hole as the timestamps.
A reader that has just drained a full window sees the socket empty for one round trip, while the client's backlog of old requests is on its way.

So we watch for a *hold-up*: over 100 ms in which the socket was not seen empty, with at least 16 KiB waiting. After one, an empty socket advances the date again only once five sweeps have
found the reader waiting. The last of those counts only if the client has nearly stopped sending for five sweeps in a row, or if 4 MiB have come since the hold-up.
An upload that saturates its connection may never be found waiting. Its date then trails the stream by 64 MiB, which is more than both socket buffers hold.

Over NFS, a sweep now counts only [between two calls](../bugs/known7-behind-a-closed-window.md). Over S3, this assumes that a client's backlog is at most 4 MiB, and that once the window is open it arrives at 64 KiB or more between sweeps. Two earlier assumptions were wrong:

- We assumed that a backlog drains in 250 ms. Then [receive windows were made small](../runs/crowd-on-machines.md). At 120 KiB for each round trip, it drains that fast only if a round trip takes under 7 ms.
- We then assumed that one quiet sweep shows the backlog to have ended. [An audit](../runs/final-audit.md) pointed out that one lost packet silences a sender for 200 ms.
  Five quiet sweeps in a row outlast that. Ten would still not outlast a second loss, and would keep a client that sends in bursts looking old for twice as long.

**What that cost.** A client that sends 64 KiB four times a second is never quiet for five sweeps, and needs 16 s to send 4 MiB. Each new hold-up restarted
the count of those bytes. So with a hold-up every 15 s, the client's date trailed by the full 64 MiB, which is 275 s. A request is refused at an age of 115 s.

Now a later hold-up advances the date to that of an earlier one, if 4 MiB have come between them. Counting quiet sweeps in total, and not in a row, would have helped that client too.
But then a backlog that met several lost packets would have counted as new. Such a client still looks up to 16 s old after one hold-up, and up to 45 s old if two come each second.

## Requests that the network holds

A partition can hold a request in the client's own socket, so silent connections must be ended. We do not use `TCP_USER_TIMEOUT` for that, because it also resets a live client
that stops reading, such as a download piped into something slow. Instead, keep-alives end an idle connection after 5 s of silence. The sweep ends a connection whose data goes unacknowledged
for as long while its window is open.

**What is left.** A request that the network delays by less than those 5 s is dated from its arrival, and so looks newer than it is. [KNOWN2](../bugs/known2-cut-off-from-clients.md) has since narrowed that.
NFS still drops it if the client's close has arrived too. It looks for a close after every silence of 250 ms.

`go test ./internal/arrival` stops a real child process with requests in the socket, in the accept queue, behind a
full window, and at random instants.

## The request after a held upload

*2027-01-05.* On 32 machines with no fault, some sixty of a checkpoint's CompleteMultipartUploads were refused as too old. A part had
waited seconds for admission. Its connection's date stood still meanwhile, as it must while megabytes may be waiting behind the window. The
completion came next on that connection and inherited the date. So it seemed older than the parts that it was completing.

But an HTTP client sends its next request only after our answer. So if the socket is empty when the answer
goes, the connection's date now starts afresh (`Conn.Answering`). A client that pipelines a request behind an upload loses its protection, if the whole of that request is still behind the window at that moment.

**A wrong guess.** We first took the refused requests for repeats of ones that had timed out. The counters of refusals by operation showed that they were not.
