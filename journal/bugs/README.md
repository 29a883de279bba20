# Bugs

One file for each bug that has been worked on since 7fcd523: how it showed, who found it, its cause, its fix, its test and the price.
[The open ones](#open) come first, and then [the closed ones](#closed). Each is under the package that it mostly concerns. An ID's word says nothing of its subject.

[The leads](leads.md) are suspicions that had no reproducer. One page has [the bugs of 613619b0 for which no fix has been built](unattempted.md),
and another [what users gained up to b52cb85](before-the-first-release.md).

## Open

Many of these were fixed in part. The last column names what is left, as [the known issues](../../docs/known-issues.md) list it.
CREATE1 and RIGHTS1 have no entry, and are told in [that of their design](../design/creates-outside-the-lock.md#trying-to-break-it). So is [RIGHTS2](../design/guessed-listings.md#what-a-second-reader-tried).
So are [THRONG2 and THRONG3](../design/standing-aside.md#what-another-tester-found), [THRONG4](../design/replication.md#left-open) and [THRONG5](../design/three-silent-enclosures.md#what-is-left).

| Package | Entry | What went wrong | Open as |
|---|---|---|---|
| `enclosure` | [FLASH1](flash1-hung-disk-holds-the-lock.md) | A hung disk was never given up, and took its enclosure with it | FLASH1 |
| `enclosure` | [FLINT1](flint1-spares-on-a-full-host.md) | A move to a spare lost the whole drive on a full host | FLINT1 |
| `enclosure` | [LIMIT27](limit27-copies-without-births.md) | Copies that no time of birth gives away. It is open | TOOL9 |
| `enclosure` | [LOG27](log27-another-programs-bytes.md) | A drive served another program's bytes until a thread woke | LOG27 |
| `fabric`, `server` | [LOG20](log20-flood-from-many-addresses.md) | A flood from many addresses displaced a member's handshake | LOG20 |
| `cluster` | [CORE7](core7-clocks-put-back.md) | When the enclosures' clocks were put back, every front-end stopped for as long as the step | CORE7 |
| `cluster` | [CORE11](core11-session-numbers-run-out.md) | Session numbers run out | CORE11 |
| `cluster` | [LOG4](log4-history-forks.md) | A cluster went on from old copies, and took their newer fellows back | LOG4 |
| `cluster` | [LOG11](log11-slow-enclosure-of-three.md) | Three enclosures cannot get round a slow one | LOG11 |
| `cluster` | [LOG34](log34-recovery-from-older-drives.md) | A cluster that is recovered from drives older than its upgrade forgets its features. It is open | LOG34 |
| `cluster` | [LOG36](log36-damaged-for-good.md) | Status says "damaged" for good once a page has been written off. It is open | LOG36 |
| `cluster` | [MIRE1](mire1-slow-enclosure-after-a-power-cut.md) | After a power cut, requests wait 90 s for a slow enclosure that is avoided | MIRE1 |
| `cluster` | [RUDDER4](rudder4-frontend-outlives-a-restore.md) | A front-end that outlived a restore put its old map back. WINCH3 is the same, and WINCH4 is what is left | WINCH4 |
| `cluster` | [RUDDER5](rudder5-numbers-recur-after-a-restore.md) | After a restore, an open file became another file | RUDDER5 |
| `cluster` | [TOOL9](tool9-server-leads-to-a-copy.md) | A server that led to a copy of its enclosure split the map, and acked writes were lost | TOOL9 |
| `cell`, `tree`, `txn` | [LIMIT11](limit11-page-may-go-back.md) | With three drives at fault, a page can go back | LIMIT11 |
| `cell`, `tree`, `txn` | [THRONG1](throng1-chunk-parted-from-its-receipts.md) | Some writers of a hot chunk starve once a split has parted it from its receipts. It is open | THRONG1 |
| `cell`, `tree`, `txn` | [EPOCH1](epoch1-epochs-starve-a-page.md) | Epochs that followed each other closely kept a page from getting its copy | EPOCH1 |
| `stripe` | [LOG35](log35-no-strip-makes-way.md) | A full cluster may not finish its rebuild onto drives that are only just large enough. It is open | LOG35 |
| `stripe` | [ROOM1](room1-full-hosts-never-clean.md) | Once the hosts are full, scattered deletes do not bring writing back | ROOM1 |
| `stripe` | [ROOM2](room2-one-full-host-refuses-creates.md) | One full host of four made creates fail at random | ROOM2 |
| `fs` | [DIFF2](diff2-mtime-runs-on.md) | A diff misses a file whose mtime has run on after its last write. It is open | DIFF2 |
| `fs` | [DORY1](dory1-copy-onto-an-unrelated-link.md) | A copy of a busy source onto a link to another file was always refused | DORY1 |
| `fs` | [FS15, SEC9](fs15-download-newer-than-its-etag.md) | A download could have newer bytes than its ETag | FS15 |
| `fs` | [KNOWN1, AUDIT1](known1-grace-of-a-held-request.md) | A woken front-end overwrote whatever was sent within 350 ms after the request that it held | KNOWN1 |
| `fs` | [KNOWN9, AUDIT7](known9-refused-call-takes-effect.md) | A call that was refused took effect afterwards | KNOWN9 |
| `fs` | [LOG37](log37-refusals-counted-apart.md) | Under overload, a client that keeps changing front-ends can be refused for a minute. It is open | LOG37 |
| `fs` | [NAMES1](names1-large-busy-file-cannot-be-changed.md) | A chmod, truncation or removal of a large busy file got no answer | NAMES1 |
| `fs` | [NAMES2](names2-mtime-of-a-busy-directory.md) | The mtime of a busy directory could not be set | NAMES2 |
| `fs` | [NAMES3](names3-read-of-a-file-being-overwritten.md) | A read of a small file that is being overwritten starves | NAMES3 |
| `fs` | [NAMES5, NAMES6](names5-late-change-moves-no-time.md) | A late change of a busy directory left its times as they were | NAMES5 |
| `fs` | [ORDER2](order2-put-into-a-pruned-directory.md) | A PUT is refused if a later DELETE of another key prunes its directory | ORDER2 |
| `fs` | [RIVAL1](rival1-put-overtaken-by-one-put.md) | A PUT is refused when one later PUT of its key overtakes it | RIVAL1 |
| `fs` | [ROOM7](room7-stall-frees-open-files.md) | A stall of 4 s freed removed files that were open | ROOM7 |
| `fs` | [SILT2](silt2-listing-loses-a-prefix.md) | A listing with a delimiter left out a prefix that was never empty | SILT2 |
| `fs` | [SILT8](silt8-slow-reader-starves.md) | A front-end that hardly runs cannot read a key that is put all the time | SILT8 |
| `fs` | [SILT9](silt9-very-long-queue-of-renames.md) | A queue of renames that takes over 30 s starves some of them | SILT9 |
| `fs` | [STUCK1](stuck1-rename-held-for-two-minutes.md) | A rename is held for two minutes after a front-end was frozen | STUCK1 |
| `fs` | [SUSPECT1](suspect1-four-left-open-in-snapshots-and-the-trash.md) | Link counts are too high after `shoal rm -r`. Also LOG3, LOG30, WEEK5 and PUB8, which stay open | SUSPECT1, LOG3, LOG30, WEEK5, PUB8 |
| `fs` | [WEEK1](week1-restore-brings-back-a-journal.md) | `trash restore` brought back an old journal, and SQLite undid its last commit. A restore of which half had expired exited with 0 | WEEK1 |
| `fs` | [FROZEN2](frozen2-trimmer-drops-what-a-new-clone-needs.md) | With no fault, an acked copy of a large file became unreadable, or read zeros | FROZEN2 |
| `fs` | [KEEPER5](keeper5-old-entries-named-snapshot.md) | An old entry named `.snapshot` stopped a clone, and its restore hid all snapshots | KEEPER5 |
| `fs` | [RECORD9](record9-snapshot-that-is-not-there.md) | A paused front-end served a deleted snapshot, and a snapshot whose maker was killed was said to exist | RECORD9 |
| `fs` | [SNAP7](snap7-linked-files-held-for-nobody.md) | Hard-linked files and clones that snapshots held counted for the wrong project, or for none | SNAP7 |
| `project` | [BUCKET10, BUCKET13, HOARD3, ROOM4, PUB9](bucket10-ways-round-a-quota.md) | Four ways led round a quota, and it refused a change that added nothing | BUCKET10 |
| `project` | [HOARD1](hoard1-overwritten-base.md) | Truncated objects, slices of clones and overwritten clones held far more than they counted for | HOARD1 |
| `project` | [LOG22](log22-files-held-now-and-then.md) | Removed files that are held only now and then escape a quota. It is open | LOG22 |
| `project` | [LOG39](log39-quota-with-many-front-ends.md) | Beyond about 150 front-ends, a quota takes over 10 s to bite. It is open | LOG39 |
| `project` | [SHARING1, SHARING2](sharing1-long-overwrites-near-a-quota.md) | Since open PUTs count, an overwrite near the quota refused its own retry, and refuses other writers | SHARING1 |
| `project` | [SEXTANT3](sextant3-slow-put-refused-at-its-end.md) | Under a limit of bandwidth, a large PUT was refused at its end, and so was every retry. Part of it is open | SEXTANT3 |
| `nfs` | [EDGE8](edge8-one-name-behind-a-balancer.md) | Behind a balancer, machines with one host name held the same exclusive lock | EDGE8 |
| `nfs` | [EXPORT8](export8-truncation-skipped-behind-a-balancer.md) | Behind a balancer, `O_TRUNC` was skipped, and the old tail stayed | EXPORT8 |
| `nfs` | [EXPORT9](export9-unlock-while-the-export-is-withdrawn.md) | A lock stayed for good if its UNLOCK came while the export was withdrawn | EXPORT9 |
| `nfs` | [GUEST9](guest9-second-try-used-up.md) | Linux 6.12 could not append to a file in a directory that another machine had replaced | GUEST9 |
| `nfs` | [GUEST11](guest11-create-meets-a-link.md) | An older Linux's `open` gets EEXIST without `O_EXCL` | GUEST11 |
| `nfs` | [LIMIT6](limit6-call-through-a-second-balancer.md) | A call that was resent through a second balancer ran twice | LIMIT6 |
| `nfs` | [LIMIT7, EXPORT6, WEEK6, LIMIT21, LIMIT23, LIMIT25, LIMIT32](limit7-left-open-in-nfs.md) | What the review found in NFS and behind balancers, and is still open | LIMIT7, EXPORT6, WEEK6 |
| `nfs` | [LIMIT26](limit26-removed-lock-file.md) | A removed lock file admits two holders | USER7 |
| `nfs` | [MOOR8](moor8-idle-writer-keeps-old-pages.md) | Linux's client reads old bytes and zeros while a program there has the file open for writing | MOOR8 |
| `nfs` | [RESEND1](resend1-other-clients-after-a-long-cut.md) | A client other than Linux's can have its call take effect twice after a long cut | RESEND1 |
| `nfs` | [USER7](user7-removed-lock-file.md) | A lock file that its holder removed let two machines in at once | USER7 |
| `nfs` | [WEEK9](week9-rights-of-open-files.md) | A change of rights breaks open descriptors. It is open | WEEK9 |
| `nfs` | [WIRE5](wire5-hang-up-of-a-proxy-believed.md) | A front-end that stopped in order believed a proxy's hang-up, and kept no answers | RESEND1 |
| `s3` | [LIMIT22](limit22-date-of-the-signature.md) | An S3 change that was held outside the cluster counts as new. Open | LIMIT22 |
| `s3` | [LIMIT29](limit29-unnumbered-retry-gets-403.md) | An S3 retry with no number gets 403, though its change took effect | KNOWN9 |
| `arrival` | [KNOWN2, AUDIT2](known2-cut-off-from-clients.md) | A front-end that was cut off from its clients carried out their abandoned requests | KNOWN2 |
| `arrival` | [LATE2](late2-distant-client-in-doubt.md) | Over a link with a round trip of half a second, a move into `.trash` was never answered | LATE2 |
| `arrival` | [TARDY2](tardy2-firewall-looks-like-a-cut.md) | A client's firewall made every silence look like a cut | TARDY2 |
| `floating` | [EDGE3](edge3-deaf-holder.md) | A front-end that was cut off from its clients kept its floating addresses | EDGE3 |
| `floating` | [LOG15](log15-new-connection-is-not-prompted.md) | A very new connection is not prompted when its floating address moves. It is open | LOG15 |
| `mount` | [APP1](app1-kernel-ignores-a-stat.md) | `cp` made a short copy after `open` and `stat`, while another process wrote the file | APP1 |
| `mount` | [FUSE4](fuse4-slow-link-starves-chmod.md) | Behind a slow link, a `chmod` of a file that another machine keeps writing does not end | FUSE4 |
| `mount` | [FUSE6](fuse6-flags-of-pwritev2.md) | `pwritev2` with `RWF_NOAPPEND` appended, and with `RWF_APPEND` overwrote | FUSE6 |
| `mount` | [GAFF2](gaff2-pages-outlast-their-program.md) | A killed program's mapped pages overwrote the job's rerun | GAFF2 |
| `mount` | [GUEST2](guest2-asynchronous-read-at-the-end.md) | An asynchronous read with `O_DIRECT` ended where the file no longer did | GUEST2 |
| `mount` | [GUEST6](guest6-read-into-a-mapping.md) | Bytes that were read straight into a mapping were lost | GUEST6 |
| `mount` | [GUEST10](guest10-three-differences.md) | Three differences between a native mount and a local file system | GUEST10 |
| `mount` | [GULL1](gull1-cached-directory-made-again.md) | With `dir-cache`, no name could be made in a directory that was made again | GULL1 |
| `mount` | [GULL3](gull3-cached-file-replaced.md) | With `cache`, a file that was replaced after its listing could be opened, but never read | GULL1 |
| `mount` | [KERN6](kern6-killed-mount-does-not-end.md) | A mount that is killed while it drops a dirty page does not end. It is open | KERN6 |
| `mount` | [LABEL1](label1-getxattr-gets-eio.md) | `getxattr` of a busy directory got EIO. It is open | LABEL1 |
| `mount` | [LIMIT8](limit8-lock-file-and-mappings.md) | A lock file neither flushed nor fenced a mapped file beside it | LIMIT8 |
| `mount` | [LIMIT9](limit9-large-append-is-torn.md) | An append of over 1 MiB, or of over 256 pieces, was torn. Also NATIVE6 | LIMIT9 |
| `mount` | [LIMIT28](limit28-zeros-before-linux-6-6.md) | Before Linux 6.6, a plain read of a growing file could find zeros | LIMIT28 |
| `mount` | [LIMIT31](limit31-cached-size.md) | An append's position, and an asynchronous read's end of file, can be a second old. It is open | USER3, GUEST2 |
| `mount` | [LOG26](log26-refused-truncation-takes-effect.md) | Beside `O_DIRECT`, a truncation took effect and got EIO | LOG26 |
| `mount` | [MOUNT5](mount5-unlink-made-twice.md) | After two minutes without a network, one `unlink` removed two files | MOUNT5 |
| `mount` | [NATIVE1](native1-store-past-the-old-end.md) | A store into bytes that another machine had just appended was lost, although `msync` succeeded. Also RECORD6 and NATIVE7 | NATIVE1 |
| `mount` | [NATIVE9](native9-pages-are-stored-before-their-answer.md) | Programs that ended well lost their mapped stores. Also NATIVE3, NATIVE10, APP3, SHORT1 and most of GAFF2 | GAFF2 |
| `mount` | [PIPE1](pipe1-removed-fifo.md) | On a native mount, `fchmod` of a removed FIFO gets ESTALE | PIPE1 |
| `mount` | [PLUG3](plug3-getcwd-shows-a-made-up-name.md) | `getcwd` gave a name that had never existed, after another machine had renamed the directory. It came with the fix of ASTRAY1 | PLUG3 |
| `mount` | [PUB7](pub7-refused-writes-are-hidden.md) | With write-behind, a refused write showed as an early end of file, a hole or SIGBUS. Also PUB4 and LOG29 | PUB7 |
| `mount` | [RECORD8](record8-link-waits-for-itself.md) | A `link` into a mount's top waited for itself for 10 s | RECORD8 |
| `mount` | [TRIAL1](trial1-two-savers-of-one-file.md) | Programs that saved one file at once got EIO from a mount that could not trace them | TRIAL1 |
| `mount` | [USER3](user3-position-after-an-append.md) | The file position after an append pointed at another machine's record | USER3 |
| `mount` | [WEEK7](week7-removed-directory-is-stale.md) | A directory that another machine has removed gives ESTALE, where a local disk gives ENOENT. It is open | WEEK7 |
| `mount` | [WEEK8, PUB5](week8-snapshot-seems-writable.md) | `access` said that a snapshot could be written | PUB5 |
| `csi` | [LIMIT1, SPEC4](limit1-pods-mount-every-volume.md) | A pod that reached the NFS port had every volume, and a node ran out of ports | SPEC4 |
| `csi` | [SPEC6](spec6-deleted-volume-comes-back.md) | A deleted volume came back, and the driver could never delete it | SPEC6 |
| `fsck` | [LOG25](log25-lost-drives-called-beyond-repair.md) | Data on lost drives was called "damaged beyond repair" | LOG25 |
| `fsck` | [RUDDER6](rudder6-damaged-paths-unnamed.md) | `fsck` leaves some damaged paths unnamed. It is open | RUDDER6 |
| `fsck` | [WINCH2](winch2-sound-clones-are-named.md) | fsck names some sound clones of a damaged file. It is open | WINCH2 |
| `importer` | [Imports](imports-that-succeeded-and-were-wrong.md) | Six ways in which `shoal import` succeeded with a wrong copy, and two gaps in catching up | IMPORT1, IMPORT2 |
| `deploy` | [EDGE1](edge1-balancer-keeps-lost-clients.md) | Behind the shipped HAProxy, a request that its client gave up destroyed newer objects | EDGE1 |

## Closed

These were fixed, or shown to be [beyond any server](../../docs/promises.md#what-no-server-can-promise). An entry may name cases that remain.

### `enclosure`

| ID | What went wrong |
|---|---|
| [CLIFF1](cliff1-enclosure-takes-anothers-drive.md) | An enclosure that was given another's drive took it when its owner restarted |
| [DATA2](data2-full-xfs.md) | On a full XFS, a drive refused to rewrite pages that already had their space |
| [DRIVE1](drive1-bad-sector-in-the-log.md) | An unreadable sector in the log made the opening destroy a sound shoal.fast |
| [DRIVE2](drive2-sectors-that-stay-bad.md) | Sectors that stayed unreadable after a rewrite were counted as mended |
| [FLASH2](flash2-hung-disk-stops-the-start.md) | One hung disk kept its enclosure from starting |
| [FLASH4](flash4-verified-from-the-cache.md) | A rotten drive was verified from the page cache |
| [FLINT2](flint2-patrol-lengthens-a-cut-file.md) | A patrol could hide that `shoal.fast` had been cut short |
| [OPS8](ops8-drive-erased.md) | An enclosure erased a drive when one of its files was missing |
| [PROBE1](probe1-write-back-that-had-only-begun.md) | One unreadable sector and a power cut dropped all the log before it |
| [PROBE2](probe2-too-few-spares.md) | The sixteenth bad sector lost a whole drive |
| [REPAIR4](repair4-bad-sectors.md) | One dead drive and two bad sectors, in different pages or stripes, lost data |
| [RIM1](rim1-lost-record-undone.md) | A replay that gave up a record tore pages that were whole |
| [RUN2](run2-wear-forgotten-at-a-restart.md) | After a restart, data was moved back onto sectors that keep nothing |
| [SIEVE1](sieve1-wipe-taken-for-rot.md) | A verifying read took a wipe for rot, and could lose the drive |
| [SIZE3](size3-wipe-stops-a-drive.md) | Wiping a slab that had been used stopped its drive, and one lost drive then took the others with it |
| [WINCH1](winch1-hung-watch-stalls-an-enclosure.md) | Beside a hung drive, a write to another stalled the whole enclosure. It came with the fix of LOG27 |

### `fabric`, `server`

| ID | What went wrong |
|---|---|
| [FLASH7](flash7-deadlock-of-loans.md) | Two senders could deadlock on lent blocks |
| [LIMIT18](limit18-enclosures-socket-is-taken.md) | A local user can keep an enclosure from starting |
| [LOG16](log16-wire-version-4.md) | Wire version 4 was still accepted, and so were forged packets |
| [OPS6](ops6-server-loses-large-packets.md) | One server that lost large packets all but stopped the cluster |
| [PULSE3](pulse3-slow-servers-hide-the-time.md) | One slow server in each enclosure kept front-ends out of service |
| [RACE1](race1-write-damaged-on-its-way.md) | A large write that was damaged on its way to a drive was acked |
| [SEC16](sec16-taking-a-servers-port.md) | A local user who took a server's port got the raw drives |
| [SEC17](sec17-flood-of-connections.md) | One host's flood of connections could keep others from a server |

### `cluster`

| ID | What went wrong |
|---|---|
| [ANVIL2](anvil2-forked-enclosure-that-never-restarted.md) | An enclosure of the other history was taken back if it had never restarted |
| [BRINE1](brine1-old-map-counted-up.md) | Front-ends counted a rolled-back map up until the drives took it |
| [CORE4, OPS3](core4-no-slabs-for-heirs.md) | Status said that any two drives could be lost, when losing them stopped the metadata |
| [CORE5](core5-no-room-for-a-session.md) | After 1,024 quick crashes no front-end could ever join again |
| [CORE10](core10-lost-page-stops-a-rebuild.md) | One lost page kept its group's rebuild from ending |
| [CREW2](crew2-recovery-cut-short.md) | A recovery that was cut short rolled a serving cluster back later |
| [CREW4](crew4-recovery-forgets-features.md) | A recovery from an old map forgot the features |
| [CREW5](crew5-evicted-session-claims-a-drive.md) | A front-end that wakes claims a drive that has been wiped |
| [FLASH6](flash6-copy-waits-for-an-old-front-end.md) | A copied drive is not adopted while the oldest front-end is of b52cb85, which can no longer run beside this build |
| [FULL1](full1-witnesses-on-full-hosts.md) | Witnesses moved to drives that had no room for the map |
| [HULL1](hull1-two-recoveries-one-epoch.md) | Two recoveries that planned at once both installed a map of the same epoch |
| [JUDGE1, LOG12](judge1-stopwatch-overcharges.md) | An enclosure that was well again stayed avoided |
| [KEEL2](keel2-right-seeds-refused.md) | The right seeds kept every front-end out, with one server down |
| [KEEL3](keel3-recovery-stops-half-way.md) | `shoal recover` stopped half-way, and said that the map had changed |
| [KEEL6](keel6-format-dies-after-its-swap.md) | A format that died just after it took effect could be neither used nor run again |
| [LOG23](log23-healthy-enclosures-are-avoided.md) | On starved hosts, healthy enclosures could be avoided |
| [MIRE2](mire2-third-witness-on-a-slow-enclosure.md) | An avoided enclosure is given a third witness, and the map can then no longer change |
| [OPS4](ops4-seeds-that-are-down.md) | With the documented seeds, losing one server of each enclosure kept front-ends out |
| [ORDER3](order3-pause-during-a-join.md) | A front-end that was paused while it joined could not put requests in order |
| [REPAIR1](repair1-replaced-copies.md) | After a short outage, one old disk or one rotten page lost acked metadata |
| [RUN1](run1-paused-format.md) | A paused or second `format` destroyed the map |
| [RUN4](run4-paused-recovery.md) | A paused `recover` rolled back the map of a serving cluster |
| [RUN15](run15-grow-onto-a-broken-drive.md) | `shoal grow` said that the new drives were in use, and had added none |
| [RUN16](run16-overtaken-growth-says-empty-the-drives.md) | A `grow` that was paused told the operator to empty drives that were in service |
| [SIZE8](size8-map-too-large-for-a-power-cut.md) | `format` and `grow` accepted a cluster whose map could not record a power cut |
| [SKIFF5](skiff5-sleeper-counts-an-old-map-up.md) | A front-end that had slept since the old copies were taken still counted the old map up |
| [SLEEPER1](sleeper1-lost-history-comes-back.md) | A front-end that had slept through a restore wrote the lost history's map over the new one |
| [STEADY1](steady1-deadline-hides-the-reason.md) | A deadline hid why the map could not be read |
| [TAIL1](tail1-recovery-cut-short-twice.md) | A recovery that was cut short twice rolled a serving cluster back later |
| [TOOL1](tool1-older-format-read-as-zeros.md) | An older build's cluster was opened, served as zeros, and freed |
| [TOOL3](tool3-front-end-joins-another-cluster.md) | After a pause, a front-end joined another cluster, and acked writes there |
| [TOOL6](tool6-enclosure-with-one-server.md) | An enclosure could be left with one server, while status said "fully protected" |
| [TOOL7](tool7-old-front-end-never-exits.md) | An old front-end that was paused across `shoal upgrade` never exited |
| [WITNESS1](witness1-hung-disk-stops-heartbeats.md) | One hung disk with a copy of the map stopped every front-end |

### `cell`, `tree`, `txn`

| ID | What went wrong |
|---|---|
| [ADMIN1](admin1-pages-of-another-group.md) | After an old drive was put back, two lost drives left pages damaged for good |
| [ADMIN3](admin3-sound-drives-blamed-for-rot.md) | After one old drive was put back, status said again and again that sound drives rotted |
| [CORE1](core1-returning-member.md) | A member that returned during a drain lacked an acked update, or undid one |
| [CORE3, OPS2, DATA3](core3-reads-without-room.md) | With a drive's host full, a restart or one lost drive stopped all reads |
| [CORE8](core8-empty-tree-after-recovery.md) | After `shoal recover`, a front-end planted an empty tree over the real one |
| [GROUP2](group2-claims-without-room.md) | With no room for a third copy, reads of keys that had a PUT in flight hung |
| [GROUP3](group3-merges-without-room.md) | With the hosts full and one drive lost, a few acked keys still could not be read |
| [KEEL1](keel1-page-written-off-too-soon.md) | The rebuild wrote off a page whose sound copy was only away |
| [KEEL4](keel4-lost-page-reported-for-ever.md) | A page that was written off had its drives verified again and again |
| [KEEL5](keel5-lost-ledger.md) | A lost ledger was never made anew |
| [KIN1](kin1-quota-of-another-project.md) | A PUT was refused by the quota of another project |
| [LOSTWRITE1](lostwrite1-two-drives-lose-one-write.md) | If two drives silently lost the same write, a page went back |
| [ORDER4](order4-doubt-between-own-requests.md) | A starved front-end let a held request overwrite a later one of its own |
| [PACK1](pack1-merge-never-ends.md) | A merge that the packer had begun could never end |
| [REPAIR2](repair2-rot-during-a-rebuild.md) | Rot that was found while a drive's metadata was being rebuilt was forgotten |
| [REPAIR6](repair6-reopened-drives.md) | A drive that was reopened after a hang had its sound metadata thrown away |
| [REPAIR7](repair7-zeroed-page-with-copies-away.md) | A zeroed page passed for a blank one while its other copies were away |
| [SIEVE2](sieve2-upkeep-rests-after-an-outage.md) | Upkeep rested for several times the length of an outage |
| [SIZE9](size9-metadata-full-too-early.md) | Metadata was declared full when 60 to 70% of it was in use |

### `stripe`

| ID | What went wrong |
|---|---|
| [ADMIN2](admin2-survivors-never-protected.md) | After three dead drives, the files that survived were never protected again |
| [DATA1](data1-negative-shortfall.md) | After an enclosure had been slow, a front-end never stored a large write again |
| [DATA4, REPAIR5](data4-disks-that-pause.md) | When disks paused, sound data was called lost |
| [DATA6](data6-rebuild-on-a-full-host.md) | One drive on a full host kept stripes from ever being rebuilt |
| [FLASH3](flash3-abandoned-puts-pile-up.md) | Abandoned PUTs grew a front-end without bound |
| [FLASH5](flash5-crowd-waits-to-hear-full.md) | A crowd of writers waited for minutes to hear that flash was full |
| [FULL2](full2-write-in-a-full-cluster.md) | In a nearly full cluster, a WRITE that was sent again and again got no answer |
| [KNOWN11](known11-full-cluster-never-rebuilt.md) | A full cluster did not finish rebuilding, even onto new drives |
| [REPAIR3](repair3-ack-after-a-mend.md) | A mender called a strip whole that lacked a write which was acked just afterwards |
| [SIZE1](size1-cleaning-in-circles.md) | On large drives, cleaning copied the same data round and round |
| [SIZE2, DATA5](size2-repairs-start-again.md) | A repair that took over two minutes started again, and might never end |
| [SPARSE1](sparse1-enclosures-that-come-and-go.md) | Enclosures that were avoided again and again filled a cluster that held little |
| [TOOL4](tool4-longer-note.md) | A longer heartbeat note made old front-ends refuse writes |

### `fs`: files, directories and objects

| ID | What went wrong |
|---|---|
| [AGAIN2](again2-unstable-write-left-the-mtime.md) | An unstable write that was sent again could leave the mtime as it had been set before |
| [AUDIT8](audit8-renames-onto-one-name.md) | Renames onto one name starved |
| [BATTEN1](batten1-hot-key-under-overload.md) | Under heavy overload, a change to a hot key is refused for as long as that lasts |
| [BEAT2](beat2-listing-follows-a-moved-directory.md) | A listing showed keys that never existed |
| [BEAT3](beat3-tags-that-come-back.md) | Tags that went back and forth were read as a mixture, or as damaged |
| [BEAT4](beat4-write-into-the-trash.md) | In a project with a trash, a write and a PUT with `If-Match` of the older bytes were both acked |
| [BEAT5](beat5-giving-way-under-the-sticky-bit.md) | In a sticky directory, a PUT over another user's key was acked while its owner kept replacing it |
| [BILGE7](bilge7-listing-drops-a-directorys-key.md) | A listing dropped the key of a directory that was replaced |
| [BILGE8](bilge8-batch-leaves-directories.md) | DeleteObjects left directories that single DELETEs remove |
| [BILGE9](bilge9-prefix-with-another-delimiter.md) | A listing with another delimiter than `/` leaves out a prefix that was never empty |
| [BUSY1](busy1-mtime-of-an-abandoned-term.md) | An acked write left the mtime of a busy file as it was |
| [BUSY2](busy2-chmod-of-the-root.md) | A held PUT or DELETE landed after a chmod of the root had shut it out |
| [CLIENT1, FS19, SEC8](client1-one-ctime-for-two-writes.md) | Linux clients that wrote one file at once kept each other's old bytes |
| [CORAL1](coral1-unstable-write-over-a-part.md) | An overwrite of a multipart object's bytes was answered as unstable |
| [CORAL2](coral2-put-without-its-inode.md) | A PUT that had no room for its inode was acked, and missing from the trash |
| [CORAL3](coral3-self-copy-misses-a-half-done-write.md) | A copy of a key onto itself replaced bytes that NFS clients had read |
| [CORAL4](coral4-copy-onto-another-name.md) | A copy onto another name of its source undid a write |
| [CORE6](core6-clocks-set-back-during-a-pause.md) | A front-end that slept through a backward step of the clocks overwrote newer data |
| [CORE9](core9-thinned-files-free-no-room.md) | With metadata full, deleting files here and there freed no room |
| [FENDER2](fender2-limit-tears-large-appends.md) | Under a limit of bandwidth, large appends from several native mounts tear each other |
| [FS2](fs2-listing-shows-half-a-file.md) | An S3 listing showed a key with a size that it never had |
| [FS3, SEC5](fs3-pruning-undoes-chmod.md) | A private directory turned public again with its last key |
| [FS12, FENCE3](fs12-directory-times-stand-still.md) | An acked name could appear in a directory whose times stood still |
| [FS16](fs16-write-under-new-privileges.md) | A woken write changed a file after `chown` and `chmod u+s`, and left no sign |
| [HALYARD8](halyard8-repeated-create-without-attributes.md) | A native mount gave EIO for a repeated CREATE whose file and right had gone |
| [HANG1](hang1-own-intents-look-like-a-rival.md) | A transaction took its own intents for a rival's changes, and a rename never ended |
| [HERD1](herd1-repeated-batch-of-deletes.md) | A repeated DeleteObjects could outlast its client's patience on every front-end |
| [KELP2](kelp2-file-turns-into-a-link.md) | A listing left out a key whose file was being replaced by a link to a file |
| [KELP3](kelp3-repeated-conditional-completion.md) | A conditional CompleteMultipartUpload that was repeated early got 412 for its own object |
| [KNOWN3, CORE2](known3-paused-machine.md) | A front-end whose virtual machine was paused overwrote newer data |
| [KNOWN4, AUDIT6](known4-change-below-a-renamed-directory.md) | A held PUT or DELETE changed a directory after that was renamed, and read, under its new name |
| [KNOWN5](known5-rename-of-a-dead-front-end.md) | The rename of a front-end that was killed carried away a PUT that was acked after its death |
| [KNOWN6](known6-busy-mount-cannot-rename.md) | The rename of a directory was refused for as long as its mount was busy |
| [KNOWN8, AUDIT3](known8-resent-write.md) | A WRITE that was sent again took effect twice |
| [KNOWN10](known10-held-delete-prunes-a-touched-directory.md) | A held DELETE removed a directory that had been touched since the DELETE was acked |
| [KERNEL1](kernel1-leases-outlast-an-impatient-rename.md) | Leases kept a slow rename from ever being made |
| [LATE1](late1-late-append-under-privileges.md) | A late or resent WRITE added a user's bytes to a file that root had since made setuid |
| [LIMIT3](limit3-resend-after-a-long-cut.md) | After a cut of 150 s, Linux's resent REMOVE and WRITE destroyed newer data |
| [LIMIT10, LOG5, LOG28](limit10-shortage-turned-guards-off.md) | With metadata 90% full, a retry voided nothing, and a refusal was not final |
| [MOUNT1](mount1-stale-append.md) | An append overwrote what another machine had appended and had acked |
| [NAMES4](names4-put-after-the-delete-of-a-deep-key.md) | A PUT just after the DELETE of a deep key took seconds |
| [PRUNE1](prune1-last-delete-never-ends.md) | The last DELETE of a large directory outlasted every retry of its client |
| [PRUNE2](prune2-directory-implied-again-under-a-put.md) | An older PUT implied a directory again, which a newer had pruned for its name |
| [PUBLISH1](publish1-held-truncate-cuts-a-newer-write.md) | A held truncate cut a newer unstable write, which was then acked |
| [PULSE2](pulse2-times-move-after-a-front-end-stops.md) | After a front-end stopped, a file that nobody wrote changed its mtime and its ETag |
| [PULSE4](pulse4-slow-put.md) | A PUT that had been given up landed on one that was sent 145 ms after it |
| [PULSE5](pulse5-renames-onto-a-busy-name.md) | A rename onto a busy name could be refused for over 10 s |
| [QUEUE1](queue1-puts-starve-a-rename.md) | A rename onto a name that was being put could be refused for 40 s |
| [REACH1](reach1-repeated-change-to-a-removed-file.md) | A repeated SETATTR or WRITE got ESTALE, if its file had been removed |
| [RIVAL2](rival2-put-lost-to-a-fast-clock.md) | An acked PUT was lost if the front-end of the one before it had a fast clock |
| [RUN11](run11-clocks-that-differ.md) | Two front-ends' clocks differed by over 100 ms, and a held PUT overwrote one that was sent 135 ms later |
| [SEC2, FS9](sec2-deep-paths-exhaust-memory.md) | One user's deep directory exhausted the memory of front-ends |
| [SEC4](sec4-reads-take-turns.md) | One key's downloads kept everybody else's reads waiting |
| [SEC6](sec6-refused-delete-bucket.md) | A DeleteBucket that was refused with 403 had deleted the bucket's links and directories |
| [SEC10](sec10-new-bytes-under-the-old-etag.md) | Between a WRITE's two steps, new bytes showed under the old ETag |
| [SHEAR1](shear1-condition-misses-a-half-done-write.md) | A PUT with `If-Match` of the older ETag replaced bytes that NFS clients had read |
| [SHEET1](sheet1-copy-against-a-rename.md) | A copy overwrote a newer version of its source, which had been renamed onto its target |
| [SHEET2](sheet2-put-gives-way-to-another-key.md) | A PUT gave way to a PUT of another key, and was lost |
| [SHEET3](sheet3-deleted-checkpoint-stays-listed.md) | A checkpoint that S3 had deleted stayed in listings |
| [SILT1](silt1-last-modified-goes-back.md) | A PUT could move its key's `Last-Modified` back |
| [SILT6](silt6-unused-parts.md) | The parts that a completion left out could stay for as long as the object |
| [SIZE6](size6-sweep-starts-at-the-first-page.md) | Every session began the sweep at the first page, so the last might never be swept |
| [SIZE7](size7-long-copy.md) | An S3 copy that took over 115 s was carried out in full, and then always refused |
| [SLOW1](slow1-deletes-of-absent-keys-queue.md) | A repeated DeleteObjects went one key at a time |
| [TAIL2](tail2-a-slow-queue-seldom-races.md) | A slow queue of renames seldom gets to race |
| [TARDY1](tardy1-long-copy-undoes-slow-put.md) | A long copy could undo a newer change that was slow |
| [TIMES1](times1-late-write-left-the-mtime.md) | A write that finished late was acked, and left the file's mtime as it was |
| [TREE9](tree9-long-download-after-a-lost-write.md) | After a front-end had died, a file of over 4 GiB could not be downloaded |
| [USER1](user1-self-copy-undoes-a-write.md) | A copy of an object onto itself undid a write that was acked meanwhile |
| [WAKE1, WAKE3](wake1-tickets-against-a-rival-with-none.md) | Tickets stopped the renames onto a name that was also put, or that a slow front-end queued for |
| [WAKE2](wake2-one-slow-fence.md) | After one stall, every refusal for lack of metadata space took 10 s |
| [WRITE2](write2-read-of-parts-mixes-versions.md) | An NFS READ of a multipart object could return a version that never existed |

### `fs`: removal, the trash and restores

| ID | What went wrong |
|---|---|
| [ADMIN5](admin5-restore-nests-projects.md) | A restore nested projects, and then neither could be changed |
| [ADMIN8](admin8-directory-keys-in-the-trash.md) | Keys that end in `/` did not come back from the trash |
| [AGAIN1](again1-restore-of-two-trees-put-back.md) | Of two removed trees that were put back in part, a restore of the directory above left out the earlier |
| [AGAIN3](again3-removed-tree-comes-back.md) | A removed tree came back if the other names of its files were deleted just afterwards |
| [BEAT1](beat1-overlapping-puts-and-the-trash.md) | PUTs that overlapped on one key were acked, and missing from the trash |
| [BILGE1, BILGE2](bilge1-restore-after-a-longer-period.md) | A restore succeeded although the sweep had taken some of its items |
| [CREW1](crew1-two-restores-at-once.md) | Two restores at once each said that the other's files had stayed in the trash |
| [CUDDY1](cuddy1-restore-into-a-shared-directory.md) | A restore let everybody with a grant replace files that a `chmod` had protected |
| [CUDDY6](cuddy6-file-expires-before-its-name.md) | A file in the trash can expire before a hard link that is still listed |
| [DOCK6](dock6-directory-of-open-files.md) | A tree that was restored while a file was open lacked the directories that held only open files |
| [FATHOM1](fathom1-two-versions-of-a-directory.md) | After one file had been restored, a restore mixed two versions of a directory |
| [FATHOM2](fathom2-emptying-takes-anothers-bytes.md) | `trash empty` of one path destroyed the bytes of hard links at another |
| [FENDER3](fender3-hot-journal-is-left-out.md) | A restore left out a hot journal of SQLite, and succeeded |
| [FS1, AUDIT5](fs1-save-into-removed-tree.md) | What was saved into a tree after `rm -r` was acked, and then deleted |
| [FS4](fs4-restore-run-again.md) | Running an interrupted restore again undid it, or mixed in older files |
| [FS6](fs6-rename-into-a-removed-tree.md) | A frozen rename moved a file into a removed tree, where it was deleted |
| [FS8](fs8-held-removal.md) | A held move into `.trash` took away files that were saved after it was given up |
| [FS13](fs13-directories-above-projects.md) | After `rm -r` of a directory above projects, the trash seemed to hold nothing |
| [FS14, AUDIT9](fs14-restore-lacks-hard-links.md) | A restored tree lacked the names of files that had others |
| [FS17](fs17-paused-removal.md) | A paused removal deleted a file that had been put back and written since |
| [GUNWALE1](gunwale1-abandoned-restore-by-age.md) | An abandoned restore with `--before AGE` takes the place of a later one |
| [HELM2](helm2-restore-meets-expiry.md) | A restore that met the end of the trash's period lost the rest of its tree, and succeeded |
| [KETCH1](ketch1-restore-fails-under-churn.md) | Where files kept being deleted, a restore failed although all had come back |
| [KETCH2](ketch2-restore-into-a-removed-tree.md) | A restore skipped files whose directory was being removed, and succeeded |
| [KIN6](kin6-removed-tree-lists-in-part.md) | A directory of a removed tree listed in part |
| [MAST3](mast3-plan-of-an-earlier-build.md) | A restore that an earlier build had begun brought back nothing, and succeeded |
| [MAST4](mast4-directories-of-an-abandoned-restore.md) | An abandoned restore made others bring back expired directories, and fail |
| [MAST5, YARD1, YARD3](mast5-trash-empty-leaves-a-tree.md) | `trash empty` silently left the trash of a tree that was put back under another name, and then took too much of it |
| [ORDER1](order1-write-just-after-a-removal.md) | A move into `.trash` took a write that came up to 100 ms after it |
| [PULSE1](pulse1-trash-on-slow-drives.md) | With slow metadata, a move into `.trash` was refused for ever |
| [REEF1, REEF2](reef1-plan-keeps-too-little.md) | What a restore needed, but had not chosen, still expired |
| [ROOM3](room3-restore-spends-the-reserve.md) | A restore spent the reserve for deletes |
| [RUDDER3](rudder3-journal-beside-another-deletion.md) | A restore still brought back SQLite's journal, if another file went just after a commit |
| [RUN5](run5-restore-in-two-steps.md) | After a restore of one file of a removed tree, that of the tree brought back what had been deleted earlier |
| [RUN6](run6-hidden-tree-loses-its-path.md) | `rm -rf` on a native mount lost the whole tree's path in the trash, if one of its files was open |
| [RUN7](run7-restore-killed-at-its-end.md) | A restore that was killed in its last step was undone by running it again |
| [RUN12](run12-whole-trash-in-memory.md) | Listing or restoring one file held its project's whole trash in memory |
| [RUN14](run14-projects-nest.md) | Projects could come to be nested, and the outer one's trash did not hold in the inner |
| [SILT4](silt4-restore-refused-after-a-restore.md) | Once a tree had been restored from `NAME.not-removed-*`, later restores of its path were refused |
| [SILT5](silt5-trash-list.md) | `trash list` showed 0 B for a file with other names, and a directory's key with two slashes |
| [SKIFF2, SKIFF4, BILGE5](skiff2-restore-run-again-later.md) | A restore that was run again later lost a key, or its path, and the trash's list left out what it kept |
| [SKIFF3](skiff3-chosen-files-lose-their-path.md) | A restore that was run again left out files whose directory had gone, and succeeded |
| [SPADE1, SPADE3, SPADE5](spade1-hidden-directory-takes-a-newer-path.md) | A directory that a mount had hidden took the place of a newer one in a restore |
| [SPADE2](spade2-aside-hides-later-deletes.md) | Once a tree had come back aside, a restore of its path passed over all later deletes |
| [SPADE7](spade7-full-trash-of-hard-links.md) | With full metadata, `trash empty` and `trash restore` hung on a removed tree of hard links |
| [THOLE1](thole1-two-restores-share-hard-links.md) | A restore left out files that another had brought back under other names |
| [THOLE2](thole2-before-leaves-out-its-own-work.md) | Run again after its path was removed, a restore with `--before` gave a part, or two versions |
| [THOLE3](thole3-abandoned-restore-replaces-newer-files.md) | An abandoned restore with `--replace` put older files over a tree that was removed later |
| [THOLE4](thole4-taken-for-an-older-version.md) | A restore left out files of a directory that had once been restored in two steps |
| [THOLE5](thole5-listing-misses-a-name-that-moves.md) | A restore missed files that `trash empty` was handing over to its path |
| [TILLER3](tiller3-restore-leaves-a-live-log.md) | The fix of WEEK1 left a database's live log in the trash, and the restore succeeded |
| [TREE1](tree1-restore-stops-at-long-paths.md) | A restore silently left out all that lay below 4 KiB of path |
| [TREE2](tree2-restore-of-a-tree-put-back-in-part.md) | A tree could not be restored as it was, if one of its files was written after its removal |
| [TREE3](tree3-lost-and-found-ends-listings.md) | A project's `lost+found` made every listing of its bucket fail |
| [TREE5](tree5-old-directory-key-comes-back.md) | Restoring one file brought back a directory key that had been deleted earlier |
| [TREE6](tree6-restore-into-a-renamed-project.md) | A restore still nested projects |
| [TREE7](tree7-copy-over-a-linked-file.md) | `cp -p` over a file of a removed tree was acked and deleted, if the file had ever had another name |
| [TREE8](tree8-tool-skips-the-trash.md) | While a project was being added, `shoal rm` deleted a file for good |

### `fs`: snapshots and clones

| ID | What went wrong |
|---|---|
| [DEEP1](deep1-snapshots-unmeasured-after-an-outage.md) | After an outage, the held limit was off, and snapshots' figures stood still for 50 times its length |
| [DIFF1](diff1-diff-of-a-renamed-project.md) | `snapshot diff --objects` left out changed links if its project was renamed meanwhile |
| [EXPORT5](export5-project-brings-its-past-into-an-export.md) | A project that was moved into an export showed its past there |
| [FROZEN3](frozen3-freeing-cloned-parts-takes-the-cube.md) | Freeing an object of cloned parts took the cube of its size, and held up other freeing |
| [FROZEN4](frozen4-clone-of-known-damage.md) | A clone of bytes that were known to be lost was acked, and replaced a sound object |
| [FROZEN5](frozen5-link-into-a-snapshot.md) | S3 found nothing through a symbolic link into a snapshot |
| [FROZEN7](frozen7-clone-of-a-tree-that-has-left-its-path.md) | `shoal clone` succeeded with a part of a tree that had left its path |
| [KIN3](kin3-download-of-a-fragmented-clone.md) | Downloads of a fragmented clone took twice a front-end's bound of memory |
| [KIN4](kin4-emptied-file-holds-its-base.md) | A file that was emptied as its front-end stopped held its old bytes for good |
| [PUB1, KIN8, CLEAT4](pub1-missing-snapshot-lists-as-empty.md) | Over S3 a deleted snapshot listed as empty, and a paged listing ended early or mixed two |
| [SNAP1](snap1-prefix-grant-reads-a-moved-directorys-past.md) | A grant of a prefix reached what a snapshot had elsewhere |
| [SNAP2](snap2-clone-newer-than-its-condition.md) | A conditional copy could have bytes that its source's ETag did not stand for |
| [SNAP3](snap3-attributes-of-clones.md) | Cloned directories became setgid, and the clone of a busy file reported too few blocks |
| [SNAP4](snap4-copy-file-range-clones-at-the-wrong-times.md) | `copy_file_range` cloned a few bytes, and copied a whole file that it had cloned |
| [SNAP6](snap6-resent-clone-is-declined.md) | A CLONE that had taken effect could be declined, and a denied one could take effect |
| [SPEC5](spec5-copied-clone-stores-its-holes.md) | A clone that had to be copied stored its holes as zeros |
| [WEEK4](week4-key-older-than-its-snapshot.md) | A snapshot that was made again kept old dates, so `aws s3 sync` kept old bytes |

### `project`, `fair`, `flow`

| ID | What went wrong |
|---|---|
| [TALLY3](tally3-change-during-a-slow-count.md) | A project's usage stayed wrong after a slow round of counts |
| [TALLY2](tally2-adoption-is-not-resumed.md) | A project stayed "counting" for as long as front-ends kept dying |
| [ADMIN4](admin4-file-leaves-its-project.md) | A file stopped counting when its name outside the project was renamed |
| [ADMIN7](admin7-upload-before-its-project.md) | An upload that was begun before `project add` had no quota |
| [AUDIT10](audit10-link-during-adoption.md) | While `project add` ran, a hard link within the tree failed with EXDEV |
| [HOARD2, HOARD5, HOARD6](hoard2-number-of-files.md) | No quota limited the number of files, so one team could fill the metadata |
| [HOARD4](hoard4-puts-that-have-not-ended.md) | PUTs that had not ended counted towards no quota |
| [ROOM8](room8-links-at-the-quota.md) | A project that was over its quota could go on making hard links, and adding tags |
| [AUDIT11](audit11-extend-after-a-move.md) | A file that was moved into a full project could be extended past its quota |
| [BUCKET2 to BUCKET4](bucket2-limits-and-turns.md) | Parts escaped a limit of rate, and a limited project held up the listings and completions of others |
| [FATHOM3](fathom3-truncating-create-at-the-quota.md) | At its project's quota, a CREATE that would truncate a file got `NFS3ERR_DQUOT` |
| [FS5](fs5-no-trash-during-adoption.md) | Until `project add` had reached them, files had no trash, and one deep tree made that permanent |
| [FS10, SEC13](fs10-sparse-files-and-quotas.md) | Eight sparse files turned a project's quota off |
| [FS18](fs18-leftovers-outside-the-quota.md) | Leftovers in `/lost+found` could be written with no quota |
| [LOG18](log18-two-keys-hold-a-share.md) | Two access keys can hold a part of a front-end's memory |
| [RECORD4](record4-new-quota-and-sparse-files.md) | For 2 s, a new quota did not bound sparse files |
| [SEC12](sec12-slow-documents.md) | One key with two slow connections stopped every listing, completion and batch delete on a front-end |
| [SEXTANT1](sextant1-limit-stops-other-downloads.md) | One project's limit of bandwidth stops other projects' S3 downloads |
| [SEXTANT2](sextant2-wrong-projects-queue.md) | On one mount, a project with no limit can run at the pace of another project's limit |
| [SEXTANT5](sextant5-waiting-calls-fill-memory.md) | Thousands of a limited project's small NFS calls slow every other client of their front-end |
| [TREE4](tree4-quota-refuses-an-empty-project.md) | A project that was empty got EDQUOT |

### `lock`

| ID | What went wrong |
|---|---|
| [DOOR3](door3-unlocks-fill-the-metadata.md) | A reader that holds no lock could stop all locking |
| [GUEST4](guest4-ranges-of-an-earlier-boot.md) | Ranges that were locked before a reboot were never released |
| [LOG19](log19-locks-through-many-front-ends.md) | A client of very many front-ends can use up the room for locks |
| [MOUNT13](mount13-locks-of-one-address.md) | One client of a read-only export could stop all locking in the cluster |

### `nfs`

| ID | What went wrong |
|---|---|
| [APP10](app10-directory-leaves-its-export.md) | The handle of a directory outlived its move out of an export |
| [BERTH1](berth1-reboot-reported-through-a-balancer.md) | Anybody could report a reboot through the balancer |
| [CLIENT5](client5-neighbouring-bytes.md) | Linux clients that wrote neighbouring bytes put zeros over each other's |
| [CUDDY2](cuddy2-warning-outlasts-its-file.md) | Over Linux before 6.10, a CREATE could pass for the second try of an earlier one |
| [EDGE5](edge5-portmapper-answers-from-elsewhere.md) | Through a floating address, a client with a firewall kept its locks after a reboot |
| [EXPORT1](export1-resent-create-truncates.md) | A resent CREATE made Linux truncate newer bytes |
| [EXPORT2](export2-libnfs-processes-taken-for-each-other.md) | One libnfs process's calls passed for another's, and were acked but not done |
| [EXPORT3](export3-killed-waiter-keeps-its-lock.md) | A waiter that was killed kept its NLM lock for good |
| [EXPORT4](export4-rename-onto-an-open-file.md) | On Linux's NFS client, a rename onto an open file is two steps. No server can prevent it |
| [EXPORT7](export7-resent-remove-gets-estale.md) | A resent REMOVE got ESTALE, and Linux removed a newer file |
| [FROZEN1](frozen1-snapshot-shares-the-live-files-locks.md) | A lock in a snapshot was taken on the live file, and was never released if the snapshot had been deleted |
| [GUEST7](guest7-write-protected-file.md) | From Linux 6.12, `echo new >file` destroyed its owner's write-protected file |
| [GUEST8](guest8-second-try-behind-a-balancer.md) | Behind the shipped HAProxy, Linux 6.12 with `nconnect` could not open existing files with `O_CREAT` |
| [HALYARD7](halyard7-resent-create-skips-truncation.md) | Over Linux before 6.10, a resent CREATE left the tail of another client's file |
| [KIN2](kin2-snapshot-keeps-a-directory-in-its-export.md) | A snapshot's handle revived a directory that had left its export |
| [LIMIT2](limit2-exports-behind-a-balancer.md) | Behind the shipped balancer, exports' rules by network were void |
| [LIMIT4, LIMIT5](limit4-printed-mounts.md) | The recommended mount missed replacements, and the printed one's locks excluded nobody |
| [LOG1](log1-store-that-is-never-sent.md) | Linux 6.1's NFS client never sends a store into a mapping. No server can prevent it |
| [MOUNT3](mount3-nlm-owners-by-address.md) | Two processes of one Linux client held the same exclusive lock |
| [MOUNT6](mount6-held-write.md) | A WRITE that the mount had given up overwrote its later, acked writes |
| [NAMES7](names7-like-calls-from-one-address.md) | Like calls from one address starved each other |
| [OPS1](ops1-unstable-writes-flag.md) | With `--unstable-writes`, Linux's `close` returned 0 for bytes that the cluster did not have |
| [SHEAR3](shear3-repeated-create-of-a-removed-file.md) | A repeated CREATE got `NFS3ERR_ROFS`, if its file had been removed |
| [SILT3](silt3-export-of-a-renamed-directory.md) | `export add` withdrew the export of a renamed directory without a word |
| [SPADE4](spade4-tar-fails-on-hidden-files.md) | `tar` and `cp -a` failed on other Linux machines while any file of the tree was unlinked and open |
| [USER5](user5-sendfile-stays-stale.md) | `sendfile` and `copy_file_range` gave old bytes without limit, and a short file under a lock |
| [USER6](user6-create-skips-truncation.md) | Over Linux's NFS client, overwriting another client's file left its tail |
| [WIRE1](wire1-correct-lock-files-refused.md) | Correct programs with lock files got ESTALE |
| [WIRE2](wire2-refused-lock-drops-an-older-one.md) | A refused lock dropped one that its owner already held |

### `s3`, `access`, `lifecycle`

| ID | What went wrong |
|---|---|
| [APP6](app6-create-bucket-races-a-delete.md) | An owner's CreateBucket that raced a DeleteBucket was told that the name was another user's |
| [APP8](app8-private-in-a-public-bucket.md) | In a public bucket, an object that was put as `private` was public |
| [APP9](app9-sigv2-lists-everything.md) | A URL of SigV2 listed the whole bucket, and for any time |
| [APP11](app11-conditions-guess-an-md5.md) | A condition tested guesses at the MD5 of a file that its caller could not read |
| [BRINE2](brine2-upload-of-a-moved-bucket.md) | The runbook's abort failed for an upload whose bucket had been moved |
| [BUCKET1, BUCKET14](bucket1-revoked-key-outlasts-its-turn.md) | A revoked key went on deleting and listing, if its requests were waiting their turn |
| [BUCKET5](bucket5-long-field-name.md) | One long parameter stalled a front-end for everybody |
| [BUCKET6, BUCKET12](bucket6-presigned-checksums.md) | The holder of a presigned URL could switch off its checksum, and its SHA-256 was ignored |
| [BUCKET8](bucket8-replaced-link-opens-a-file.md) | Copying a link onto itself made a private file public |
| [BUCKET9, KIN7, PUB6](bucket9-three-slight-answers.md) | Two dates of expiry were wrong, an aborted upload listed as empty, and the top of a grant got 403 |
| [BUCKET11, BUCKET15](bucket11-two-wrong-answers.md) | An acked DELETE below a link left its key, and a listing of snapshots missed a delimiter |
| [CLIENT2](client2-old-metadata-on-new-bytes.md) | A file that was rewritten over NFS kept the old object's mtime and MD5, so backups skipped it |
| [CLIENT3](client3-last-modified-goes-back.md) | A key's `Last-Modified` went back when a file was renamed over it |
| [CLIENT4](client4-listing-marker.md) | One name that XML cannot carry made a listing skip other keys, or never end |
| [CREW6](crew6-grants-dropped-in-silence.md) | Two commands dropped a key's grants in silence |
| [CREW7](crew7-one-key-stops-expiry.md) | One object that could not be expired kept all later ones from expiring |
| [CUDDY3](cuddy3-chunks-stored-with-framing.md) | An aws-chunked body that was not signed as one was stored with its framing |
| [CUDDY4](cuddy4-conditions-that-were-ignored.md) | Some conditions of a PUT or a DELETE were ignored |
| [DEEP1](deep1-expiry-rests-after-an-outage.md) | After an outage, lifecycle rules rested for a hundred times its length |
| [EDGE9](edge9-javascript-presigned-put.md) | PUTs to URLs that the JavaScript SDK presigns by default were refused |
| [FIELD1](field1-ignored-fields.md) | Headers and parameters were ignored, and some answers differed from Amazon's |
| [FS7](fs7-paused-expiry.md) | A paused expiry deleted a file that had been moved to safety |
| [FS11](fs11-miswritten-lifecycle-filter.md) | A lifecycle filter that was miswritten expired the whole bucket |
| [KNOWN12](known12-put-if-absent-replaces-a-link.md) | `If-None-Match: *` destroyed a symbolic link |
| [LIMIT15, SOCKET1, CLEAT1, CLEAT3](limit15-winner-told-that-it-lost.md) | The winner of a conditional write was told by its retry that it had lost |
| [LIMIT20](limit20-unknown-host-names.md) | Under a domain that was not listed, a request acted on another bucket |
| [MAST1, YARD4](mast1-tags-of-hard-links.md) | A lifecycle rule by tag deleted the hard links of a key that had been tagged |
| [PLUS1](plus1-plus-in-a-name.md) | A move of `cat 1.jpg` copied `cat+1.jpg`, and deleted the source |
| [SEC3](sec3-strangers-as-nobody.md) | Requests with no signature read the private files of every client's root |
| [SEC7](sec7-moved-directory-stays-shared.md) | A directory that was moved out of a shared bucket stayed shared |
| [SEC11](sec11-waiting-gets-hold-maps.md) | GETs that waited for the budget held their file's map, for which nobody paid |
| [SEC14](sec14-put-changes-the-group.md) | A PUT over a file of another group opened it to the key's own group |
| [SEC15](sec15-long-links.md) | A HEAD through 40 long links held megabytes, and paid for 32 KiB |
| [SHEAR2](shear2-repeated-completion-may-not-read.md) | A repeated CompleteMultipartUpload got `NoSuchUpload` if its key could not read the object |
| [SILT7](silt7-expect-with-a-capital.md) | A signed `Expect: 100-Continue` got 403 through the shipped balancer |
| [SPADE6](spade6-write-only-key-guesses.md) | A key with only `write` could test guesses at an object's MD5 |
| [TARDY3](tardy3-signed-expect.md) | A PUT that signed its `Expect` header got 403 through the shipped balancer |
| [TRANSOM1](transom1-key-becomes-a-prefix.md) | A backup into a directory fails once a key has become a prefix, or the reverse |
| [TRANSOM2](transom2-empty-etag-in-a-batch.md) | DeleteObjects takes an empty ETag for no condition |
| [VHOST1](vhost1-virtual-host-taken-for-a-path.md) | A virtual-hosted request to an unconfigured domain acted on another bucket |
| [VHOST2](vhost2-bucket-shuts-out-a-host.md) | A new bucket shut out the clients of a host name that began with its name |
| [WIRE4](wire4-retry-refused-by-its-own-bytes.md) | The retry of a large conditional PUT was refused by the quota that it had filled |
| [WRITE3](write3-completion-from-fewer-parts.md) | A second completion that named fewer parts was acked, and not carried out |

### `arrival`

| ID | What went wrong |
|---|---|
| [FENCE2](fence2-packets-lost-during-a-stop.md) | A paused machine whose clock went on still overwrote newer data |
| [HEART1](heart1-retransmission-after-a-cut.md) | A request that the network held for over 5 s overwrote newer data |
| [HEART2](heart2-full-accept-queue.md) | Requests behind a frozen front-end's full accept queue counted as new |
| [KNOWN7, AUDIT4, FENCE6](known7-behind-a-closed-window.md) | Requests that waited behind a front-end's closed window counted as new |
| [LULL1](lull1-back-off-through-two-cuts.md) | A PUT that TCP held through two cuts overwrote a newer one |
| [LULL2](lull2-one-way-cut.md) | A cut of the front-end's packets alone went unnoticed, and a call that it held overwrote newer data |
| [PUNT1](punt1-packet-that-ends-a-stall.md) | A client that read on after a pause hid the loss of its request, which overwrote newer data |
| [PUNT2](punt2-loss-between-window-probes.md) | The loss of a request went unnoticed while its client had stopped reading |
| [SKIFF1](skiff1-two-pauses-of-a-machine.md) | After two pauses of a front-end's virtual machine, a held PUT overwrote a newer one |
| [SURF1](surf1-large-packets-are-lost.md) | A request whose large packets are lost for seconds overwrites newer data |
| [TIDE1, YARD5](tide1-cut-before-the-first-probe.md) | A brief cut went unnoticed just after a port's first connection |
| [YAWL1](yawl1-sieve-drops-a-window-update.md) | A client that had paused in reading waited as long again for its replies |
| [YAWL2](yawl2-sieve-resets-a-client-that-probes-its-path.md) | A client that finds a wrong MTU by itself could never write |

### `floating`

| ID | What went wrong |
|---|---|
| [EDGE2](edge2-two-holders.md) | A floating address was taken from a holder that served again |
| [GUEST5](guest5-firewall-drops-the-prompt.md) | A client with a firewall was not told that its front-end's address had moved |
| [KEDGE1](kedge1-monitor-draws-addresses.md) | A monitor drew floating addresses to a front-end that was cut off |
| [LIMIT30](limit30-floating-without-a-check.md) | By default, floating addresses could stay with a front-end that was cut off |
| [RIM2](rim2-addresses-moved-to-the-cut-off.md) | On a routed network, all floating addresses moved to a front-end that was cut off |

### `mount`

| ID | What went wrong |
|---|---|
| [APP2](app2-writers-are-asked-at-each-sending.md) | A program that was exiting when its job was killed overwrote the job's rerun |
| [APP3](app3-mapped-pages-of-a-killed-program.md) | The mapped pages of a killed program overwrote the job's rerun |
| [APP5](app5-cached-name-in-a-private-directory.md) | With `cache`, a user read a file in another's private directory |
| [APP7](app7-syncfs.md) | `syncfs` returns while the mount still holds the bytes |
| [APP12](app12-lock-destroys-a-mapped-byte.md) | A lock destroyed a byte that a mapping had just stored |
| [APP13](app13-page-read-beyond-the-kernels-size.md) | A mapping's write-back put zeros over what another machine had appended |
| [APP14](app14-fatal-signal-after-a-handled-one.md) | After a handled signal, SIGTERM no longer ended a wait |
| [APP15](app15-store-beyond-the-kernels-size.md) | A synced store was dropped, and rights were judged by an old mode |
| [APP16](app16-kill-drops-anothers-pages.md) | A kill during an outage dropped a living process's mapped pages |
| [APP17](app17-cached-directory-made-again.md) | With `dir-cache`, a directory that was made again could not be listed |
| [APP18](app18-killed-with-many-files.md) | A killed program with many open files overwrote the job's rerun |
| [APP19](app19-exit-status-without-the-bytes.md) | A program exited with 0, and its bytes were dropped because another was killed |
| [APP20](app20-detached-job-under-an-flock.md) | A job that was detached under a living holder's `flock` was not fenced |
| [APP21](app21-check-spoils-a-stat.md) | The mount's own check of open files made `lseek` to the end return an old size |
| [ASTRAY1](astray1-moved-directory-is-not-found.md) | `cp -r` into a directory that another machine had moved overwrote other files, and exited with 0. Also KEEL7 and NATIVE2 |
| [BOOM1](boom1-unmount-loses-mapped-pages.md) | Before Linux 6.16, an unmount lost the pages that a `munmap` had just begun to write |
| [BOOM2](boom2-own-hidden-name-is-listed.md) | A native mount listed its own `.shoal-unlinked-*` |
| [BOOM3](boom3-unused-late-refusal.md) | A late refusal that was left unused refuses a rightful call |
| [BRIM1](brim1-blocks-land-beyond-a-refused-one.md) | A mount's blocks landed beyond one that was refused, and readers found zeros |
| [CUDDY5](cuddy5-unlink-hides-a-directory.md) | An `unlink` on a native mount can hide a directory that has just taken the name |
| [DOCK1, DOCK2](dock1-living-directory-split-in-two.md) | A directory that had been moved aside was split in two |
| [DOCK3](dock3-page-refused-for-its-own-version.md) | A mapped page was dropped for its own earlier version |
| [DOCK4](dock4-zeros-from-a-growing-file.md) | A program with a writable mapping read zeros from a growing file |
| [DOCK5](dock5-failed-write-undoes-a-truncation.md) | A failed write through `io_uring` undoes another machine's truncation |
| [DOCK7](dock7-killed-reader-waits-for-a-connection.md) | A killed reader waited for a connection to a frozen front-end |
| [EDGE4](edge4-mount-from-a-floating-address.md) | A native mount on a front-end's machine hung when a floating address moved |
| [EDGE6](edge6-mount-through-a-balancer.md) | A native mount whose export admitted only a balancer was refused |
| [EDGE10](edge10-mount-a-stacks.md) | Each `mount -a` stacked another native mount on the directory |
| [FENDER1](fender1-appends-stay-with-a-slow-front-end.md) | Appends never left a slow front-end. It came with the fix of SOCKET3 |
| [FINAL1](final1-exiting-child-of-a-killed-job.md) | An exiting child of a killed job overwrote a newer file |
| [FOAM1](foam1-following-a-move-stalls.md) | A fix for `..` held up a native mount's renames |
| [FOAM2](foam2-cached-link-to-a-removed-directory.md) | With `cache`, a file behind a link that had been repointed was not found |
| [FOAM3](foam3-late-refusal-is-got-round.md) | A late refusal let callers below a private directory |
| [FUSE1](fuse1-save-into-hidden-directory.md) | After `rm -r out; mkdir out`, another machine's files went into the old directory |
| [FUSE2](fuse2-padding-over-an-append.md) | A dirty mapping wrote zeros over what another machine had appended |
| [FUSE3](fuse3-killed-child-disowns-parents-bytes.md) | A child that was killed in an outage made its living parent lose its bytes |
| [FUSE5](fuse5-size-after-a-truncation.md) | After another machine truncated a file, `sendfile` stayed short, and an append's position was too high |
| [FUSE7](fuse7-pages-of-a-removed-file.md) | The mount emptied the mapping of a file that had been removed elsewhere |
| [GAFF1](gaff1-open-waits-for-the-mount-point.md) | Before Linux 6.16, an `open` for reading and writing could hang on the way to the mount's own directory |
| [GROMMET1](grommet1-same-rename-twice.md) | Two machines that made the same rename were both told that they had |
| [GROMMET2](dock5-failed-write-undoes-a-truncation.md) | A true `ftruncate` gets EIO if the mount cannot tell it from the kernel's own |
| [GROMMET2](grommet2-refused-truncation.md) | An `ftruncate` to the size that the kernel knows can get EIO |
| [GUEST1](guest1-failed-asynchronous-write.md) | An asynchronous write that failed cut off what other machines had saved |
| [GULL2](gull2-refused-lookup-drops-entry.md) | On Linux 6.1, a refused `stat` by root took the path from another user's directory |
| [HALYARD1](halyard1-unlock-of-a-cached-file.md) | With `cache`, an unlock through a read-only descriptor did not flush mapped pages |
| [HALYARD2](halyard2-closed-file-is-hidden.md) | A file that had been closed before it was deleted was in the trash under a hidden name |
| [HALYARD3](halyard3-refused-release.md) | A lock whose release had been refused once stayed held after its holder had ended |
| [HALYARD4](halyard4-replaced-directory-over-the-quota.md) | Over its quota, a rename over a directory of unlinked, open files gets ENOTEMPTY |
| [HALYARD6](halyard6-open-behind-a-last-close.md) | In an outage, a killed `open` waited behind the last close of an unlinked file |
| [HALYARD9](halyard9-resent-link-empties-a-cached-file.md) | With `cache`, a resent `link` made the mount's own file read as empty |
| [HALYARD10](halyard10-replaced-directory-in-the-trash.md) | After a rename over its directory, an unlinked, open file loses that directory in the trash |
| [KEEL7](keel7-rename-of-a-moved-directory.md) | A mount cannot rename a directory that another machine has moved |
| [KERN2](kern2-unlock-drops-pages.md) | The unlock of an unrelated file lost bytes that were being read into a mapping. It came with the fix of LIMIT8 |
| [KERN3](kern3-old-file-read-and-new-one-changed.md) | With `dir-cache`, `mv` and `sed -i` read a renamed directory's file, and then destroyed its successor's. It came with the fix of WEEK2 |
| [KERN4](kern4-link-in-a-renamed-directory.md) | With `dir-cache`, a symbolic link in a renamed directory still led changes to its old target. It was a gap in the fix of WEEK2 |
| [KERN5](kern5-unlock-recalls-no-lease.md) | The next holder of a lock file found old bytes in its mapping. It was a gap in the fix of LIMIT8 |
| [KERNEL2](kernel2-cached-count-of-links.md) | With `cache`, a file kept a link that the same mount had removed |
| [LAST1, LAST2](last1-store-into-former-padding.md) | A store into what had been a page's padding was skipped, or took seconds |
| [LEAD1](lead1-append-after-a-short-one.md) | An append that followed a short one got EIO. It came with the fix of LIMIT9 |
| [LEAD2](lead2-path-that-cannot-be-checked.md) | With `dir-cache`, a path that could not be checked was trusted. It was a gap in the fix of WEEK2 |
| [LEAD3](lead3-unseen-caller-let-through.md) | With `dir-cache`, a caller that the mount could not see changed a renamed directory. It was a gap in the fix of WEEK2 |
| [LIMIT12](limit12-clock-trusted-by-default.md) | A virtual machine that hid its hypervisor trusted its clock, and could use old directories after a pause |
| [LIMIT24](limit24-untraced-append-overwrites.md) | On a mount that may not trace, a write with `RWF_APPEND` overwrote another machine's bytes after `O_TRUNC` |
| [LOCKSTEP1](lockstep1-corrections-in-step-with-a-writer.md) | Beside a busy writer, an `open` was refused by a mode that another machine had changed |
| [MOOR1](moor1-bytes-of-a-program-that-ends.md) | A program that ended without `close` lost its last bytes, with no fault |
| [MOOR2](moor2-zeros-after-a-lookup.md) | Zeros that a mapping stored were dropped after a lookup |
| [MOOR3](moor3-writers-without-memory.md) | Writes through a loop device were taken for those of a program that had ended |
| [MOOR4](moor4-appends-through-old-front-ends.md) | An append fails with EIO when a front-end of an earlier build is lost |
| [MOOR5](moor5-writes-before-linux-6-6.md) | Before Linux 6.6, a mapping missed a write that had been synced, and undid it |
| [MOOR6](moor6-zeros-before-linux-6-6.md) | Before Linux 6.6, a reader found zeros in a file that its own machine was writing |
| [MOOR7](moor7-appends-before-linux-6-6.md) | Before Linux 6.6, readers saw an append where it never was |
| [MOOR9](moor9-late-write-back.md) | On Linux 6.12, a mapping undid a write that had been synced |
| [MOOR10](moor10-unlock-before-write-back.md) | Before Linux 6.16, a lock was released before its mapped pages had been written |
| [MOUNT2](mount2-dead-programs-writes.md) | The writes of a program that had died landed later, over a newer file |
| [MOUNT4](mount4-hidden-files-leave-a-private-directory.md) | `rm -r` of a private directory published the files in it that were still open |
| [MOUNT7](mount7-colleagues-replaced-file.md) | Replacing a colleague's file killed its readers on the same mount |
| [MOUNT8](mount8-mapping-stays-stale.md) | A mapping stayed stale after `stat`, if the file's size and mtime were as before |
| [MOUNT9](mount9-cache-misses-own-changes.md) | With `cache`, a mount missed its own changes, and a lock did not make a file current |
| [MOUNT10](mount10-late-report-of-a-close.md) | A closed file's lock was held against its own machine, and OFD ranges could stay held |
| [MOUNT11](mount11-inherited-flock.md) | A job that inherited an `flock` was not fenced, once the shell that took it had ended |
| [MOUNT14](mount14-lock-on-the-last-byte-but-one.md) | A lock on byte 2⁶³-2 was taken to reach the end of the file |
| [MOUNT15](mount15-tail-reads-zeros.md) | `tail -f` read zeros that nobody wrote |
| [MOUNT16](mount16-fatal-signals.md) | Some fatal signals did not end the wait for a front-end |
| [MOUNT17](mount17-sigterm-unmounts-successor.md) | SIGTERM to a mount that had been detached unmounted its successor |
| [NATIVE4](native4-old-names-of-files.md) | With `cache`, a listing brought an old name back, and a save overwrote another file. Also GROMMET1 and NATIVE8 |
| [NATIVE5](native5-own-blocks-drop-later-ones.md) | With write-behind, a background job exited with 0, and kept 3 of its 70 MiB |
| [PAUSE1](pause1-lease-outlasts-a-hidden-pause.md) | A directory's lease outlasted a pause that a hypervisor hid |
| [PLUG1](plug1-last-closes-wait-for-pages.md) | Programs that closed their lock files together deadlocked the native mount. It came with the fix of LIMIT8 |
| [PLUG2](plug2-torn-append-after-a-lost-reply.md) | A torn append was acked when a front-end was killed. It was a gap in the fix of LIMIT9 |
| [PLUG4](plug4-open-file-changed-by-an-old-path.md) | With `dir-cache`, `truncate` by a path emptied a file in a renamed directory, if any program had that open. It was a gap in the fix of WEEK2 |
| [PLUG5](plug5-rename-moves-a-stale-entry.md) | With `dir-cache`, the new name of a renamed directory showed another directory's files |
| [PUB3](pub3-no-holes-for-lseek.md) | `lseek` found no holes, so `tar -S` of a sparse TiB would have taken days |
| [RECORD7](record7-recall-starts-again.md) | A dead mount's map lease never ended for a client that resent its call within 5 s |
| [RIM3](rim3-mount-through-a-tunnel.md) | A native mount could not be made through a tunnel |
| [ROOM5, RECORD3](room5-limit-costs-a-mount-its-locks.md) | One project's limit of rate cost a mount its locks and open files in another |
| [SHORT1](short1-two-truncations-wait-for-each-other.md) | Two mounts with unsaved stores shorten one file at once, and wait for each other |
| [SOCKET2](socket2-limit-fails-a-mounts-saves.md) | A low limit of bandwidth could make a native mount's saves fail with EIO |
| [SOCKET3](socket3-large-appends-tear-each-other.md) | With no fault, large appends from several native mounts tore each other, and got EIO. It was a gap in the fix of LIMIT9 |
| [SPINDRIFT1](spindrift1-last-closes-start-processes.md) | Last closes on a native mount started processes without limit |
| [SPRAY1](spray1-unlock-after-munmap.md) | Before Linux 6.6, an unlock after munmap did not wait for the pages |
| [SPUME1](spume1-rename-races-the-last-close.md) | A rename over an empty directory got ENOTEMPTY if its unlinked file was closed meanwhile |
| [SPUME2](spume2-zeros-after-a-create.md) | Zeros that a mapping stored were dropped after a create had found the file there |
| [SPUME3](spume3-living-file-with-no-links.md) | A native mount showed no links for a file that another machine had just renamed |
| [SPUME4](spume4-locks-that-did-not-wait.md) | Before Linux 6.16, two more ways to release a lock did not wait for its mapped pages |
| [SPUME5](spume5-exit-gives-up-a-front-end.md) | Behind a slow link, a program that merely ended made a native mount give up a healthy front-end |
| [SPUME6](spume6-kill-leaves-hidden-names.md) | A program that was killed in an outage left `.shoal-unlinked-*` behind |
| [SWELL1](swell1-worker-of-io-uring.md) | The bytes of a read through `io_uring` were written over a mapped file |
| [SWELL2](swell2-extension-with-a-dirty-page.md) | An `ftruncate` that extended a file with a dirty page waited, and showed zeros meanwhile |
| [SWELL4](swell4-page-read-for-nobody.md) | In an outage, a killed writer waited for a page that was being read for nobody |
| [TALLY1](tally1-link-after-an-unlink.md) | A living file could not be linked just after it had lost another name |
| [TILLER2](tiller2-one-path-with-a-wrong-mtu.md) | One front-end behind a wrong MTU stopped a native mount's writers |
| [TOOL8](tool8-address-passes-to-another-cluster.md) | A mount gave ESTALE when a front-end's address passed to another cluster |
| [USER2](user2-write-under-a-mapping.md) | On one mount, a `write` and `fsync` was lost to a mapping of its page |
| [USER4](user4-reader-of-a-replaced-file.md) | On one mount, a rename over a file killed a reader that had just opened it |
| [WEEK2](week2-changes-through-a-stale-path.md) | With `dir-cache`, writes and `rm -rf` went into a directory that another machine had renamed. Also LOG17 |

### `csi`

| ID | What went wrong |
|---|---|
| [SPEC1 to SPEC3](spec1-pods-share-an-unsuitable-mount.md) | A pod got another pod's rights, options or directory |
| [SPEC7, SPEC8](spec7-restores-of-volumes.md) | A snapshot refused the size that its volume had, and the failure of a long restore was never told |
| [WIRE3](wire3-restarted-driver-shares-no-mount.md) | After a restart of the CSI driver, each new pod got a mount of its own |

### `fsck`

| ID | What went wrong |
|---|---|
| [ANVIL1](anvil1-fsck-after-a-crash.md) | `fsck` said "degraded" after a plain crash under load |
| [BILGE6](bilge6-loop-that-never-was.md) | `fsck` found a loop that never was |
| [CUDDY7](cuddy7-fsck-while-drives-are-lost.md) | `fsck` calls sound files damaged while three drives that may return are lost |
| [FROZEN6](frozen6-fsck-misjudges-clones.md) | `fsck` called a sound clone damaged, and missed a lost one that only a snapshot had |
| [HELM1](helm1-fsck-during-an-outage.md) | fsck called sound files damaged after a short outage |
| [HELM4](helm4-damaged-part-has-no-name.md) | fsck could not name a damaged part of an unfinished upload |
| [HELM5](helm5-fsck-miscounts-a-busy-directory.md) | fsck miscounted the subdirectories of a busy directory, and "repaired" the count |
| [KEEPER3](keeper3-fsck-names-sound-files.md) | `fsck` named a sound live file as damaged, if a snapshot or a clone had its old bytes |
| [LIMIT16](limit16-old-drive-called-clean.md) | `fsck` called a drive that was rolled back clean |
| [RUN13](run13-damaged-file-in-the-trash.md) | A damaged file in the trash kept status at DAMAGED, and fsck gave it no path |
| [SEXTANT4](sextant4-damage-that-only-fsck-has-seen.md) | With three drives at fault, what `fsck` has just named as damaged can still be completed or cloned |
| [SHEET4](sheet4-repair-leaves-the-times.md) | `fsck --repair` changed directories without moving their times |
| [SIZE5](size5-fsck-needs-memory-for-each-file.md) | `shoal fsck` could not be run on billions of files |
| [SNAP5](snap5-fsck-names-one-of-several-clones.md) | `fsck` named only one of the files that shared damaged bytes |
| [WRITE1](write1-repair-with-records-missing.md) | `fsck --repair` acted although pages were missing, and tidying up then destroyed files |

### `admin`, `cmd/shoal`

| ID | What went wrong |
|---|---|
| [ADMIN6](admin6-replace-called-a-live-enclosure-removed.md) | `shoal replace enc2` said that enc2 was removed, while it was in use |
| [ADMIN9](admin9-drain-estimate.md) | With drives of two sizes, `drain` foretold 73%, and left the cluster full |
| [CREW3](crew3-drain-of-a-silent-enclosure.md) | A drain that lacked room was accepted while its enclosure restarted |
| [DRIVE3](drive3-replacement-too-small.md) | A replacement that was too small left status saying "wait a moment" for ever |
| [EDGE7](edge7-balancer-cuts-a-drain.md) | The shipped HAProxy cut the transfers that a stopping front-end would have finished |
| [FULL3](full3-full-but-for-two-segments.md) | Status said `SPACE_LOW` while writes were being refused |
| [GROUP1](group1-second-replace-drained-the-new-drives.md) | `shoal replace enc1`, interrupted and run again, drained the new drives too |
| [HELM3](helm3-reports-of-drain-and-grow.md) | Drain and grow reported what had not happened |
| [HULL2](hull2-one-server-under-two-names.md) | One server under two names passed for two |
| [HULL3](hull3-healthy-without-spare-room.md) | Status exited with 0 while only one more drive could go |
| [LIMIT17](limit17-metrics-show-projects.md) | `/metrics` showed every project to anybody |
| [OPS5](ops5-drain-ends-early.md) | `drain` said that hardware could go while metadata had only two copies |
| [OPS9](ops9-healthy-with-less-redundancy.md) | Status was healthy while only one more drive could go |
| [OPS10](ops10-sigterm-in-an-outage.md) | A front-end did not stop on SIGTERM while the enclosures were away |
| [OPS11](ops11-placeholder-taken-for-a-drive.md) | A retired drive's placeholder was taken for a new drive |
| [OPS12](ops12-interrupted-replace.md) | An interrupted `shoal replace` could not be run again |
| [OPS13](ops13-dead-enclosure-still-answers.md) | After a power cut, `declare-lost` said that a dead enclosure still answered |
| [PIER2](pier2-grant-on-every-bucket.md) | `key grant KEY '*=none'` succeeded, and left the key's rights |
| [PIER3](pier3-export-to-a-mapped-address.md) | An export to an IPv4 address in IPv6's form was accepted, and matched nobody |
| [RECORD5](record5-status-of-a-copied-cluster.md) | Status of a cluster that was copied whole named no drive |
| [RUN3](run3-runbook-wipes-the-last-copies.md) | The runbook said to wipe the only copies of acked data |
| [RUN8](run8-overlapping-drains.md) | Drains that overlapped each passed the check for room, and together filled the cluster |
| [RUN10](run10-drain-overtaken-by-a-growth.md) | A drain removed an enclosure that still held data, if hardware was added during its scan |
| [RUN17](run17-rights-that-stay.md) | `key grant` and `export` succeeded, and left rights that they seemed to take away |
| [SEC1](sec1-unbounded-admin-ports.md) | Anybody could run an enclosure or a server out of memory through its metrics port |
| [SIZE4, OPS7](size4-smaller-replacement-drive.md) | A replacement that was smaller than the failed drive was never rebuilt |
| [SPOUT1](spout1-stalled-log.md) | A node hung while nobody read its log |
| [TOOL5](tool5-upgrade-loop.md) | The documented upgrade loop passed an enclosure that did not start, and took out the next |

### `deploy`, the examples and the backup recipes

| ID | What went wrong |
|---|---|
| [APP4](app4-torn-sample-in-the-example.md) | The PyTorch example kept a torn sample |
| [BILGE10](bilge10-rclone-drops-headers.md) | The rclone recipe dropped `Content-Encoding` and `Cache-Control` from a backup |
| [COPY1](copy1-backup-opens-private-files.md) | The rclone recipe let anybody read a private file |
| [DEPLOY1](deploy1-three-faults-of-the-shipped-files.md) | Slow drives closed the balancer, the Kubernetes file lacked a flag, and a loop of crashes raised no alert |
| [DOOR1](door1-backup-that-never-began.md) | The tar recipe succeeded although it had made no archive |
| [DOOR2](door2-balancer-cuts-slow-downloads.md) | The shipped HAProxy cut slow downloads |
| [FATHOM5](fathom5-large-keys-lose-metadata.md) | A backup with rclone dropped the metadata of large keys |
| [GUEST3](guest3-reload-of-the-balancer.md) | After a reload of the shipped HAProxy, NFS clients hung for as long as their front-end was frozen |
| [KEEPER1, WEEK3, KEEPER2, LIMIT14, RUDDER1, RUDDER2, CLEAT2](keeper1-backups-that-succeed-in-part.md) | The backup recipes succeeded, and had copied nothing, or a part |
| [LEEWARD1](leeward1-lossy-link-and-no-filter.md) | Under the shipped unit, a very lossy link let an old PUT undo a newer one |
| [LIMIT19](limit19-guard-off-under-kubernetes.md) | The shipped Kubernetes file silently turned off a guard against held requests |
| [MAST2](mast2-tar-misses-a-moved-file.md) | The tar recipe left out a file that was moved meanwhile, and succeeded |
| [OAR1](oar1-balancer-holds-a-pipelined-request.md) | The shipped balancer held a pipelined PUT, which then overwrote newer data |
| [OAR3](oar3-balancer-cuts-the-tail.md) | The shipped balancer cut the tail off slow downloads |
| [RUN9](run9-tar-recipe-replaces-the-backup.md) | The tar recipe could replace the only backup by an empty or a torn one |
| [SCULL1](scull1-cut-in-a-handshake-with-the-balancer.md) | After a cut that began in a handshake with the shipped balancer, an old request overwrote newer data |
| [SCULL2](scull2-request-after-a-refused-upload.md) | Through the shipped balancer, the request after a refused upload lost its connection |
| [SPEC9](spec9-units-need-systemd-251.md) | The units needed systemd 251 |
| [TILLER2](tiller2-restore-drops-attributes.md) | The tar restore succeeded without attributes that it could not set |
| [TOOL2](tool2-backup-recipes.md) | The rclone recipe followed links to directories and dropped keys, while its check passed |
| [WHARF1](wharf1-backup-keeps-old-metadata.md) | A repeated rclone backup kept old user metadata |
| [YARD2, FATHOM4](yard2-interrupted-backup.md) | An interrupted rclone backup emptied the last good one |

### The tests and `bench`

| ID | What went wrong |
|---|---|
| [CI1](ci1-seeds-did-not-repeat.md) | A seed of the simulation did not always repeat, so CI failed on unchanged code |
| [CI2](ci2-a-busy-host.md) | CI failed on a busy host, with code that had passed it |
| [CI3](ci3-two-tests-failed-by-chance.md) | Two tests failed by chance |
| [CI4](ci4-a-slow-time-zone.md) | A slow read of the time zone made a seed of the simulation tell another story |
| [FREEZE1](freeze1-mount-tests-hang-as-a-whole.md) | The tests of the mount could hang as a whole, and Go's time-out with them |
| [KNOWN13, MOUNT12](known13-the-cut-did-nothing.md) | The fault tests cut no front-end off |
| [LOG14](log14-first-run-on-a-new-machine.md) | A run of three checkpoints passed its limit of 70 s. It was not seen again |
| [LOG47](log47-review-of-loosened-tests.md) | A review of tests that earlier changes had loosened |
| [Changed tests](review-of-changed-tests.md) | A review of those that changed after cb572c16 |
| [LOG49](log49-commit-wait-unguarded.md) | No test failed without the commit wait |
| [RACE2](race2-panics-went-unseen.md) | The fault tests passed while front-ends panicked |
| [RACE3](race3-early-free-went-unseen.md) | No test noticed if a segment was let go before a file pointed into it |
| [SLOW2](slow2-deferred-key-of-a-batch.md) | `shoal bench` gave up on a key that was only deferred |
| [SLOW3](slow3-fault-tests-on-a-starved-machine.md) | Two things that the fault tests asserted, and Shoal does not promise |
| [STEADY2](steady2-instant-changes-beat-the-clocks.md) | Simulated changes were quicker than the clocks' harmless doubt, so a test failed now and then |
