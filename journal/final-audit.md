# The final audit

**Commit 4e497f6: no promise was broken** in 31 runs. The same runs were repeated after the last fix: see the end.

The auditor read the mission, the README and `docs/`, but no source, test or journal, and used only the binary. The
clients (hand-written NFSv3 and SigV4) and the checker are not in this repository. Each run had its own `shoal up`, with
3 front-ends and 4 enclosures, and at least 20 clients that chose a front-end for each request. After 4 s of silence a
client repeated its request elsewhere, and mostly left the old socket open.

The record holds 512,842 NFS calls and 195,088 S3 requests: 123,200 acked writes, 338,295 checked reads, 52,165 claims to a
name or a version, and 187 checkpoints. Each of the 21,545 keys was read again at the end.

| Fault | Times |
|---|---|
| Front-ends killed; frozen for 0.7 to 200 s; cut off from enclosures | 41; 72; 5 |
| A server of every enclosure killed; frozen | 36; 43 |
| Enclosures killed; frozen | 26; 4 |
| Every process killed | 36 |
| A drive emptied; rolled back; flipped; overwritten in place with an old copy | 77; 52; 13; 8 |
| Three drives hidden; four ruined; a full cluster; `replace`; `drain` | 2; 1; 1; 1; 1 |

Drives failed in pairs, both while running and across a kill, and the next pair once `shoal status` was healthy.

| Promise | Check | Result |
|---|---|---|
| 1. Acked writes survive | Within the budget no request may fail, no node die, and no key end older than its last ack | held |
| 2. Reads return the acked data or newer | Each read, over either protocol, must match by hash a write no older than the last ack or any earlier read | held |
| 2. Renames and PUTs are atomic | Replaced names are never absent or mixed; a moved file is in exactly one directory; listings of checkpoints are exact | held |
| 3. A front-end that resumes overwrites nothing | 504 requests of 36 kinds were sent to frozen or cut-off front-ends, repeated elsewhere, and superseded | held |
| 4. It delays or refuses | When full: ENOSPC or 507, reads and deletes work, space returns. Beyond the budget: waits or errors, never wrong bytes | held |
| An NFS request takes effect once | 24,310 retransmissions, some late, and 21,519 calls sent to two front-ends at once | held |
| Exclusive creates and conditional PUTs | One winner for each name or version | held |
| Handles, cookies, tokens and upload ids work anywhere | Every step chose its front-end anew | held |

`fsck` was clean after 28 runs, found degraded segments after two that flipped bits, and damage after the four ruined drives.

## The checker notices

It caught 80 of 80 violations planted in a history, of eight kinds. Two further runs were meant to fail, and did: rolling
back all twelve drives gave 283 violations, and a frozen proxy that delivered requests late gave 46.

## One run failed, and its test was replaced

At fb1a51c, a run that moved three drives away and back ended with 16 read errors. The enclosures had made blank drives in the
missing directories, the cluster had served on them, and the test then deleted all three. Every damaged segment dated from that
interval, so the test had itself destroyed three drives. Its replacement hides the drives under read-only mounts, with
the same check, and passed six times at that commit and twice at this one. Nobody else has reviewed the replacement yet.

## Found on the way

Deployment, keys, exports, S3's errors, `grow`, `drain`, `recover`, `bench train` and the example over S3 were tried as documented,
on earlier commits.

| Finding | Now |
|---|---|
| `drain` and `replace` gave up under load with "an observer cannot change metadata" | not seen since it was reported |
| The advice to put old drives back lost what had been written to their replacements | status and the runbook warn |
| With two enclosures left, recovery kept asking for `declare-lost` when it needed `grow` | status and the runbook corrected |
| A missing `--drive` directory becomes a blank drive | it is a lost drive, unless `--create` is given |
| `If-None-Match: *` replaces a symbolic link | documented |
| `fsck` waits without a word while metadata is unavailable | it says what it waits for, and gives up |
| With three drives hidden, status once said "damaged", although their return cured it | it says "unavailable" |

## Not checked

Power loss: a kill keeps the page cache, and all runs but one had their drives in memory. The kernel's NFS client, floating
addresses, TLS, clock skew, full metadata space, several machines, and every figure for speed or scale. Load was light, some
hundreds of requests a second in each cluster, on a busy machine. Rot that nobody has read is invisible to `status`, so two
flipped drives and two more may exceed the budget, although both such runs passed. A write that was refused was allowed to
have taken effect.

## Repeated at 6ddee69

The same scenarios were run once more, unchanged, after the last change to the code. None gave a wrong answer, and the
two that are meant to be caught were. **One lost data, and said so.** It flipped bytes on two running drives, waited
until `shoal status` was healthy, and emptied two more. Two segments then had three bad strips, five reads got errors,
and `fsck` named the four files.

That is more than two drives in a stripe, but status had said that any two could go. It cannot know of rot that neither a
reader nor the scrub has met, and the scrub starts only every 40 s. The same scenario passed before, presumably by where the
flips fell. Since [fixed](rot.md): a drive on which any rot is found, or to which another program writes, is verified whole.

