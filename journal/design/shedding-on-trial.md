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
