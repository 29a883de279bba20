# What became of the leads

2027-01-06. The review of 7fcd523 ended in suspicions that had no reproducer. Testers who wrote none of the code tried them on real processes.

| Lead | Outcome |
|---|---|
| A drain ends early if hardware is added during its last scan | [RUN10](run10-drain-overtaken-by-a-growth.md) |
| `syncfs` returns while a mount holds written bytes | [APP7](app7-syncfs.md) |
| Front-ends' clocks differ by more than stamps assume | [RUN11](run11-clocks-that-differ.md) |
| CreateBucket races with DeleteBucket | [APP6](app6-create-bucket-races-a-delete.md) |
| `private` in a public bucket | [APP8](app8-private-in-a-public-bucket.md) |
| A SigV2 URL lists the bucket | [APP9](app9-sigv2-lists-everything.md) |
| Sixteen strangers block `/metrics` | Gone with [SEC1](sec1-unbounded-admin-ports.md). Beside 300 stalling connections to a front-end, all 64 scrapes were answered within 0.02 s |
| A directory's handle outlives its export | [APP10](app10-directory-leaves-its-export.md) |
| A condition tests guesses at an MD5 | [APP11](app11-conditions-guess-an-md5.md) |
| One damaged page stops a rebuild | [CORE10](core10-lost-page-stops-a-rebuild.md) |
| On full hosts the map cannot grow | [FULL1](full1-witnesses-on-full-hosts.md) |
| Session numbers end | [CORE11](core11-session-numbers-run-out.md) |
| A lifecycle walk starts again after any error | [CREW7](crew7-one-key-stops-expiry.md) |
| `shoal trash` holds the whole trash in memory | [RUN12](run12-whole-trash-in-memory.md) |
| `HOST_FULL` after everything was deleted | No bug. Drives do not give space back to their hosts, so the notice is true. Status exited 0, and 296 of 300 objects could be written again |
| A paused `format` overwrites a later map | [RUN1](run1-paused-format.md) |
| Two recoveries choose the same epoch | [HULL1](hull1-two-recoveries-one-epoch.md) |
| `readdress` accepts one server under two names | [HULL2](hull2-one-server-under-two-names.md) |
| Status exits with 0 under `SPARE_ROOM_LOW` | [HULL3](hull3-healthy-without-spare-room.md) |
| The runbook wipes what would bring data back | [RUN3](run3-runbook-wipes-the-last-copies.md) |
| The tar recipe overwrites the only backup | [RUN9](run9-tar-recipe-replaces-the-backup.md) |
| `recover` from an old map forgets features | [CREW4](crew4-recovery-forgets-features.md) |
| `format` refuses a drive that has just been wiped | [CREW5](crew5-evicted-session-claims-a-drive.md) |
| `key grant anonymous` drops other grants | [CREW6](crew6-grants-dropped-in-silence.md) |
| With `cache`, one user reads another's private file | [APP5](app5-cached-name-in-a-private-directory.md) |
| The PyTorch example keeps a torn sample | [APP4](app4-torn-sample-in-the-example.md) |
| A lock taken before a reboot's report revives old ranges | [GUEST4](guest4-ranges-of-an-earlier-boot.md) |
| A client's firewall drops the heir's prompts | [GUEST5](guest5-firewall-drops-the-prompt.md) |
| A reload of HAProxy | [GUEST3](guest3-reload-of-the-balancer.md). Fifteen reloads lost none of 9,173 acked PUTs |
| An implied directory's export dies with its last key | Part of [FS3](fs3-pruning-undoes-chmod.md) |
| A listing with a delimiter leaves out a prefix that was never empty | [SILT2](silt2-listing-loses-a-prefix.md) |
| A front-end that dies just after CompleteMultipartUpload leaves the unused parts | [SILT6](silt6-unused-parts.md) |
| A PUT's `Last-Modified` is earlier than that of the version which it replaces | [SILT1](silt1-last-modified-goes-back.md) |
| A GET of a key that is overwritten all the time starves | [SILT8](silt8-slow-reader-starves.md), which is open |
| A queue of renames onto one name that is over 30 s long is refused | [SILT9](silt9-very-long-queue-of-renames.md), which is open |
| A batch of unstable writes that is 30 s old is refused for its own stamp | Only read. It errs on the safe side: such a batch is dropped, and its COMMIT has the client send it again |
| A signed `Expect: 100-Continue` gets 403 through the shipped HAProxy | [SILT7](silt7-expect-with-a-capital.md) |
| Refused PUTs of 8 MiB get a closed connection through the shipped HAProxy | [SCULL2, or HALYARD5](scull2-request-after-a-refused-upload.md) |
| `export add` replaces the export of a directory that was renamed away | [SILT3](silt3-export-of-a-renamed-directory.md) |
| `trash restore` is refused for good once `PATH.not-removed-*` has been removed | Not for good, but it led to [SILT4](silt4-restore-refused-after-a-restore.md) |
| A restore brings back only a part after `--trash` is lengthened, or passes over files that expire before its plan | [BILGE1, BILGE2](bilge1-restore-after-a-longer-period.md) |
| A restore that is run again leaves out a directory's key, and `trash list` leaves out what it keeps | [SKIFF2, BILGE5](skiff2-restore-run-again-later.md) |
| `fsck --repair` moves a sound directory to `/lost+found` | [BILGE6](bilge6-loop-that-never-was.md) |
| A listing drops the key `z/` | [BILGE7](bilge7-listing-drops-a-directorys-key.md) |
| DeleteObjects leaves directories that single DELETEs remove | [BILGE8](bilge8-batch-leaves-directories.md) |
| SILT2 in a wide directory | Its fix holds there: `AListingKeepsAWidePrefixWhoseKeysAreReplacedMeanwhile` fails only without it. Other delimiters than `/` had [BILGE9](bilge9-prefix-with-another-delimiter.md) |
| A second `rclone copy` drops `Content-Encoding` and `Cache-Control` | rclone's own, but our recipe met it: [BILGE10](bilge10-rclone-drops-headers.md) |
| `trash list` shows 0 B, or two slashes | [SILT5](silt5-trash-list.md) |
| A PUT with `If-Match` of the older ETag passes, if a WRITE's front-end has died between its two steps | [SHEAR1](shear1-condition-misses-a-half-done-write.md) |
| A repeated CompleteMultipartUpload by a key that may only write gets `NoSuchUpload` | Only if the object's mode keeps its owner from reading it: [SHEAR2](shear2-repeated-completion-may-not-read.md) |
| A repeated CREATE gets `NFS3ERR_ROFS`, if its file has been removed | [SHEAR3](shear3-repeated-create-of-a-removed-file.md) |
| A hidden directory expires before its file | No bug. By then the whole period has passed since the program removed both. The file is kept for longer, and was listed and restored under `/lost+found` |
| `fsck` says "damaged" of sound files while the enclosures restart | [HELM1](helm1-fsck-during-an-outage.md) |
| `fsck` says "degraded" while an enclosure is away for some seconds | No bug. The map then has that enclosure as silent, its strips cannot be read, and status says "degraded" too. Once it is back, `fsck` is clean. A check that is cut off from it alone, while a front-end runs, waits and is clean. With no front-end, the check is the only session, so what it sees is what the map records. `test/restart`: `FsckSaysDegradedOnlyWhileTheClusterLacksAnEnclosure` |
| Status speaks of unverified data for over 40 s after the ledgers rot | Not reproduced. In nine rounds under load it was healthy within 8.1 s, with all data right. A failed chore is put off for up to a minute, which would explain it |
| An old copy of `shoal.fast` alone is refused as too short | It seems to have gone with [FLINT1](flint1-spares-on-a-full-host.md)'s fix, which gives the file its full length at once. One such copy was used without an operator. By reading, one from an earlier build or a full host can still be short |
| The rclone recipe fails on keys with U+201B, and a copy into a directory loses some user metadata | Both true, and rclone's own. The first fails loudly, and the second passes `rclone check`. [The recipe](../../docs/backup.md) now says so |
| In a batch of AIO, an append overwrites another machine's if a later write's ignored offset is the believed end | Seen once. It is one of the batches of [FUSE6](fuse6-flags-of-pwritev2.md) |
| A write of `io_uring` is given the flags of another call | [SWELL1](swell1-worker-of-io-uring.md), for its workers. The rest is [FUSE6](fuse6-flags-of-pwritev2.md) |
| After a native mount's create has opened a file that existed (`openExisting`), zeros that are stored through a mapping are taken for padding | [SPUME2](spume2-zeros-after-a-create.md). It needs `cache`, and a file that the mount has seen while it was shorter |
| Another machine renames a file just as a native mount replaces it, and that mount shows the living file with no links | [SPUME3](spume3-living-file-with-no-links.md) |
| A cut between two probes of a client's closed window goes unnoticed | [PUNT2](punt2-loss-between-window-probes.md) |
| A key's hard links share its tags | True, since tags belong to the inode. By reading, a lifecycle rule by tag then expires those too. That became [MAST1](mast1-tags-of-hard-links.md) |
| A PUT whose inode could not be written gives way to a rival | [CORAL2](coral2-put-without-its-inode.md) |
| A write in two steps to a file with a second name races a copy onto itself, or a PUT with `If-Match` | [CORAL3](coral3-self-copy-misses-a-half-done-write.md) for the copy. What is left for both is [SHEAR1](shear1-condition-misses-a-half-done-write.md) |
| A copy onto a hard link of its source undoes a write | [CORAL4](coral4-copy-onto-another-name.md) |
| A program that is killed in an outage, in the middle of a rename over an open file, leaves `.shoal-unlinked-*` | [SPUME6](spume6-kill-leaves-hidden-names.md) |
| A lifecycle rule by tag expires the hard links of a tagged key | [MAST1](mast1-tags-of-hard-links.md) |
| The tar recipe misses a file that is moved meanwhile, and succeeds | [MAST2](mast2-tar-misses-a-moved-file.md). That it archives `.shoal-unlinked-*` loses nothing, and the recipe now says so |
| A repeated rclone backup into one directory keeps metadata that a key has lost | Part of [WHARF1](wharf1-backup-keeps-old-metadata.md) |
| A plan of an earlier build is resumed with nothing brought back, and succeeds | [MAST3](mast3-plan-of-an-earlier-build.md) |
| The directories of an abandoned restore come back in others, and fail those | [MAST4](mast4-directories-of-an-abandoned-restore.md) |
| `trash empty` does not match `NAME.not-removed-*` | [MAST5](mast5-trash-empty-leaves-a-tree.md) |
| An error in the pruning fails a DeleteObjects whose keys have gone | No bug. In virtual time, a pruning succeeded when it was two minutes late, and when its directory had been written, moved or replaced. By reading, what does fail it gives a closed connection or a 500, neither of which says that nothing was changed, and a single DELETE does the same. `ARepeatedBatchFinishesThePruning` |
| A listing with another delimiter leaves out a prefix that holds only symbolic links | Part of [BILGE9](bilge9-prefix-with-another-delimiter.md) |
| Before Linux 6.16, an unmount just after a last close gives up a lock before mapped pages have been written | The pages were lost, with or without a lock: [BOOM1](boom1-unmount-loses-mapped-pages.md) |
| A native mount lists its own `.shoal-unlinked-*` | [BOOM2](boom2-own-hidden-name-is-listed.md) |
| A late refusal that its caller leaves unused refuses that thread's next, rightful request | [BOOM3](boom3-unused-late-refusal.md) |
| A native mount lists too few files after a restore | No listing was short. The tester's walk ignored errors, and its first `open` of a restored directory had got ESTALE. That came in 4 of 80 restores, and both times that it was checked, a rename between directories was under way on that mount: [KEEL7](keel7-rename-of-a-moved-directory.md), which is open |
| A restore whose own path is removed restores only the newer, partial tree when it is run again | [KETCH2](ketch2-restore-into-a-removed-tree.md) |
| Over its quota, a native mount's rename over a directory of unlinked, open files gets ENOTEMPTY | [HALYARD4](halyard4-replaced-directory-over-the-quota.md) |
| After such a rename, a file's path in the trash lacks its directory | [HALYARD10](halyard10-replaced-directory-in-the-trash.md) |
| On a native mount, a killed `open` waits out an outage behind a last close | [HALYARD6](halyard6-open-behind-a-last-close.md) |
| Linux's NFS client loses a store into a mapping's last, partial page after a `pwrite` has extended the file | Linux's own bug, seen on 6.1. No WRITE on the wire has that byte: the page is sent with its old length. [nfs.md](../../docs/nfs.md#seeing-what-another-client-wrote) now says so |
| The audit's front-ends have every capability, and those of the shipped unit do not | That hid [LEEWARD1](leeward1-lossy-link-and-no-filter.md) |
| An interrupted rclone backup cuts files of the earlier one short, or fails once a key `a` has become `a/b` | The first was [YARD2](yard2-interrupted-backup.md). The second is [TRANSOM1](transom1-key-becomes-a-prefix.md) |
| A restore puts the files of a private directory into a shared one | Others could replace them, but read no more than before: [CUDDY1](cuddy1-restore-into-a-shared-directory.md) |
| The warning to an older Linux outlasts its file, and a later CREATE skips its truncation | [CUDDY2](cuddy2-warning-outlasts-its-file.md) |
| An aws-chunked body is stored with its framing | [CUDDY3](cuddy3-chunks-stored-with-framing.md) |
| With a tiny `cache`, `link` gets ENOENT just after an `unlink` of another name | [TALLY1](tally1-link-after-an-unlink.md) |
| An empty `If-Match` is ignored, and so are two conditions of a DELETE | [CUDDY4](cuddy4-conditions-that-were-ignored.md) |
| A native mount's `unlink` hides a directory that has just taken the name | [CUDDY5](cuddy5-unlink-hides-a-directory.md) |
| A file expires before a hard link that the trash still lists | [CUDDY6](cuddy6-file-expires-before-its-name.md) |
| `fsck` says "damaged" while the directories of three drives are missing | [CUDDY7](cuddy7-fsck-while-drives-are-lost.md) |
| A restore gives a new `Last-Modified`, and a file that NFS wrote a new ETag | No bug. [Both follow the ctime](../../docs/s3.md#keys-are-paths), which a restore moves as a rename does. An older date would pass a cache's `If-Modified-Since`. The mtime is kept |
| `trash restore D/x` and then `trash restore D --replace` leave the new `x` beside the old `y` | True, and as documented: the first swap makes the new `x` what was last deleted there. So do deletes in a remade `D`. Nothing is lost. With `--before` a time ahead of the first restore, both old files came back |
| While six drives kept failing writes and reopening, 39 requests got "damaged beyond repair" for data that was whole afterwards | No bug: beyond two drives, a read is promised only an error. It probably has CUDDY7's cause |
| Until `shoal upgrade`, two moved drives and one old disk of a group can serve the old disk | Fixed: [a copy is waited for with or without the feature](../runs/trials-of-copied-drives.md) |
| A restore that was begun before `shoal upgrade` can still leave out hard links | The third fix of [THOLE1](thole1-two-restores-share-hard-links.md) |
| A backup with rclone into a directory does not keep `Expires`, and overwrites an `x-amz-meta-mtime` that it cannot parse | rclone's own. [The recipe](../../docs/backup.md) now says so |
| Before Linux 6.16, a late write-back passes the flush of another file under a lock | No bug. On any kernel, an unlock sends only the pages of its own file, and [the manual](../../docs/locks.md) asks for `msync` on a file beside it |
| Before Linux 6.6, a native mount forgets a read whose page is being written back, while a WRITE is slow | True by reading: a drop does not wait for that write-back, which would then undo the write. Such reads are now forgotten only after `awaitWriteBacks`. No test shows it, since a newer kernel's drop does wait |
| Without `cache`, an old size could reach the kernel through `linkat` of a descriptor, and drop dirty mapped pages | No bug. With the reply to the LINK lost, the pages were kept, even with the fix of [HALYARD9](halyard9-resent-link-empties-a-cached-file.md) taken out: the READ that brings a page in also tells the mount the size |
| On a native mount, `fstat` and `fstatvfs` of a directory that it has removed get ESTALE | True, and so did its `..`. Fixed: `ADirectoryThatThisMountHasRemovedCanBeExaminedAndLeft` |
| Without `cache`, a resent `linkat` of a descriptor gives the kernel an old size, and drops dirty mapped pages | The fix of [HALYARD9](halyard9-resent-link-empties-a-cached-file.md) covers it: `ALinkWhoseReplyIsLostDropsNoMappedPage` |
| Two mount processes were still alive 2 s after `umount` | No bug was found. A mount ends within 0.1 s. It stays for as long as another mount namespace has a copy of it. It also waits, for up to a minute, to give up its locks' lease: 1.3 s with one front-end frozen, and until the thaw with all. Which of these that run met is not known |
| While two machines move the same directories, some of a native mount's calls get ESTALE | [KEEL7](keel7-rename-of-a-moved-directory.md), which is open. 11 of 1,656 calls did while each mount's own calls overlapped with its renames, and none of 771 while they took turns |
| A killed `rename` or `unlink` waits out an outage behind `noteClosed` | Gone with the hidden names. `noteClosed` no longer calls the cluster, and neither of those calls takes its lock |
| `fchmod` of an unlinked FIFO gets ESTALE | [PIPE1](pipe1-removed-fifo.md), which is open |
| The tar recipe is slow on a native mount, for files with holes | No bug. `tar` does read holes 512 bytes at a time, and each read is a request to the mount: 8.5 s for 40 MiB. With `ro,cache=1h` the kernel serves them, in 0.2 s |
| Two mounts with unsaved stores shorten one file at once | [SHORT1](short1-two-truncations-wait-for-each-other.md), which is open |
| GAFF2's marked test has a living parent stand in for a killed child | That hid [a case on every kernel](gaff2-pages-outlast-their-program.md#on-every-kernel). Its tests now kill the child |
| On Linux 6.1, `open(O_CREAT)` without `O_EXCL` gets EEXIST for a new directory or symbolic link | [GUEST11](guest11-create-meets-a-link.md), which is open |
| A restore of hard links reports "5 files (0 B)" | Gone, probably with 28160ca1. Five links to 500 KiB were reported as 2.4 MiB, with and without another name that had stayed |
| A hard link can be made in a project at its quota | True, and no bug. It adds neither bytes nor a file to the usage. That nothing limits the number of names is [a known issue](../../docs/known-issues.md) |
| Refusals of PUTs with no fault had no test or row | [RIVAL1](rival1-put-overtaken-by-one-put.md) and [ORDER2](order2-put-into-a-pruned-directory.md) are open. The check of the first found [RIVAL2](rival2-put-lost-to-a-fast-clock.md) |
| A CSI node mounts by path, so the ID of a deleted volume mounts a later one of the same name | True. Fixed: `TheIDOfADeletedVolumeMountsNoLaterOneOfItsName` |
| ENOSPC in a cluster that was a third full | [SPARSE1](sparse1-enclosures-that-come-and-go.md) |
| No mount of the fault rig has a virtual machine's defaults, since all get `--trust-clock` | Four tests of `test/faults/audit` now have a mount without it |
| `go test ./...` failed at 87b7df0, on eight cores that other work shared | Its longest sweeps and heaviest tests have since been left to CI. At 8ac2510 it passed on two shared cores, in 44 minutes, of which `test/faults/upgrade` took 508 s. It now takes about four minutes on eight |

## Newer leads, not yet settled

None is a suspected bug. These are what has not been tried.

- CI boots only Linux 6.1, whose `open(O_CREAT)` differs from that of 6.12, which the documents recommend. It runs the native mount only on the host's kernel, and nobody has run that on 5.15, or on 6.6 to 6.11. On 6.1 and 6.12 it is run [by hand](../runs/trials-of-the-mount.md).
- Not tried: NLM with lost replies; Linux 6.12 under the fuzzers; Linux's client and NLM locks across an upgrade; an upgrade with three enclosures, full hosts or bad sectors; `readdress` in the latest tests of the tools; expiry of the trash under load; rclone to another remote.

## Seen once, and not explained

The review of 613619b0 gathered these from the journal. None has been tried again.

| ID | What was seen | Where it is told |
|---|---|---|
| LOG8 | Waiting uploads took a machine to `net.ipv4.tcp_mem`, and a checkpoint never ended. That was on two builds, and the memory was probably the load's own | [admission](../design/admission.md) |
| LOG10 | 5 of 200 GETs failed ten seconds after a full host had room again | [FLINT1](flint1-spares-on-a-full-host.md) |
| LOG13 | With a quarter of a core for each cluster, an early build left requests unanswered for three minutes | [faults](../runs/faults.md) |
| LOG24 | Status said `SPACE_FULL` two minutes after deletes | [the audit](../runs/audit-of-the-fixes.md) |
| LOG33 | After a restore was killed, `fsck` counted two more of its files over the next seconds | [the trials](../runs/trials-of-the-namespace-fixes.md) |
