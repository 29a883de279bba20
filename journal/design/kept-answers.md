# Linux's last answers are kept by the block

*2027-01-10. In force.* The answers to 32 consecutive calls share a record, and one read serves 256 calls (`fs/request_kept.go`). It needs the feature `late-resends`.

## The problem

When a connection of Linux ends, its last answers are [kept for a day](../bugs/limit3-resend-after-a-long-cut.md). The review of 25d8cf4e ran a storm of creates just after 2,000 such connections had closed.
It made 10,700 to 12,500 files a second, where 613619b0 made 20,100 to 21,100, and the front-ends were in `KeepAnswers`. Neither `shoal bench` nor `test/costs` had seen it, since their calls do not look like Linux's.

Each answer was a record beside the inode that its call was about. So a job's end swapped nearly every leaf that the job had written, and the answers to all its creates went into one directory's leaves.
And each of the first 4,096 calls of a connection read one more leaf before it began a change.

## Options

| Option | Verdict |
|---|---|
| Keep nothing after a clean close | A proxy closes cleanly when it has lost its client ([WIRE5](../bugs/wire5-hang-up-of-a-proxy-believed.md)) |
| Store them slowly, in the background | The same work, which must end within the receipts' two minutes. The read before each change stays |
| One list for each client, read once for each connection | Many mounts can share an address and a name, and each would read the lists of all |
| A record for each block of a client's xids | Chosen, and the only one built. Linux numbers a connection's calls in sequence, so a read is bounded whatever the client's history |

The records lie beside an inode that is never made, away from every directory. A block that is full, because several senders look alike and use the same xids, sends the rest to records of the old kind.
A connection believes what it has read for 10 s. That is safe because an answer is stored within seconds, and its receipt lasts two minutes.
For a day after an upgrade, the old records are read too.

## Counts

`go test ./test/costs -v -run LinuxClients` has 100 connections on four front-ends make 40 files of 4 KiB each, and close. With `-own-records` the feature is off, which is how 25d8cf4e works.

| Ops on drives, for a file | During the job | At its end | In all |
|---|---|---|---|
| A client that is not Linux | 10.5 | 0 | 10.5 |
| Linux, a record for each answer | 12.8; 12.7 | 3.0; 2.8 | 15.8; 15.5 |
| Linux, blocks | 10.4; 10.3 | 0.2; 0.4 | 10.6; 10.7 |

The test allows a tenth more than for other clients.

**A worse case.** With 2,000 connections on 80 front-ends, and only 16 files each, a file took 12.9 ops from other clients. From Linux it took 13.6 and 13.7, and 3.1 and 1.5 more at the end, which lasted 21 and 9 ms of virtual time.
All front-ends then race for the few leaves that the answers begin with. That is 50 ops for a connection the first time, and 24 the second.

The rate of that storm has not been measured again on real processes.

**Tests.** `internal/fs`: `EveryKeptAnswerIsFound`, `AConnectionFindsAnAnswerThatWasKeptAfterItsFirstLook`, `AnAnswerThatWasKeptBeforeAnUpgradeIsFound`. `test/stale`: `LinuxsCallsTakeEffectOnceHoweverLongItWasCutOff`, unchanged.
