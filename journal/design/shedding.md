# Shedding clients

*2027-01-10. In force, with the forcible part off.* A front-end that is far behind its fellows sends clients to them. `internal/shed` has the verdict, and each protocol's `shed.go` its way out.
[Another tester's trial](shedding-on-trial.md) decided what is on by default.
Since then [mounts choose for themselves](least-backlog.md), and [the verdict and the ways out have changed](whose-wait.md), [twice](standing-aside.md).

## The problem

Once [stripes went round slow enclosures](columns.md), 90% of the writers on 128 machines ended within 10 to 12 s, and the last after 13.5 to 26 s. The review of 25d8cf4e found that those were always the clients of one to three
front-ends whose hosts withheld 44 to 69% of the CPU, while 77 stood idle. A writer sends about 25 MB in those 10 s, on one or a few connections. So the verdict has about a second.

## The verdict

| What to compare | Verdict |
|---|---|
| The time that requests take | It comes when they end: after 5 s for a part |
| Requests or bytes in progress | Behind a slow link most wait in the client, and the front-end looks idle |
| Stops of the process, as for [a starved front-end](slow-enclosures.md#a-starved-front-end) | It sees neither a slow link nor a crowd |
| **Connections with a large transfer, and the bytes a second that move** | Chosen, and the only one built. A connection counts from the head of its request, wherever the rest is |

The two numbers take four bytes of each heartbeat, and no message. A front-end's share is all the busy connections, divided in proportion to the rates. One that keeps nobody waiting counts with the full ones' mean rate,
so that the last front-ends of a checkpoint shed to the idle ones. It sheds down to its share when it has 1.4 times that, and is 1.4 times slower than the median fellow. So at most half shed while all are busy.

- **Reports are up to a second old.** At the start of a checkpoint each front-end would find all the others idle. So it must also have been behind when their reports were made.
- **Thrashing is bounded.** A front-end sheds at most three times its busy connections in about a minute. A host whose connections come straight back rests for 2 s, then 16, and so on up to an hour.
- **Slow clients look like a slow front-end.** Nothing here tells them apart. Those bounds are all that limits the harm.

## The ways out

| Client | Way | Why nothing lands late, or twice |
|---|---|---|
| NFS behind a balancer | Stop reading, answer all that was read, close | What is sent again was never served. Linux's last answers are [kept](kept-answers.md) all the same |
| S3 | `Connection: close` | Nothing is sent again |
| Native mount | One reply's verifier advises it to leave | Nothing is sent again |
| S3 parts, forcibly | 503 for an SDK's first attempt, while under half has come | One atomic step decides between refusing and reading on |
| Floating address, forcibly | Answer what was read, for up to 3 s, and give the address away | [As any move](floating-addresses.md). Its return after a minute is an ordinary one, and drains nothing |

NFS connections are not closed without `--behind-balancer`, nor S3 ones without that or a domain: their clients could only come back. A giver of addresses says in its record as a member that it declines more.
The heartbeat would not do for that, since the heir may read it too late, and even the shares at once.

**The starved front-end's rule stays.** Shedding moves only large transfers, and not every client. That rule also takes away lookups, upkeep and `/healthz`.

## What went wrong on the way

- **A slow front-end first kept its share, and at least two connections.** Those ended last: after 21 s, where nearly all others had ended after 12. Links were 12 and 3 MB/s. A front-end that moves under half of what a busy fellow does now keeps none for 10 s.
  In the model that took a checkpoint on floating addresses from 1.30 to 1.08 times the limit, and changed the others by under 3%.
- **At the start of a restore all rates are near zero, and differ by chance.** Healthy front-ends shed most of their clients. A usual connection must now move 512 KiB while one is behind.
- **I believed that an SDK's numbered first attempt is sure to be repeated.** It is not, if retries are off or the body cannot be rewound. And moves of addresses hang libnfs. Hence the flag.
- With three clusters on six crowded cores, the first version shed 353 times among 180 connections. A run on floating addresses failed there after a minute of resets. In the next, front-ends dropped their addresses for late heartbeats. The failure was not traced.
- An heir was first chosen only among those heard in the last round. One late heartbeat then gave another two addresses, and cost a further move.

## Figures

`go test ./internal/shed -v` has a model of 16 front-ends with 25 writers each, in virtual time. Three at a quarter speed give 1.13 to 1.16 times what the sum allows, and nine times the clients 1.18 to 1.23. The worst of 450 checkpoints were 1.21 and 1.25, so the tests allow 1.4. Equal ones shed nobody.

Real processes had 16 front-ends with links of 60 MB/s, and 12 enclosures. The slow three had 15 MB/s. **Each figure is one run,** with up to four clusters at once on 32 cores. "Before" is f6cea032, which also lacks some later work.

    test/shaped/run.py --enclosures 12 --drive-size 4GiB --frontend-link 60 --slow-frontends 3 --slow-frontend-link 15 --frontend-flag=--behind-balancer bin/shoal \
        -- --table --size 6GiB --writers 256 --small-files 2 --rounds 1 --readers 0 --interval 1s --timeout 60s

The links allow 9.4 s with the slow three, and 8.1 s without. `--skew .792` gives nine times the clients. S3 and floating addresses had `--shed-forcibly`.

| Save, s | Before: 90%, last | After | Of what the links allow | Shed | Restore: before, after |
|---|---|---|---|---|---|
| Three slow, NFS | 38.5, 44.2 | 12.0, 12.7 | 1.36 | 313 | 37.9, 28.8 |
| ...S3 | the run outlasted 110 s | 11.6, 12.3 | 1.32 | 389 | -, 44.9 |
| ...four floating addresses each | the same | 11.3, 12.9 | 1.38 | 99 | -, 11.1 |
| ...128 mounts | 13.4, 19.4 | 12.2, 13.8 | 1.50 | 405 | 17.3, 17.4 |
| Nine times the clients, NFS | 37.3, 40.1 | 11.8, 14.1 | 1.75 | 271 | 11.1, 8.9 |
| ...S3 | 32.1, 35.4 | 12.3, 14.0 | 1.74 | 916 | 9.9, 10.1 |
| ...NFS, with nowhere else to go | 31.5, 34.6 | 31.3, 34.9 | | 415 | 10.4, 10.6 |
| Equal, NFS | 20.4, 21.9 | 10.3, 11.0 | 1.38 | 20 | 8.3, 8.0 |
| ...S3 | 12.9, 13.5 | 12.6, 13.0 | 1.62 | 207 | 8.4, 8.6 |
| ...128 mounts | 10.4, 11.7 | 11.1, 12.0 | 1.50 | 190 | **9.1, 11.5** |

The aim was 1.25, and no row meets it, the equal ones included. The last writer is within 1.2 times the 90% in every row that could shed. The equal row's 21.9 s is no gain of shedding: it was the machine's first run, and probably paid for touching its memory.
The mounts' slower restore may be a real cost, and was not repeated. Clients with nowhere to go sent 6% more bytes. The benchmark's clients [leave more readily than real ones](shedding-on-trial.md#what-remains).

**boto3 1.43** saved 25 MiB from each of 54 clients by `upload_fileobj`, through destination NAT by nftables. One of six links of 32 MB/s was held to 8, which allows 11.2 s.
The last ended after 50.5 s before, and after 14.5 s with `--shed-forcibly`: 34 answers were 503, and no upload failed. Half were read back, and were right. Limits of CPU were not timed.

## What is left

- **Downloads.** One that has begun stays, so a restore over S3 still waits for a slow front-end. Over NFS, the reads that it has taken must be answered first.
- **A frozen front-end** sheds nothing. Mounts and floating addresses leave it as before, and a mount repeats no call that is merely overdue.
- **Uploads under overload** still share a front-end until all end late. A client whose time-out is shorter than the checkpoint sends some again.
- A writer that is shed goes to any front-end, and perhaps to another slow one.
- Small calls on an NFS connection that is shed wait until its large ones have been answered. The runs above had no readers, so that was not measured here.
