# Testers of 613619b0 and of its fixes

Three testers had about 50 minutes each, and moved to the newest code as fixes came in. Three more read the fixes, and ran against them for about 25 minutes each.
All ran the unchanged programs as separate processes, on two or three cores of a busy machine.

## Finds

| Tester | Finds | Caused by a fix | Still open |
|---|---|---|---|
| The core | DEEP1 to DEEP4 | DEEP3 | |
| The clients | PLUG1 to PLUG5 | PLUG1, PLUG3 | A part of PLUG3 |
| The operator's tools | TILLER1 to TILLER3 | TILLER1, TILLER3 | |
| The fixes of hardware and clones | ANVIL1, ANVIL2 | ANVIL1 | |
| The fixes of NFS, S3 and CSI | WIRE1 to WIRE5, and a paused front-end that kept no answers | WIRE1 to WIRE3 | |
| The fixes of the mount and the trash | KERN1 to KERN6. KERN1 is TILLER3 again | KERN1 to KERN3 | KERN6, and the part of KERN1 that is WEEK1 |

WIRE1 and WIRE2 came of a fix of LIMIT26, which was undone.

## The record of clients' requests

| Code | Parts of the audit | Operations | Promises checked, of 299 | Breaches |
|---|---|---|---|---|
| 613619b0 | All 34 | 701,794 | 250 | 11 promises: known bugs, one that fits DEEP1, and four where the audit retried a documented 503 |
| With most of the fixes | 16 | 293,493 | 181 | RECORD4. Two more came of intended changes: the token for projects' metrics, and `--s3-domain` |

Storms were cut to a minute. No check exists for P18, P29, P52, P74, P78, P86, P91, P92, P110 to P113, P117, P133, P157, P158, P166, P183, P190, P195, P214, P215, P242, P260, P262, P263, P267, P270, P273 to P275, or P282 to P299.

Five rolling upgrades from 613619b0 under load lost nothing. 3,083 unseen slow seeds of the simulation passed, and so did 370 with a throttle and a power cut forced together.

## Fixes that were only read

FLASH1, FLASH3, the hung and rotten disks of FLASH2 and FLASH4, WITNESS1, MIRE2, JUDGE1, ROOM7, FROZEN4, EXPORT2, FROZEN1, the refusals of host names, the quota on holes, nearly full metadata,
CSI's deletes and snapshots, write-behind's ended writers, and the systemd and Kubernetes files. Nobody tried the refusals at a front-end's start.

## Leads

- [STUCK1](../bugs/stuck1-rename-held-for-two-minutes.md), a hang with no known cause, showed in 2 runs of 8, and in none of 4 on 613619b0. So a fix may have caused it.
- An enclosure's verifying read could lose the drive beside a wipe on a full host. That was [SIEVE1](../bugs/sieve1-wipe-taken-for-rot.md).
- For a drive that another process has locked, status advised a blank drive. A report does not say why a drive is lost, so the advice now sends the operator to the enclosure's log first.
- The scrub passes over the strips of an avoided enclosure. By reading, that is so, and no later pass makes up for it. It keeps the slow link free, and is now among the documented limits.
- `restFromAudit` and `pace.Yielding` counted an outage as work. That was [SIEVE2](../bugs/sieve2-upkeep-rests-after-an-outage.md).
- `Body.read` maps again only after `ErrGone`. An old hint into a segment that has partly moved might give a 500.
- HAProxy now forwards port 111, so a report of a reboot comes from the balancer's address. That was [BERTH1](../bugs/berth1-reboot-reported-through-a-balancer.md).
- Each unmount by Linux can leave up to 1,024 kept answers for a day, outside any quota. Cloned machines with equal xids might get each other's. By reading, they would also need one address and host name, and the same arguments.
- Three leads about the native mount were true, and are fixed: [LEAD1](../bugs/lead1-append-after-a-short-one.md), [LEAD2](../bugs/lead2-path-that-cannot-be-checked.md) and [LEAD3](../bugs/lead3-unseen-caller-let-through.md).
- The rclone recipe skips `snapshot check-links` if the project is a whole bucket, and then leaves out a link to a file in a snapshot. That was [RUDDER1](../bugs/keeper1-backups-that-succeed-in-part.md).
- A stale NLM ticket may downgrade the lock of an owner that is used again. A CSI restore may race with `DeleteSnapshot`, though by reading its clone checks that the snapshot is still there, and its draft is discarded if not.
- A drain was once refused for want of room for metadata, just after two drives were wiped. During upgrades, a round of put, get, list and delete under one prefix took up to 15 s.
- Not tried: TLS, clocks that differ, 80 front-ends under faults, and real systemd or Kubernetes.

## Do not kill the tests of power cuts

`test/faults/power` serves its loop devices' disks from its own process. A run that was killed once left a `mount` that could not be ended, and `losetup` then hung on that machine.
A later run of CI there did not finish. That is the likely cause, but its output was lost.
