# Trials of copied drives

An independent check of [adoption](../design/copied-drives.md), heartbeats as swaps, sole copies and fsck's "unavailable".

Unless a row says otherwise, it ran real processes: four enclosures of three drives on tmpfs, and two front-ends. Two boto3 clients overwrote and read
40 keys of up to 640 KB, and checked each answer against the last ack. At the end every key was read back, and `shoal fsck` ran. Most rows ran once.

## Two bugs, both fixed

**An old disk was trusted while two current copies waited.** Two drives of a group were only moved to another file system, and the third was rolled back.
A copy counted as gone, so the group read the old disk alone. In simulation an acked file was missing in 8 seeds of 8. Real processes showed no wrong answer,
but GETs got 500 in 4 rounds of 5. Now the map marks such a drive `Copied`, and it is waited for like a misplaced one. No GET got 500 afterwards.

- Adoption now asks whether every group *could* be read without the copies. Otherwise the groups and the adoption would wait for each other.
- The mark ends when the copy is taken out or fails to open, so that needs no operator. An enclosure therefore reports an adopted copy until it has opened.
- The mark was first set only once `sole-copies` was on, since an earlier build would drop it. So the bug stayed until `shoal upgrade`. But a dropped mark is no worse than none,
  and the next plan sets it again, so it now needs no feature. A front-end of an earlier build still takes a copy for a lost drive, until it is upgraded.

The test is `AnOldDiskIsNotTrustedWhileCopiesWait`, in `test/restart`.

**`shoal adopt` said that a copy "needs no adoption", and exited with 0.** It took any locked directory for an original. But an enclosure that had found a copy
half made kept the lock, and it also holds that while it syncs a fresh one. In a restore under running enclosures, 2 copies of 8 were passed over.
Now an enclosure lets go of half a drive, and the command reads the labels of a locked one, and fails unless one is an original's.
The tests are in `internal/enclosure/copied_test.go`.

## What else was tried

| Trial | Outcome |
|---|---|
| Two old copies and their originals change places at each of three crashes of everything | Right, and healthy with no operator |
| Each enclosure's drives are copied in turn under load, and then one enclosure's originals return | Right, and no request failed |
| Two old copies are put back under running enclosures, twice | Right, and no request failed |
| Three old copies, with the enclosures started 5 s apart | Adopted by front-ends. One GET failed and status said DAMAGED for a while. No answer was wrong |
| Four old copies, likewise | No quorum until `shoal adopt`. Then nine GETs failed and fsck named damage. No answer was wrong |
| Kills, stops, `chmod` and `chown` on overlayfs | No drive looked copied |
| `faults/power -power.fs xfs` | Passed six cuts, in a mount namespace of its own. See below |
| `test/simulation`, with its rollbacks of drives turned into copies of the files | Passed, with the fixes |
| The first drives of two enclosures are emptied, three times, once in a crash of everything | Right, and healthy |
| Two such drives are emptied while every host is full, and the front-ends restart | Reads went on, and the cluster healed once there was room |
| Full hosts with no ballast, and an enclosure down | Reads went on. PUTs were refused or outlasted the client's 8 s; at b52cb85 they outlasted it too |
| Three drives of a group lack a file, and later get it back | fsck said "unavailable", `--repair` did no harm, and all came back |

The first run on XFS failed: an enclosure's mounts were dead after the second cut. The kernel's log shows that four of the twelve file systems were
not unmounted at that cut. Probably another program's mount namespace held them, so on a busy machine run it under `unshare -m`.

## Not reached

Three tries emptied two drives after reads on full hosts with an enclosure down. All answers were right, but no group came to wait for its sole copies,
so `shoal declare-lost` for those has still run only in simulation. Btrfs, ZFS, a reboot and mixed builds were not tried.
