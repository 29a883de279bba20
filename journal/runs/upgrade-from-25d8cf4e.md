# Upgrades from 25d8cf4e under load, and restacking beside it

2027-01-10. **No byte was lost, and no answer was wrong.** At f9d8a48f both orders passed, with kills and without.
Once an upgrade had begun, the longest wait of one client was 9.1 s, and the longest in which no client had an answer was 1.3 s. One run hung on a change that was then mended.

    SHOAL_TESTS=full go test -tags trial ./test/faults/upgrade -v -run Trial -timeout 2h

## The question

`test/kept` opens stopped clusters of earlier builds. `TestUpgradeFromTheLastReleaseAndBack` rolls one under NFS and S3 load.
Neither has native mounts, kills, or snapshots, clones and uploads that both builds work on in turn.

## The upgrade

25d8cf4e formatted 6 enclosures of 2 drives, with 3 front-ends. Each node was then upgraded as [the manual](../../docs/upgrading.md#steps) says.

- **The load** was 24 clients over NFS, S3 and a native mount of each build, throughout. Every call and answer was recorded and checked.
- **A project** with a quota and a trash was compared with a model. After each machine, either build's tools and mounts changed it, took and deleted snapshots, compared them, cloned one, restored from the trash, and began and completed uploads.
- **Kills,** for at least 6 s each: an old and a new front-end, an old and a new enclosure, and a server of every enclosure with a front-end. A front-end and an enclosure died just before `shoal upgrade`.
- **With one front-end upgraded,** `shoal upgrade`, `replicate run` and `replicate add` were refused, and said why. A restore of another cluster's copy worked.
- **After `shoal upgrade`,** the project was copied to a second cluster and restored three times, and so was a clone of the old build's first snapshot. Two drives were then emptied. All was read back, the trash and the uploads included, and `fsck` was clean.

| Run | Order | Operations checked; wrong | One client's longest step, s | The same before any upgrade | No client answered for, s | Verdict |
|---|---|---|---|---|---|---|
| 1 | Enclosures first, no kills | 292,119; 0 | 5.5 | 2.1 | 0.6 | Ended after the first front-end. The model had left open uploads out of the usage |
| 2 | Front-ends first, kills | Not checked | **Over 9 minutes** | | | Stopped by hand: an unlink hung after `shoal upgrade`. The cause was [a change that was being tried](../bugs/hang1-own-intents-look-like-a-rival.md), and was mended |
| 3 | Front-ends first, kills | 338,616; 0 | 9.1 | 7.2 | 1.3 | Ran to its end. It failed only by wanting a PUT refused below the quota, which the manual does not promise |
| 4 | Enclosures first, kills, seed 2 | 314,675; 0 | 5.8 | 2.8 | 1.2 | Passed, with the quota filled |
| 5, 6 | As runs 3 and 4, side by side, at 8d19271e | Not checked | | | | Stopped after six minutes, before `shoal upgrade`, to free the machine. Neither had reported an error |
| 7 | Front-ends first, kills | 330,404; 0 | 5.8 | 1.9 | 1.2 | Passed |
| 8 | Enclosures first, kills, seed 2 | 336,587; 0 | 6.3 | 1.6 | 1.3 | Passed |
| 9 | Front-ends first, no kills, seed 3 | 269,871; 0 | 4.7 | 1.6 | 0.2 | Passed |
| 10 | Enclosures first, no kills, seed 4 | 256,723; 0 | 4.4 | 1.4 | 0.3 | Passed |

Runs 7 to 10 were of f9d8a48f, two at a time on 12 cores, and took 7 to 12 minutes each. The seeds are those of `-trial.seed`. From run 3 on, all had `-faults.think 100ms`.
Runs 9 and 10 also had gaps of 1.7 and 2.0 s in their first phase, when 25d8cf4e alone was serving. Those were not looked into.

**The mended check of the quota is stricter than the first.** That put 900 KiB under a quota of 1 MiB, and wanted any error for 900 KiB more. But [the manual](../../docs/projects.md#quotas) refuses writers only once the quota has been reached.
Now the old build fills it exactly, and the new one must refuse 100 bytes with an error that names the quota.

**The waits are upper bounds.** In runs 1 to 4 all processes shared four cores with other clusters or tests. A step is several requests, with their retries. The drives were in memory.

| The longest step, s | Run 3 | Run 4 | Run 7 | Run 8 | Run 9 | Run 10 |
|---|---|---|---|---|---|---|
| While an enclosure and its servers were upgraded | 7.8 | 5.8 | 4.9 | 6.3 | 4.0 | 4.4 |
| While a front-end was | 7.7 | 3.3 | 1.7 | 1.9 | 4.7 | 3.9 |
| After a kill | 9.1 | 5.8 | 3.5 | 5.0 | | |
| Around `shoal upgrade` | 4.4 | 2.3 | 2.2 | 4.3 | 3.3 | 1.0 |
| With two drives lost | 1.7 | 3.3 | 5.8 | 5.6 | 3.3 | 3.0 |

## Restacking

25d8cf4e wrote samples of 70 to 370 KB one at a time, and had two snapshots and a clone of them. Two of its four front-ends were then upgraded.
Whichever was seen [restacking](../design/restacking.md) was frozen, killed, or lost an enclosure, in turn. Files were overwritten, cloned, deleted and snapshotted meanwhile, and the first snapshot was read through all four.
Two drives were then emptied, everything was compared with the model, and both builds ran `fsck`. All three runs passed.

| Build | Full: before; after | Restacked, at least, MB | Strikes | Samples read meanwhile |
|---|---|---|---|---|
| As it is | 16%; 19% | 121 | 4 | 46,736 |
| Edited to wait for a second, and for no lull | 33%; 42% | 391 | 17 | 15,543 |
| The same, nearly full | 70%; 82% | 74 | 3 | 15,112 |

In the last, restacking ended within ten seconds, as it should at 75%. The rest of the growth includes what the clients wrote. No write was refused.
The second had 5 enclosures of 3 drives, and the others 4.