## A second audit, under contention, at 5e2db20

**No promise was broken** in 52 runs. One of them, with four drives ruined, failed a check nonetheless: see the findings.

Another auditor, who had also read only the mission, the README and `docs/`, ran the scenarios above unchanged (31 runs, with
353,855 requests) and added 16 (21 runs). The first checker allows one writer for a key, lets a refused write take effect, and
does not judge `fsck` or healing. The new one takes any number of writers. It checks values that are written once for linearizability
exactly, and others, such as "absent", by necessary conditions. Any unexpected error, dead node, request without an answer in 60 s,
cluster not healthy in 90 s, or damage in `fsck` fails a run.

Each new run had 8 front-ends, 4 enclosures and, in most, over 100 clients, at 1,000 to 4,600 answers a second on four or eight cores (218
with checkpoints alone). The record holds 1,473,366 NFS and 533,459 S3 answers: 175,068 acked writes, 45,759 refused ones, 8,232 of
unknown outcome, and 1,536,518 checked reads.

| Fault | Times |
|---|---|
| Front-ends, a server of every enclosure, enclosures or everything killed; any but the last frozen | 176; 128 |
| An enclosure stopped and continued again and again for 7 s | 9 |
| A drive emptied; flipped; rolled back, mostly the same two back and forth with no wait for healing | 41; 31; 125 |
| An enclosure's or a front-end's clock off by 3 s to an hour | 6 |
| Metadata space filled, and then everything killed | 1 |

To skew a clock, one byte of a copy of the binary was changed, so that `time.Now` read a clock that a time namespace shifts.

| Promise | Load and check | Result |
|---|---|---|
| 1. Acked writes survive | Keys are read again at the end, and `fsck` must pass. One run flips two running drives, waits for `healthy`, empties two more, and repeats | held |
| 2. Reads are current | Four names and one file, written by everybody. 1,332 names that had stood for seconds, and were known to the front-ends, were renamed, linked, replaced, rewritten or deleted, or their directory moved; the front-ends were asked again at once. Small files were read while overwritten and truncated | held |
| 2. Renames and PUTs are atomic | Replaced names are never absent or mixed. In 87 checkpoints, 622 abandoned uploads left all of their bytes or none | held |
| 3. A front-end that resumes overwrites nothing | A request that timed out may not land over one that was sent afterwards | held |
| 4. It delays or refuses | With metadata full, acked names stay, refused ones do not appear, removes work, and creates resume. No write that was refused for a condition or with 503 is ever read | held |
| Listings are exact | 9,192 listings during and after 133,816 creates; `rmdir` against `create` has one winner; a directory's time changes | held |
| Changes to names take effect once, and have one winner | 20,283 `If-Match` PUTs and renames of a token; 9,724 locks by `O_EXCL` or `mkdir` | held |

The new checker caught 1,078 of 1,078 planted violations of 14 kinds, and the first one 80 of 80. Rolling back all twelve drives gave
7,118 violations, and the two earlier controls were caught again.

| Finding | At the end of the audit |
|---|---|
| The documents said that every NFS request takes effect once. A WRITE or SETATTR that is sent again is carried out again, over what another client wrote in between | documented |
| Renames onto a name with many writers starve: up to 22 s with no fault, and 30 s with faults. S3 GETs of a file that 24 clients overwrite took over 2 s | open; the known limit speaks only of refused writes |
| When four ruined drives took the tree's root, status said "degraded" and `REDUNDANCY_UNKNOWN`, and advised asking again, not "damaged" and `METADATA_LOST` | open |
| That run failed its check: 11 retransmissions got `NFS3ERR_IO`, which it excuses everywhere else. No wrong bytes were read | the scenario is unchanged |

Two trial runs at bf8ef7d reported dead nodes. All had been frozen at the moment when the auditor's shell ended, which sends SIGHUP to
stopped processes; a plain `sleep` died in the same way. After those trials the number of clients was raised, and no check was changed.

**Not checked.** Power loss, and drives that are slow by themselves: all runs but two had their drives in memory. The kernel's NFS client,
floating addresses, TLS, permissions, more than 8 front-ends or one machine, and every figure for speed. Clocks that jump while a node runs,
or that are wrong on several enclosures; the kernel's own timestamps were never skewed. Rot that the enclosure is not told of: the flips were
writes to its files. The new faults lasted 35 s in most runs, less than a tombstone lives. Where several clients wrote the same bytes, each attempt
carried new ones, so the first finding comes from a separate probe.

## Repeated after the last fix, at 94d4cbe

Fixes followed that audit: to [claims and hot names](claims.md), and to status, which now calls a lost root damage. Both auditors' scenarios were then
run again, unchanged, at bc5287e, and once more after one further line had changed, at 94d4cbe. **Each time all 50 runs ended as they should:**
47 with no violation, and the three controls caught. That includes the flipped drives that lost data at 6ddee69, and the four ruined ones, whose
check can still fail if they happen to take the root. The separate probe still shows that a WRITE sent again is carried out again.
With several clusters on 16 cores, the slowest request took 30 s and 41 s, so hot names still starve where CPU is short.
