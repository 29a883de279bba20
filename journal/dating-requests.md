# Dating a request

**Problem.** A front-end that wakes from a pause reads requests that their clients have retried elsewhere since.
It needs a lower bound on each request's age that holds wherever the pause fell, and that does not make honest
requests look old, because old ones can be refused.

| Option | Why not |
|---|---|
| The time of the read | Says nothing about the socket or the accept queue. |
| Kernel timestamps | They date the last hop. Behind a closed window a client holds megabytes, which get fresh stamps after the wake. Merged segments take the latest stamp. |
| A ticker that notices pauses | It must then guess which readers were affected. Nothing orders its wake-up and theirs. |
| A read deadline on each connection | Sound, but 4,000 timers and wake-ups per tick, and blind while nobody is reading. |
| **Reads that find the socket empty, and one `poll` of all sockets every 50 ms** | Chosen. No system call per request, and the argument needs no assumption about scheduling. |

The accept queue needs no watching: `TCP_INFO` gives a new socket's age.

**A wrong guess.** The design said "last seen empty". That has the same hole as the timestamps: a reader that
has just drained a full window sees the socket empty for a round trip, while the client's backlog is on its way.
So after a hold-up (over 100 ms, with at least 16 KiB waiting) emptiness counts again only once five sweeps have
found the reader waiting. A saturating upload may never be found so; its date trails by 64 MiB instead, more than
both socket buffers hold.

**Not `TCP_USER_TIMEOUT`.** It also resets a live client that stops reading, such as a download piped into something
slow. Keep-alives end an idle connection after 5 s of silence, and the sweep ends one whose data goes unacknowledged
for as long while its window is open.

**What is left.** A request that the network itself delays, by less than those 5 s, is dated from its arrival.
NFS still drops it if its client's close has arrived too: it asks after every silence of 250 ms.
A client's backlog is taken to drain in 250 ms once its window is open.

`go test ./internal/arrival` stops a real child process with requests in the socket, in the accept queue, behind a
full window, and at random instants.
