# Shedding, tried with real clients

A tester who had not written [shedding](shedding.md) ran it on six front-ends, as processes on one busy machine. Front-ends were slowed by
SIGSTOP for 60 to 80% of the time, or by a shaped link. `shoal_shed_connections_total` showed that they shed.

## What broke in the first version

| Client | Set-up | Result | Now |
|---|---|---|---|
| boto3 1.43, 8 parts that cannot be rewound | Healthy front-ends, a name with one address, 2 MB/s for each part | 6 failed | 503 needs `--shed-forcibly`; 0 fail |
| boto3 with retries off | The same | 6 failed. Its first attempt does not say how many it may make | The same |
| curl, on floating addresses | Hand-overs, and the addresses' return a minute later | 13 PUTs were reset in two runs | An address with an S3 connection stays; 0 of 156 |
| libnfs 4.0, on floating addresses | One link at a quarter of the others | 11 of its 12 readers hung | Hand-overs need `--shed-forcibly` |
| Any, on floating addresses | Six equal links, and one project with a limit | 4 hand-overs, and 4 returns | The same |

libnfs 4.0 reconnects for ever after any break in mid-reply, as a proxy that cut one showed. A close between replies does it no harm.
With nothing shed, the rig of floating addresses still had a few resets and hangs: 2 in two runs of this build, and 5 in one of 25d8cf4e. Their cause was not found.

## What held

- Linux's client, hard and soft, with `nconnect`, through a proxy: 33 connections were shed. It came back within about 0.3 s, with no error and no wrong byte.
- libnfs, with `--behind-balancer`: 14 of 14 transfers succeeded. So did the AWS CLI, and rclone, which was not shed.
- Six native mounts of this build and two of 25d8cf4e: 551 files were read back right, and each of 200 appends landed once.
- Four front-ends of this build beside two of 25d8cf4e: `shoal bench train` over NFS and S3, and both builds' `shoal status`.

## What remains

- The verdict cannot tell a slow front-end from one whose clients are slow, or limited. That costs reconnections, and with `--shed-forcibly` moves.
- The benchmark's clients leave more readily than real ones. They retry at once, and never at the same front-end, and one `Connection: close` moves all of a client's connections.
- Not tried: NLM locks, Linux's client across a hand-over, minio-go, conditional PUTs, TLS, a real balancer, and kills while shedding.

## The second trial

[Two ways out](whose-wait.md#ways-out-that-seemed-safe) were then made defaults, in d2d6dac8. Another tester took both back.

**The 307 sent an old boto3 to Amazon.** It was tried on a stand-in server that picks requests as the front-end did, and gives the same status and region. A hook stopped any request for another host.

| Client | After the redirection |
|---|---|
| boto3 1.43, retries off | It asked its endpoint again, and succeeded |
| boto3 1.24, with botocore 1.27 | It dropped `endpoint_url`, and addressed the GET to `http://s3.us-east-1.amazonaws.com`. **So it did the next PUT to that bucket, with its bytes** |
| AWS CLI 1.45 and 2.36 | They have names of their own, and got none |

On real processes, boto3 1.24 made 32 downloads through four front-ends, one with an eighth of a link. Eight were addressed to Amazon. Without the 307 all were right, with retries off. So they were with `--shed-forcibly` and retries on, after ten 503s.

That botocore looks the region up among Amazon's endpoints, and remembers the result for the bucket. A test of the version would mend this case. But the agent's name does not say what handles the answer, and a wrong guess sends data to a stranger.
So no flag brings the redirection back. With `--shed-forcibly` boto3's downloads get the 503 of any SDK. By default they wait, which cost 38.8 s against 24.7 for the last of 48.

**Hand-overs of Linux's addresses could not be shown to be safe.** No real client was seen to fail. An address was spared only for the connections that the front-end had accepted, so these remained:

- A client that connects as the address goes is reset, whatever it is. So is one that waits to be accepted, which takes longest on a slow front-end, or that is asking the portmapper. The return looks five times a second for a moment with no such client, and then moves. This is from reading the code.
- A client that joins an address at its heir keeps it there. But the shares stay uneven, and are evened without regard to it when a front-end next comes or goes. In the model of 16 addresses, a fifth front-end then moved four that were in use, against three with no hand-over.
- The return drains nothing, and the verdict can be wrong. So a cluster with no fault would reset Linux's calls in mid-flight, and no fault test checks promise 3 across that.

Telling Linux's connections from others was then needless, and was taken out. To make it a default again, count the kernel's sockets after the address has been lowered, raise it again if one is not Linux's, and add that fault test.

**Still so:** that boto3 also turns to Amazon if it is given the wrong region, since the refusal names the right one, as Amazon's does. 25d8cf4e sends the same refusal.

Not tried: s3fs (today's aiobotocore has a name of its own), boto3 with the CRT, TLS, and any real NFS client.
