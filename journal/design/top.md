# Who is busy

2027-01-05. Status: in use.

Each front-end counts its requests by client, user, key and project in tables of a fixed size, and every two seconds writes its busiest rows to 8 KiB
of one drive that no other front-end uses. `shoal top` and the dashboard read those places and add them up.

**The problem.** None of 60 metrics said whose a request was. Labels for 4,000 clients on 80 front-ends would be 320,000 series for each
figure, and any stranger could add more. Front-ends may not talk to each other, and nothing shared may be written on the path of a request.

## Where the figures meet

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The tool asks every front-end's admin port | The dashboard would need a front-end to call the others. The tool would need the admin token, and a route to each |
| In the heartbeat | Its note has 200 bytes, goes to seven drives several times a second, and is read by every session |
| A record in the tree for each session | Three copies and a CAS for what is worthless in ten seconds, and a sweep for the records of the dead. Worst, `top` would fail when the metadata is overloaded, which is when it is wanted |
| One copy, in a place that belongs to the session's slot | Chosen. Each drive had half a MiB unused behind its copy of the map. A slot's next session simply overwrites it |

The places are dealt out over the drives that are up, so a lost drive costs a report one interval of some front-ends, which it names. Eighty
front-ends add 40 writes a second to the 1,120 of their heartbeats. On 80 over 24 under load, on a busy machine, `shoal top` took 0.46 s.

## Counting in bounded memory

Space-Saving, the usual choice, gives a newcomer the count of the row that it displaces. That would accuse a client of load that it never caused,
and it does not extend to five figures a row. Here a full table of 2,048 rows adds its lighter half to one row for "others". So totals are exact
and no row is too high.

The tables are separate, and not one table of (client, user, key): a user who is spread over very many clients would otherwise vanish with them.

| `go test ./internal/activity -bench .`, on a busy machine | 1 thread | 8 threads |
|---|---|---|
| 50 clients | 207 ns a request | 295 ns |
| 4,000 clients, so that the table keeps filling | 601 ns | 891 ns |

A request costs a front-end 20 µs or more, so one mutex was left as it is. I had guessed 100 ns.

**The limit.** If thousands of equal clients are each spread over all front-ends, as by a balancer, each front-end lists a different few
hundred, and every row is far too low. The rows by user and key are still right, and a client that stands out on most front-ends is too.

A row has a mean and a slowest time, and no percentile: a histogram would double its size, and halve the rows that fit.

**Projects** are learned without a read: every inode names its own, and every operation checks a permission on one, so that check leaves a note for the
caller. Each front-end looks up the paths of its busy projects and posts them with the rows. If it cannot, the row is named by its inode, and still comes.

## Where requests wait

*2027-01-10.* At the whole size [everything waited for the slowest machine](../runs/where-the-time-goes-at-25d8cf4e.md), and it took stacks and a patched build to see which.
Status named places only once a request had taken 5 s, and never a node.

| For an enclosure | Verdict |
|---|---|
| Its mean latency | Not built. Under overload all are slow, and an enclosure that gets more bytes looks worse than one that hurts |
| The time for which it alone had not answered | Not built. Two that are equally slow would hide each other |
| The time from the middle answer of a transfer to the last, charged to the last | Chosen. A shared backlog costs nobody, and two slow ones share the blame |

That costs a reading of the clock for each Op, and a sort of at most 24 numbers for each transfer. A delay of under 1 ms takes no lock, and is not counted:
Ops are started one after another, so the last would always be blamed a little. Nor is one that has not doubled the wait. The first form lacked that rule, and with every link
throttled alike it named one that was late by 6 ms. It still can when all links are full, and rightly: the queue forms at whichever has a little more to carry.

Places are sampled ten times a second, from the counters that status had already. Exact sums would cost two readings of the clock for each wait, and would show a long wait only at its end.
"The drives" was one place, and counted transfers, so a stripe of twenty writes counted once. Writes and reads of data now count for themselves, in two new places.

A front-end is judged by its requests in progress, which is their total time over the window. Its mean time alone would accuse whichever serves a few long uploads,
and its backlog alone whichever has the most clients. So both must stand out.

All of it travels as two more kinds of row in the summaries, which earlier builds pass over.

## What looking at it found

`scripts/dashboard.sh` loads 80 front-ends, checks the page in Chromium and saves pictures. Every check of its text passed, while in a narrow window
the columns ran into each other, and on a terminal a key's name and ID pushed its row out of line.

## The log of changes

It is a file on each front-end, and not records in the cluster. A shared log would be a hot page, and a log for each session would double the cost of a
create and need its own expiry. Operators already gather logs.

NFS has no paths, so they are looked up after the change, and a directory's is kept for a second. Doing that in the background would cost requests
nothing, but by then `rm -r` has removed the directories whose names are wanted. A request waits for its line to reach the kernel, but for at most a second,
and then none waits until the log moves: a stuck disk under a log must not stop a front-end whose heartbeats say that it is well.

It is not free, which is why it is optional. One front-end made and deleted 30,000 files of 1 KiB over NFS, for 90,010 lines, all with their paths.
The runs were alternate, on a machine that was several times overloaded, so trust the CPU more than the rates:

| | Creates a second | The front-end's CPU-seconds |
|---|---|---|
| Without the log | 5,171, 9,008, 5,093 | 29.3, 28.6, 30.1 |
| With it | 3,911, 3,943, 3,675 | 33.3, 34.7, 35.1 |
