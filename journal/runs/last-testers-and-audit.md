# The last testers of the fixes of 613619b0, and the last audit

Three testers had 40 to 50 minutes each, starting from a00fce30. Three more read the fixes that followed, and ran against them for 15 to 30 minutes each.
All ran the unchanged programs as separate processes, on three or four cores of a busy machine. They were still finding bugs when they stopped, so the known issues are not complete.

## Finds

| Tester | Finds | Caused by a fix | Still open, wholly or in part |
|---|---|---|---|
| The core | SEXTANT1 to SEXTANT5 | | All, though most of SEXTANT3 is fixed |
| The clients | SOCKET1 to SOCKET4. SOCKET4 is SEXTANT3 again | SOCKET3's EIO | SOCKET2 |
| The operator's tools | RUDDER1 to RUDDER6 | RUDDER1 | RUDDER5, RUDDER6 |
| The fixes of S3 | CLEAT1 to CLEAT4 | CLEAT1, CLEAT4 | |
| The fixes of the hardware | WINCH1 to WINCH4. WINCH3 and WINCH4 are RUDDER4 again | WINCH1 | WINCH2, WINCH4 |
| The fixes of the mount | FENDER1 to FENDER3 | FENDER1, FENDER3 | FENDER2 |

No further tester attacked the mends of CLEAT1 to CLEAT4, WINCH1 and WINCH3, though their finders' scripts were run again. The fixes of BERTH1, SIEVE1, SIEVE2, LOG20 and LEAD1 were at most read.

## Leads

- SOCKET3's script tore a record in 1 run of 8 after the last fix, beside builds on the same cores. That may be FENDER2's limit of 2 s on a turn.
- A repeated CompleteMultipartUpload gets 404 if its object has changed since. It was seen once.
- A listing silently leaves out a link to a file of a snapshot that its key may not read.
- In a tar backup, a file that has been replaced by a socket comes back as the old file.
- A snapshot that catches a half-done write may give one ETag for different bytes. HAProxy's close may be taken for a client's. An NLM upgrade may be cancelled just as it is granted.
- Not tried: power cuts during a drain, the upgrade of a full cluster, Linux's NFS client across an upgrade or a restore, the runbook's steps for `HISTORY_FORKED`, clocks that differ, 80 front-ends under faults, and real systemd or Kubernetes.

## The last audit

All of these ran on c709526d, after the last fix, side by side on 32 cores.

| Run | Outcome |
|---|---|
| The audit, seed 70131: 1,060,769 operations, 286 promises | No loss and no wrong bytes. The breaches are SEXTANT1, SEXTANT2, SEXTANT4 and SEXTANT5 |
| The audit, seed 70262: 1,132,780 operations | The same four, and two more: the new [LABEL1](../bugs/label1-getxattr-gets-eio.md), and `tight`, below |
| `giants`, `tight` and `programs` again with seed 70262, to look for those two | They passed. So did `giants` and `tight` on 613619b0 |
| The simulation, seeds 91,700,000 to 91,709,999 | All passed |
| The review's 131 scripts | 108 say "gone". 20 show bugs that are listed as open, or as beyond any server. LIMIT4's shows because it mounts with the old option itself. Two cannot decide, in two runs each |
| The 136 marked tests | 134 show their bugs. SOCKET2's did not in this run, and KERN6's needs an older kernel |
| Upgrades from b52cb85 and from 613619b0 under load, a node at a time | Every byte was there |

`tight` keeps the metadata at its limit, and waits for status to be healthy after each storm. Once, status said `SPACE_FULL` for all of two minutes, and the part stopped before its last checks.
The part's own fillers were still running, and trashes and snapshots held space, so that may have been true. It was not shown that no space had leaked.

GIANT1's script needs FROZEN2 to damage a clone. LOG28's no longer gets the metadata to 90% by its steps, and why was not traced.

## Changes to the audit

The tester of the core made these, and somebody else confirmed them. It follows two upgrade steps: `--s3-domain`, and the admin token for projects' metrics.
Its check of P231 demanded a refusal of bucket names that [the rule for host names](../../docs/s3.md#host-names) has made needless. Sixteen new parts check 36 more promises, so 286 of 299 have a check, 14 of them only in part.

| No check | Why |
|---|---|
| P18 | It needs cores for each added front-end |
| P29, P74 | They need clocks that disagree, or seven days |
| P52, P190 | They need Linux's own NFS client |
| P262 | It needs a bad record under a right checksum, and the audit knows no formats |
| P282 | It needs a build from before b52cb85 |
| P293, P297, P298 | They need Kubernetes, systemd, or the image |
| P294 to P296 | `csi-sanity` and the packages were left out for lack of time |

## Repeated tests

Tests were repeated on nine busy cores, each for a few seconds at a time, to find those that fail now and then.

| Tests | Runs | Failures |
|---|---|---|
| Those in virtual time, but for the simulation, `stale` and `crowd` | Over 68,000 | None |
| Those in real time, but for the fault tests and the siege | Up to 40 of each, twice or more | Three of [STEADY2](../bugs/steady2-instant-changes-beat-the-clocks.md) |
| The 248 that had changed since 613619b0 | 78,681 | None |
| The 94 that had changed since a00fce30 | 130,484 | None |

Quick tests account for most of those runs. About 400 slow ones ran only a few times each, so a rare failure among them would not have shown.
In one run of `test/faults/upgrade` beside testers, a server was killed from outside. A tester's script ended at that moment, and process numbers were being reused quickly, but that cause is not proved.
