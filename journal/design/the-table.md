# One command for where the time goes

## The problem

[The review of 25d8cf4e](../runs/where-the-time-goes-at-25d8cf4e.md) found that the machines mostly wait, and for whichever is slowest. To see that, it needed a patch to the benchmark, a probe on each machine,
clocks that agreed, a script over 128 folders of logs, and a reader who judged the lists of slow machines. Every redesign that follows needs the same table, for the old build and the new.
`shoal bench train` gave only the stall, which cannot tell a convoy behind one enclosure from the tail of one front-end.

The review also found that the benchmark's NFS client was cheaper than Linux's, and that `test/shaped` had no links as uneven as real machines.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who measures a machine? | The bare relay beside each node | The nodes' own metrics: 25d8cf4e has none for its machine, and comparisons need it |
| How are times matched? | A relay keeps two hours of counters, and is asked for "from so long ago until so long ago" | A common clock, which the team of clients has never needed |
| When are they fetched? | After the last round | After each, which would disturb the reads. The price is that a run that fails has no table |
| Is it on by default? | No | The relay takes 15 s and fills the network, and scripts that strike during `train` count on its timing |
| Which bare pattern? | Each MiB whole to the idlest sink | The review measured 6.2 to 6.6 GB/s so, 6.6 over the idlest 20, and 2.7 to 5.1 over all 24. The first is the simplest of the quick ones |
| What is one machine? | The host in a relay's address, unless `--machine` says otherwise | The kernel's boot id and the host name, which were written first. Virtual machines from one image may share both |
| Does it replace `test/floor`? | No | That measures the CPU of a GB with checksums, parity and a file. This measures a rate without them |

## Does the limit hold?

Over 24 links of 30 MB/s, with one of 8 front-ends held to 20 MB/s, the relay saved 644 MB/s and restored 688 beside 12 MB/s of the corpus. The links allow 660 and 720 in all.

On 32 cores, 80 over 24, with 2,000 writers, 8.85 GB and 18,000 files. Each cell has two runs:

| The relays ran | Save, GB/s | Files a second | A save's limit, s | Restore, GB/s |
|---|---|---|---|---|
| As processes in 104 namespaces, with 24 more for clients | 17.0; 20.5 | 27,800; 28,400 | 1.17; 1.07 | 20.8; 14.3 |
| Inside the benchmark | 10.6; 10.5 | 48,700; 43,900 | 1.20; 1.25 | 11.6; 11.8 |

So on one machine the limit for bytes is lenient. The cause was not looked for; one runtime for all sockets is the guess. It stays, since it needs nothing started, and the saves' limits agree.

On that machine, with no namespaces, 25d8cf4e saved in 4.73 s, which is 3.9 times the limit. Its cores were 4% idle. Front-ends took 46% of them, enclosures and servers 38%, and the load 11%.

## The verdicts

The rules are in [the manual](../../docs/bench.md#where-the-time-goes). Their thresholds are judgements, checked on made-up records and on these clusters:

| What was slowed | The verdict |
|---|---|
| One front-end's link of 8, to 20 MB/s; S3 | That one: a round trip of 176 ms against 1.4, and a bare rate of 20 MB/s against 87 |
| One of 80, to 8 MB/s; NFS, and S3 with 25d8cf4e | That one, in both saves and both restores. Two more runs met a deadline of 110 s, which was set too tight, and so had no table |
| One of 4, to 20 MB/s; mounts, with 25d8cf4e | That one, by its round trip and bare rate alone |
| One front-end of 3, frozen | A fault of that one |
| One enclosure's link of 4, to 15 MB/s | No node. The cluster had avoided it before the first save |

Two first rules were wrong:

- **A slow enclosure was blamed though the cluster avoided it,** where the servers do not count who answers last. Now it must have moved at least half as much as the others. In a convoy all move the same.
- **With no fault and no idle core, enclosures were blamed for 12 to 15% of the last answers,** three times the median. They shared one machine, so that was the scheduler's doing. Where the cores are busy, a machine must now show a sign of its own.

## Separate machines

`scripts/machines.sh` has the machines wait for each other by the relays' ports: the first sink listens once the export and the key exist, and a front-end's relay once that front-end serves.
To poll with `shoal key list` would have joined the cluster from every machine. 128 namespaces on 32 cores started in 5 s, with either build.

The first rehearsal failed on two machines of eleven, and the rest waited two minutes for those. A check piped `--help` into `grep -q` under `pipefail`, and lost a race. That is why the rehearsal is now a program.

## Ragged links

`test/shaped --ragged` is the review's definition. With a checkpoint of 1 GiB, on four busy cores, the build before any redesign saved at 23% of the roofline and restored at 20%. The review had 21 to 30%, and 16 to 20%.
A front-end's CPU is limited by SIGSTOP and SIGCONT, which need no control groups, and resemble a host that withholds its cores. With one of 8 running for 30% of the time, mounts saved at 6% of steady links' roofline, in one run.

## The calls of Linux's client

Linux 6.1 was traced through a proxy, with two mounts. The file is two directories deep:

| | Default options | `lookupcache=none`, as the manual advises |
|---|---|---|
| Create 4 KiB | LOOKUP, CREATE, WRITE | Two more LOOKUPs |
| Read | LOOKUP, ACCESS, READ | Two more LOOKUPs |
| Read again | GETATTR | Three LOOKUPs |
| Rename | RENAME | Five LOOKUPs, RENAME; six if the target was met before |
| Remove | REMOVE | Three LOOKUPs, REMOVE |
| After the other mount has changed the directory | One more ACCESS, and a LOOKUP of a name that was cached | One more ACCESS |

The guess had been one LOOKUP before each CREATE. The last row matters most, since in a checkpoint's directory it holds for nearly every file. `--as-linux` is the right column, and a test holds it to the trace.
Its first run failed with ESTALE when three writers opened one new file. That is the server's warning to Linux, which tries again once, as the benchmark now does.

| | The benchmark's calls | `--as-linux` |
|---|---|---|
| Calls for an empty file; 16 writers in one directory, 2 front-ends | 1.0 | 5.0 |
| ...fabric operations, with upkeep's and two listings' | 10.9; 12.3 | 23.3; 23.9 |
| Files of 4 KiB a second; 2,000 writers, 80 over 24 on 32 cores, 25d8cf4e | 18,200; 12,800; 10,900 | 10,500; 9,200; 8,300 |

Those six storms took turns on one cluster, and none was deleted. The later ones probably met the upkeep of the earlier.
