# The price of a message among many processes

*2027-01-05. In force.* On a machine with more than four nodes to a core, the nodes are scheduled for throughput and not latency: they run under
`SCHED_BATCH` with a timer slack of 1 ms, and each front-end and server uses one Go processor. On any machine, the fabric's connections (*lanes*) use
raw system calls, servers splice bytes in both directions, and probes seldom ping a server.

Commits: all that was kept is in 6c8090a. The trials that failed cannot be checked out, because that time's work was combined into that commit.

## The problem

With 80 front-ends over 24 enclosures a message carries about two Ops, and on one machine the job is bound by CPU.
Each message cost about 100 µs and four context switches, over front-end, server and enclosure. The profile had no hot
spot, only waking, sleeping and cold caches.

    shoal up --frontends 80 --enclosures 24 --drive-size 1GiB --buffer-size 32MiB     # on tmpfs
    shoal bench creates --kinds rank --file-size 4KiB --spreads many --files 20000
    shoal bench train --size 1GiB --writers 500 --small-files 8 --rounds 2 --interval 0s --readers 0

CPU is that of all nodes for the whole command, with its reads and deletes, from `/proc`. The host was busy, and its speed
drifted by up to a factor of two. So options were compared *side by side*: two clusters at once, on five cores each.
Unless runs are listed, a figure is from one.

`perf record -e context-switches -g` said who was sleeping. Even with the first change below, 29% of the switches were
the runtime's monitor thread, which polls every 20 µs each time that a system call rouses it. Another 18% were threads
that the runtime had woken to look for work.

## All together

These runs are on ten cores, of one tree from the work that became 6c8090a, with and without these changes, in turn, after one storm of creates to warm up.

| | Before | After |
|---|---|---|
| Creates a second | 9,041; 9,042; 7,786 | 15,539; 13,989; 15,378 |
| ...µs of CPU for each Op | 62, 62, 66 | 38, 40, 39 |
| ...context switches for each message | 3.8, 3.9, 4.1 | 1.7, 1.9, 1.7 |
| Checkpoint stall, s | 2.64, 2.85, 2.99 | 1.50, 1.68, 1.50 |
| ...CPU-seconds | 100, 106, 113 | 58, 68, 58 |
| Cores in use just after the start, with no clients | 3.0, 2.7, 3.2 | 1.6, 1.7, 1.7 |

Three front-ends over four enclosures on the disk are not crowded. Their stall for 2 GiB from 128 writers was level: a median
of 1.47 s before and 1.45 after, in five runs each. Read p99 during it was too noisy to compare: 45 to 108 ms before,
and 35 to 142 after.

## For a crowded machine

These trade latency for CPU, so they apply only to nodes that are started with `--crowded` and `--cpus`, as `shoal up` does on such a machine.

| Change | Measure | Without | With |
|---|---|---|---|
| `SCHED_BATCH` and timer slack, in turn | CPU-seconds for creates | 125 | 66 |
| One processor for every node | creates a second | 1,942; 2,729 | 2,716; 3,442 |
| A server's loop shares that processor | the same | 2,627 | 3,862 |
| The heap grows by only a quarter as much between collections | the same | 2,098; 1,887; 3,072 | 2,552; 2,362; 3,350 |

The last change probably helps because, on this virtual machine, touching fresh memory took up to 16% of all CPU.
Enclosures keep two processors. Giving them only one saved under a tenth of their CPU, and they block on disks.

A thread's timer slack can be set only by itself or by a privileged user, and the monitor thread runs none of our code.
`syscall.AllThreadsSyscall` would reach it, but not in a build with cgo. So the node sets the slack and then executes its own binary again, and all the new threads inherit it.

## For any machine

`go test ./internal/fabric/tcp -run '^$' -bench NAME` on tmpfs, twice in turn, in µs for each Op.

| Change | Measure | Before | After |
|---|---|---|---|
| Lanes use raw system calls | front-end, `Small/read/1` | 100, 117 | 55, 61 |
| Servers splice replies, and move more bytes in one call | server, `BulkRead/warm/152KiB` | 87, 93 | 59, 58 |
| | front-end, the same | 50, 54 | 60, 58 |
| | server, `BulkWrite/32KiB` | 16, 18 | 14, 12 |
| Reno in place of BBR, on loopback only | server, `BulkRead/warm/1024KiB` | 324, 355 | 201, 176 |

Splicing replies reverses [an earlier choice](fabric-transport.md).

A busy front-end probes every enclosure five times a second, to [find slow drives](slow-drives.md), and each probe pinged both
servers. Urgent messages, which include these, were 18% of all messages in a checkpoint of large files. Now a server that has answered in the last half second
is not pinged, which cut pings and probes from 223,000 to 79,000. The price is that an unused server that freezes is noticed
up to that much later. There were two more changes. The timers that watch all of a front-end's links now fire together.
And the goroutine that finishes a round of large writes at a drive sends their acks itself. Neither was measured alone.

## What failed

| Idea | Result |
|---|---|
| A server yields its core between turns, so that messages gather | It starved: 216 and 1,271 failovers, and fewer creates |
| It naps for 100 µs and the slack between busy turns | Level: 3,942 creates a second against 3,800 |
| Time slices of 20 ms for servers and enclosures | Level: 59 CPU-seconds against 61 |
| All front-ends send small Ops through the same one of the two servers | Servers saved a tenth, and front-ends lost as much |

**Wrong guesses.** We thought that a saturated machine would batch messages by itself.
But the kernel promptly runs a process that sleeps often and does little, so servers still
switched almost once for each message. We also thought that `EPOLL_CTL_MOD` signals again for a descriptor that is already ready. It does not,
and so the first version of the server's loop for one processor slept with bytes unread.

**Not built.** An enclosure that commits on its reader's thread would hold up reads for every sync of a real disk. One sender
for all of a front-end's lanes could save at most the 3.5% that they spend outside the system call, and some scheduling. It was [built later, and removed](read-cost.md).

## The floor

The floor is what a bare relay spends to move the same bytes.
These figures are from `go run ./test/floor -dir /dev/shm`, on ten cores, once each, in CPU-seconds for a GB at 22+2:

| | BBR | `-congestion reno` |
|---|---|---|
| Checkpoint, written to tmpfs | 1.86 | 1.73 |
| The same, without that write | 0.55 | 0.42 |
| Shards | 0.85 | 0.44 |
| Samples | 0.49 | 0.65 |
