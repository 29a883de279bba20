# Whose wait is it?

*2027-01-10. In force, but for two defaults.* A front-end [sheds](shedding.md) only for a wait of its own. Shedding holds up no small call.

**The 307 has been removed,** after [the second trial](shedding-on-trial.md#the-second-trial). Floating addresses [have since been made safe](standing-aside.md#handing-over-an-address). The figures of real clients below are from before that.

## The problem

On 128 machines, 3,719 connections were shed in three rounds, and hosts were rested 645 times. Two or three front-ends were slow. That is about 600 for each save and restore, which is what the old rule gives at the *end* of one:
every front-end that still had three connections found its fellows idle, and shed all but two. Those last clients were slow themselves, or waited for a slow enclosure, and would have been as slow anywhere.

The figures below are of [the rig with eight front-ends](least-backlog.md#what-each-step-gave), with `--behind-balancer`. **Each is one run, on four cores of a busy machine.**

## The verdict

| Rule | Two slow links: save, s | One of four client machines slow: connections shed |
|---|---|---|
| Every busy connection counts | | 24 |
| A connection does not count while the front-end waits for its bytes | **52.3** | 0 |
| **...unless the front-end is at its limit, or the connections are of over three hosts** | 14.3 | 0 |

**My wrong guess** was that a slow link shows as a queue inside the front-end, since more goes out to the enclosures than comes in. But the clients fill the link first. The front-end then sees nothing but slow senders.

So it asks whether it is at its limit: it moves 70% of its own peak rate of the last half minute, or its timer runs 10 ms late on average. If not, it has shown that it can do more.
It then sheds only if busy fellows are quicker, and leaves out the waits for its three slowest hosts. The timer ticks every 83 ms, since at 100 it could keep step with a cgroup's period, and never be late.

A link that slows late in a checkpoint, when the others have finished, is missed until the peak has faded. A front-end that has only ever had slow clients still sheds them.

With two front-ends stopped for 60 ms in each 100, and no limits on links, 4 GiB took 6.2 s to save and 3.6 to restore. With none stopped they took 6.5 and 3.6. The four cores were the limit, so the others took up the time.
The earlier build was not timed so.

On 128 machines, 731 connections were then shed in two rounds, by 42 front-ends, and hosts were rested 106 times.
In the rig, nine times the clients gave a stall of 12.6 s, and equal ones 11.5. Four front-ends took 20.2 s, and 14.0 when four more were started 2 s into the save.

## A connection that is shed

It used to stop reading at once. A Linux client has one connection for everything, so its small calls waited until up to 32 MiB had been stored. Now it reads past large calls, at most 32, and serves the small ones.
That was suspected of the samples' p99 of 3.2 s on machines, but cannot have been the cause: the benchmark's samples have connections of their own. With both changes that p99 was 0.28 s, on other machines.

| NFS with two slow links | Restore, s |
|---|---|
| Large reads that have been taken are answered | 16.9 |
| They are cancelled, and get no answer | 19.1, 19.9 |
| ...and the connection closes without waiting for them to end | 16.0 |
| ...and a host's rests are divided by its connections | **12.5** |

Cancelling alone gained nothing, since a read waits for what it has asked of the enclosures, which took 5 s. And the last step shows that **returns were mostly false.** Connections that one front-end shed arrived at another, which took them for its own coming back.
With one client host, or behind a proxy, it then shed nothing for 16 s. Shorter rests for all hosts had the same gain, but moved pinned clients five times each in the model, where the test allows three.

## Ways out that seemed safe

| Client | By default | Why |
|---|---|---|
| Linux's NFS client, on a floating address | **The address moves,** if every connection to it is Linux's | It survives a reset at any time. Its credential has no stamp, and its first call no user |
| libnfs, on one | It stays, and so does the address | A break in mid-reply hangs it. An address that has one does not move back either |
| boto3's downloads | **307,** with the bucket's region, if no byte has gone yet | botocore follows one such redirection whatever its retries, on a new connection. There is no body to rewind |
| Other SDKs' downloads | They stay | Go's says how many attempts it may make, but each retry draws on a quota that the front-end cannot see |
| Parts | They stay | See below |

**No refusal of a part is safe.** A signed payload would show that the body can be rewound, and the redirection would do without retries. But boto3 begins to send after waiting a second for `100 Continue`, and a verdict takes about that long.
An answer that comes later meets a client that is blocked in sending, and may be lost to the reset. To read the rest of the body first would cost a slow link as much as to store it.
So a checkpoint of a few parts for each rank, all sent at once, still waits for a slow front-end without `--shed-forcibly`: 67 s in this rig, against 11.7 with equal links.

## With real clients

**boto3 1.43,** with its retries off, made 48 downloads of 8 MiB at once, on connections that were dealt out in turn. One of six links had 3 MB/s, and the others 12. Every byte was right, and no call failed.

| Seconds until | Half had ended | 90% | The last |
|---|---|---|---|
| No download is shed | 8.5 | 32.1 | 38.8 |
| Eight are redirected, once their reads have ended | 8.4 | 22.2 | 30.9 |
| **...at once** | 9.4 | 11.4 | 24.7 |

Whoever stays, or comes back, probably waits behind the reads of those who have left, since nothing takes those off the link. The benchmark's restore over S3, with `--shed-forcibly`, still took 38 s with two slow links, against 39.
Its save took 18.0 s.

**Linux 6.1** wrote 10 MiB through each of 16 floating addresses, on four front-ends with links of 6 MB/s, and read them back through other addresses. One emulated machine had all the mounts, and was itself near its limit.

    test/shaped/linux.py --enclosures 8 --frontends 4 --drive-size 1GiB --floating 4 --frontend-link 6 --slow-frontends 1 --slow-frontend-link 1.5 SHOAL

| | The last file ended after, s | The longest wait of a small call | Every byte right |
|---|---|---|---|
| Equal links | 21.3 | 7.5 | Yes |
| One at a quarter, which alone would need 37 s for its four files | 21.3, 25.7 | 12.5, 18.3 | Yes; the first run's verdict was lost |
| ...with the build before, which moves nothing | The run had not ended after 200 s. I did not find out why | | |
| One frozen after 3 s | 30.1 | 13.9 | Yes |

So a frozen front-end added 9 s here, where the aim is 3. It took a quarter of the links with it, and its clients sent all their open calls again. Small calls wait behind their own mount's writes in every row.

## Uploads that wait for longer than their clients

Parts already end in turn, and not all together: on machines the typical one took 5.3 s, and the slowest 1% took 10. But one that waits at the gate can send nothing, and the benchmark sends it again after 10 s. boto3 waits for 60.

I had the gate read 2 MiB of each part that had waited for 4 s: [the patch](whose-wait-brief-runs.patch). In a model no part was then left unread for 10 s. On real sockets, a checkpoint of 18 to 20 s sent 51 requests again, against 63, and 3% of its bytes both times.
Probably most of a part fits into the sockets' buffers, after which its client cannot see that it is being read. It was taken out.
