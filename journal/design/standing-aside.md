# Standing aside, and shedding only when it pays

*2027-01-10. In force.* A front-end that is short of processor time measures that, and keeps clients away before a checkpoint begins. The [verdict on loads](shedding.md) counts the enclosures' bytes too,
and waits until a move is worth its cost. Floating addresses are handed over with no flag. `internal/shed/aside.go`, `evidence.go` and `internal/floating/handover.go` have these.

## The problem

A trace of 128 machines with `--behind-balancer` showed the last writers on front-ends whose hosts withheld 50 to 78% of their time. One that had shed everybody looked idle, and kept whoever came next.
Clients with only small files left were never shed. One upload took 32 s. Three rounds sent 11,641 requests again. And [the second trial](shedding-on-trial.md#the-second-trial) had left floating addresses behind a flag.

## A starved front-end is known beforehand

These are the shares withheld, in each second around the start of one of those checkpoints. The median front-end lost 23%.

| Rank | The four seconds before | The first six |
|---|---|---|
| 1 | 81, 78, 79, 80 | 73, 80, 76, 78, 79, 80 |
| 3 | 75, 76, 79, 71 | 68, 74, 74, 70, 70, 75 |
| 5 | 69, 71, 65, 70 | 52, 70, 68, 69, 68, 70 |
| 7 | 68, 68, 66, 68 | 55, 67, 63, 71, 56, 54 |
| 10 | 4, 11, 15, 38 | 37, 55, 50, 35, 29, 41 |

So the corpus's readers are load enough to find the worst ones. That matters most for S3, whose parts cannot be moved safely once they have begun.

| Question | Chosen | Why |
|---|---|---|
| What is measured? | The kernel's stolen ticks, or the share of timers that fire 5 ms late, whichever is more | The first is exact. The second sees quotas, stops and neighbours alike, with no file for each |
| Against what? | Half of what the median fellow gets | On a machine that is busy throughout, nobody is better |
| How many may? | An eighth | With a quarter, two of eight that ran 15% of the time took a quarter of the links with them, and the stall was 14.1 s. At 25% of the time, with nobody shed, it had been 13.3 |
| How are clients kept away? | `/healthz` says 404 | A refused connection makes Linux sleep for 3 s, and fails an S3 client that has no retries |
| Which connections go? | Each at its next request | Idle ones cost nothing, and need no list |

Replayed on the trace, a bar of 60% to go and 45% to return kept 12 of 80 aside on average, before any cap, with 80 departures in 90 s.

**Two mistakes.** Ranking by the plain figure made four equally starved front-ends take turns, over 50 times each in a run, and each turn moved their clients. One that stands aside now has a handicap in the ranking.
And all four went at first, until they had heard of each other. So nobody is let go for 1.5 s.

## Why equal front-ends shed

With eight equal ones and no fault, one run shed 159 connections, sent 421 requests again, and took 10.0 s to restore, against 8.6 with no shedding.

**My wrong guess** was the start of a restore, where no byte goes to a client for a second or two. Counting the bytes that come from the enclosures changed nothing: 7 to 247 were shed in six runs, against 7 to 259.
A log of each decision showed that most began in the *save*. A front-end that has taken in its clients' last bytes receives nothing while it stores them. It was judged weak, and for the next 10 s shed the whole restore.

| Change | What it ends |
|---|---|
| The rate is the greater of all bytes in and all bytes out, the enclosures' included | That verdict, and its twin in restores |
| A weak front-end is well again once it moves 70% of what the usual one did | The 10 s that any wrong verdict cost |
| One that is merely crowded sheds once its clients have lost 1 s, or 3 s for an address | Moves in a checkpoint's last second, which take longer than they save |
| A starved one no longer takes the blame for slow clients | Their being passed from one starved front-end to the next |

These were built together, and not timed one by one. In the model of `shed_test.go`, the waits took three slow front-ends from 1.13-1.16 times what the sum allows to 1.17-1.22.

## Handing over an address

The old check missed a client that connected as the address went, or waited to be accepted. The kernel now lists the address's sockets, both before it is lowered and after. If any is not known to be Linux's or Shoal's, it is raised again.
The return after a minute does the same. A filter on the listener that drops new handshakes would also do, but the listing is needed anyway, for connections that are closed and still sending.

- A client made 1,219 short S3 connections to the slow front-ends' eight addresses, through their hand-overs and the return of the shares. None was reset.
- Linux 6.1 wrote through 16 addresses, with one link of four at a quarter. Each mount also made directories, and overwrote a counter. Every byte was right, and every change took effect once.
  The last file ended after 26.5 s, where the slow link alone would need 37.

A return still drains nothing, so it resets Linux's calls, as any other move does. An address that has a lasting S3 connection never moves, so the manual gives S3 its own.

### What another tester found

[The second trial](shedding-on-trial.md#the-second-trial) had asked for a fault test too. It is now `test/lan/hand-over-and-return.sh`: 27 or 36 clients overwrite, make directories and hold locks through a hand-over and its return.
In one variant whoever gives an address up is frozen at that moment. No write landed late, no change took effect twice, no lock was lost, and in the other variant no S3 connection was reset. These were mended first:

| What went wrong | Now |
|---|---|
| A pause lowers every address, and one that was lowered counted as free to go. So a hiccup of an heir reset the S3 clients for which a return was waiting | It is checked like any other |
| An heir always gave back its highest address. If that was S3's, as the manual's layout makes likely, nothing ever returned: real processes stayed at shares of 4, 1 and 7 | It gives one that can move |
| A connection that only the kernel knew, as to the portmapper, had its address lowered and raised five times a second for as long as it lasted | The kernel is also asked beforehand |
| libnfs was stopped for 5 s if it joined an address that had been chosen to go. Only read | It has no exit there |
| A weak front-end said 404 for 10 s, even if it was the last one alive | Only while a fellow moves twice as much |

Linux 6.1, with mounts that could only come back as behind a hash, was let go once by a front-end that stood aside, and then stayed. Every byte was right.

If each address of an heir has an S3 client, the shares still stay uneven. They are then evened without regard to those clients when a front-end next comes or goes. That is THRONG3.
With all its clients on one host, a link at a quarter was sometimes not blamed for a minute. That is THRONG2. The model shows a cause: the waits of up to three hosts are excused,
for as long as the front-end moves under 70% of its peak rate. That peak fades over 30 s, which takes half a minute from full speed to a quarter. Both have marked tests.

## Figures

Eight front-ends had links of 30 MB/s, which allow 8.7 s for a save, or 10.8 with two at 7.5 MB/s. Both builds had the same load, with `--balanced`. They took three turns each, with nine such clusters at once on 32 cores.
The first turn of each also paid for the machine's fresh memory and a busy host. "Before" is 32957394, and "after" lacks the 1.5 s of notice and the 404 of a weak front-end.

    test/shaped/run.py --enclosures 8 --frontends 8 --drive-size 2GiB --frontend-link 30 --frontend-flag=--behind-balancer SHOAL \
        -- --size 1500MiB --writers 128 --small-files 2 --rounds 1 --readers 0 --interval 3s --timeout 60s

| | Stall, s: before | After | Requests sent again: before | After |
|---|---|---|---|---|
| Equal, NFS | 24.1, 14.2, 11.0 | 17.3, 10.6, 10.8 | 152, 12, 4 | 26, 0, 0 |
| Equal, S3; connections shed | 20.3, 12.0, 11.1 | 20.5, 11.1, 11.1 | 158, 66, 14 | 38, 0, 4 |
| Two slow links, NFS | 23.8, 15.7, 13.6 | 16.5, 14.7, 14.8 | 745, 424, 570 | 357, 382, 397 |
| ...on floating addresses, with no flag | The job outlasted 55 s | 20.0, 15.5, 16.6 | | 152, 128, 128 |
| One runs 10% of the time, NFS | 20.8, 14.8, 12.9 | 17.2, 13.0, 12.7 | 558, 151, 326 | 113, 16, 17 |
| ...S3; connections shed | 23.6, 13.7, 12.7 | 22.2, 12.9, 12.3 | 187, 112, 81 | 69, 19, 16 |
| Nine times the clients, NFS | 21.9, 13.5, 13.0 | 16.1, 13.4, 13.6 | 1,779, 358, 405 | 310, 252, 283 |

So behind a balancer the stall is as it was, within the noise, with far fewer moves. **This rig cannot show what standing aside gains,** since its links are the limit, and not the processors.

[On 128 machines](../runs/the-tail-at-the-whole-size.md#with-the-cures), with other work of the same day, saves took 1.2 to 1.4 times the limit over NFS and S3, and no front-end set the tail. Two rounds over NFS sent 1,070 requests again.
Those machines were steadier, and no older build ran on them, so the gain of standing aside by itself is not known.

The rest are single runs on four cores of a busy machine.

| | Stall, s | Against |
|---|---|---|
| Two slow links, floating addresses | 14.9 | 64.4 when nobody can move |
| One of eight frozen after 3 s: floating addresses; `--balanced` | 13.0; 12.2 | 11.0 with no fault |
| Four more started 2 s into the save, floating addresses | 14.8 | 22.1 with four |
| 16 front-ends, three at a quarter: `--balanced`; floating addresses | 20.0; 19.0 | The links allow 12.5. Equal ones took 16.1, where they allow 10.7 |
| ...equal, with nine times the clients | 17.7 | |
| Two slow links, S3, 27 parts for each writer and three at once | 22.0 | 17.1 with equal links |
| ...one or two parts for each, all at once, and a time-out of 10 s | 53.0 | 11.1 |

## What was not built

**Passing a write to a fellow,** for an NFS mount that knows only a fixed address. On the machines, Shoal took 12 to 16% of a front-end's time, and the tunnels 20 to 22%. Passing bytes on spares no tunnel, and still copies them twice.
So it could gain a third at most: the slowest bare relay needed about 12 s for its share, and the slowest front-end 16 to 18.5. It gains nothing behind a slow link.
It would also carry a request's date, its place in its connection and its client's identity to another process, and promise 3 rests on those. All that is for mounts which hang when their front-end dies, and which the manual advises against.

**Several addresses for one Linux mount.** `nconnect` uses one address, a name is resolved once, and `max_connect` is for NFS 4.1. A connection can be pointed elsewhere through sysfs, but a call keeps the connection on which it began,
and `close` begins them all at once. So a slow front-end would still get its full share of a checkpoint. That is from knowledge of the client, and was not tried.

## What is left

- **The aim of 1.25 times the links is missed,** at 1.35 to 1.65. Equal front-ends miss it too, at 1.2 to 1.5.
- **A short checkpoint over S3, behind a slow link,** still needs `--shed-forcibly`. Nothing shows a slow link beforehand, and no refusal of a part is safe.
- **Equal front-ends still shed now and then.** The run of 16 shed 28 connections: 13 because one began slowly, and 15 in the last seconds.
- The upload of 32 s was not traced. A front-end that is behind serves the newest part first, and goes on reading parts that their clients have given up, since the close waits behind their bytes.
