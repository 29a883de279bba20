# What changed between 418668d and b52cb85

This was the changelog of the first release. "The README" is its list of open bugs at that time.

## New

- **[`shoal mount`](../../docs/mount.md),** a FUSE client that uses all the front-ends, and carries on when any of them fails.
- **[Locks](../../docs/locks.md) between machines:** `flock`, `fcntl` and OFD locks, through the native mount and Linux's NFS client. Drop `nolock` to use them. `shoal locks` lists and breaks them.
- **[Projects](../../docs/projects.md):** usage that is always known (`shoal du`), quotas, removal of a whole tree at once (`shoal rm -r`), and a trash (`shoal trash`).
- **[S3](../../docs/s3.md):** tags, lifecycle rules, buckets that can be read without a key, and the presigned URLs that boto3 makes by default.
- [`shoal top`](../../docs/operating.md#who-is-busy) and the dashboard show which clients, users, keys and projects are busy.
- `shoal frontend --change-log` records [who changed what](../../docs/operating.md#who-changed-what).
- Each network of an [export](../../docs/nfs.md#exports) has rules of its own.
- `shoal mkdir` and `shoal chown` need no mount. `shoal readdress` moves a server to another address. `shoal version` and `shoal upgrade` are for upgrades.
- `shoal status` says whether an enclosure can be lost. With `--hardware` it gives each node's release, and each drive's path, size, fill and error.
- `shoal bench single` measures one client alone, and `shoal bench` finds the front-ends from a cluster's seeds.

## Faster

- After a restart, only what was lately written to a drive is verified. That no longer takes longer as the drive fills.
- The native mount's writes may be [unstable](../../docs/corner-cases.md#unstable-writes) until `fsync` or `close`. At a8caa72, one writer that works so was 1.7 times as fast as with durable writes. That takes `write-behind`.
  Linux's own client still gets durable writes.
- Reading large files takes less CPU. [Performance](../runs/one-machine.md#the-cost-of-a-byte) has the figures, and the targets that are still missed.
- In a cluster of eight enclosures or more, one that cannot keep up is left out of new stripes for a while, and no longer sets the pace of all.

## Fixed

- A PUT or DELETE with `If-Match` no longer replaces bytes that an NFS client has read while it was under way. A READ that meets a half-done WRITE now waits for it: usually for about 20 ms, and for up to a second if the file cannot be changed. The README's SHEAR1 has the exceptions.
- CompleteMultipartUpload fails, and leaves the old object, if the cluster has found one of its parts damaged. The README's HELM4 has the exceptions.
- `shoal trash restore` no longer puts the files of a directory that a bucket's grants did not reach into a new one that they do.
- S3 refuses a change whose `If-Match` is empty, a DELETE with `If-None-Match` or `If-Unmodified-Since`, and an aws-chunked body whose `x-amz-content-sha256` is not a `STREAMING` form. It used to ignore those conditions, and to store the framing. The README's TRANSOM2 has those that it still ignores.
- Over Linux before 6.10, `O_CREAT|O_TRUNC` no longer leaves the tail of another client's file if an earlier file of that name was removed during such an `open`.
- `shoal trash empty` no longer destroys the bytes of files that the trash also keeps under a hard link at another path. `shoal trash restore` no longer mixes two versions of a removed tree after one of its files has been restored.
- In a project at its quota, `O_CREAT|O_TRUNC` of a file that was made through another front-end is no longer refused.
- On a native mount with `cache`, a file no longer reads as empty after a `link` whose reply was lost.
- Over Linux before 6.10, `O_CREAT|O_TRUNC` no longer leaves the tail of another client's file if a connection breaks during the `open`.
- `shoal trash restore` no longer leaves out hard links whose files another restore, or `shoal trash empty`, is moving. With `--before`, it keeps its choice if its half-restored path is removed. The README's THOLE1 and GUNWALE1 have the exceptions.
- A removed tree's file no longer expires while the trash lists another of its hard links. The README's CUDDY6 has the exception.
- `shoal trash restore` that is run again fails if `shoal trash empty` has taken some of its hard links meanwhile.
- `shoal trash restore` that is run again after its half-restored path has been removed brings back the rest of what it had chosen, too.
- `shoal drain` checks the room again if another drain begins at the same moment, and checks the spare room for metadata of an enclosure that is silent.
- An NFS SETATTR or WRITE that took effect keeps its answer if it is repeated after its file has been removed or replaced. The README's REACH1 has the exception.
- A request that was lost for seconds while its client had stopped reading replies no longer overwrites newer data, unless a balancer holds it. After a paused download, a change to what another client has just changed may be refused for up to 15 s.
- A request that its client gave up no longer overwrites newer data after two pauses of a front-end's virtual machine in quick succession.
- A request whose large packets were lost for seconds, as with a wrong MTU, no longer overwrites newer data. On recent kernels the front-end needs `CAP_NET_ADMIN` to notice that of long requests.
- A lifecycle rule by tag no longer deletes the hard links of a key that was tagged. PutObjectTagging now gets `409 KeyIsLinked` for a file with several names.
- [The tar recipe](../../docs/backup.md) fails if a file is moved meanwhile, which it could leave out. A repeated rclone backup into one directory no longer keeps metadata that a key has lost.
  One that is interrupted no longer spoils the last backup, and keys of 250 MiB or more keep their metadata.
- `shoal trash restore` fails if it carries on for an earlier build whose items have gone, and no longer brings back the expired directories that an abandoned restore keeps. `shoal trash empty NAME` says if it has left items under `NAME.not-removed-*`. A project that was put back under such a name is listed by its former path.
- A PUT or DELETE with `If-Match` no longer passes over the bytes of an NFS WRITE whose front-end was lost half way.
- A repeated CompleteMultipartUpload keeps its answer if its key may not read the object. So does a repeated CREATE whose file has gone, and whose export has become read-only.
- An NFS call that took effect just before its export was made read-only now keeps its answer when it is repeated. One that was refused while its export was removed no longer takes effect when that is added again.
- A request that its client gave up and left open no longer overwrites newer data after two cuts in quick succession, after a machine's pause of over 5 s, or after a cut that loses only the front-end's packets.
- `shoal upgrade` counts the hard links that lead out of older projects, so that such a file leaves its project with its last name there.
- Linux 6.10 or later seldom gets ESTALE any more when it appends to a file in a directory that another machine has replaced.
- A conditional CompleteMultipartUpload that is repeated while its first copy is under way no longer gets 412 for its own object.
- An S3 listing no longer leaves out a key whose file is being replaced by a symbolic link.
- `shoal trash restore` says so, and fails, if some of what it was asked for may have expired first, also after `--trash` has been lengthened. Run again later, it no longer leaves out a key that ends in `/` or the files of a directory that has been removed or renamed, or leaves a tree at `NAME.not-removed-*`. `shoal trash list` shows what an unfinished restore keeps.
- `shoal trash restore` fails, and can be run again, if a directory is removed while it fills it. It used to say that the names were in use.
- `shoal fsck` no longer takes directories that are changing places for a loop.
- An S3 listing no longer leaves out the key of a directory that is being replaced. DeleteObjects removes nested directories that it names.
- The rclone recipe for backups has `--ignore-times`, so each run sends every key. Without it, a later run kept old user metadata in the copy, and could drop `Content-Encoding` and `Cache-Control`.
- `shoal key grant KEY '*=none'` fails if it leaves rights in a named bucket, and `shoal export add` refuses an IPv4 network that is written as IPv6.
- What `shoal trash restore` has chosen, or needs, no longer expires while it runs, or before it is run again.
- `shoal trash list` shows the size of a file that has other names. `shoal trash restore` is no longer refused at a path to which it has restored a tree from `NAME.not-removed-*`.
- `shoal export add` no longer withdraws the export of a directory that had the path before and has been renamed, unless it is given `--replace`.
- A PUT that signs `Expect: 100-Continue`, with a capital C, gets through the shipped HAProxy.
- A slow PUT no longer moves its key's `Last-Modified` back.
- The parts that CompleteMultipartUpload leaves out are freed even if its front-end dies.
- An S3 listing with another delimiter than `/` no longer leaves out a prefix whose keys are being replaced by others. It is slower for some minutes after a large delete.
- On a native mount with `dir-cache`, `mkdir`, `symlink` and `link` work in a directory that another machine has removed and made again. The README's GULL1 has the exceptions.
- On a native mount on Linux 6.1, a squashed root that is refused a private directory no longer breaks `getcwd` for the programs below it, or detaches what is mounted there.
- An S3 listing with the delimiter `/` no longer leaves out a prefix whose keys are being replaced by others.
- On a native mount with `cache`, a file that another client has replaced since it was listed can be read. Its first `open` takes one more round trip.
- A native mount no longer shows 0 links for an open file that another machine renamed or linked just as this one replaced or removed it.
- On a native mount, a killed reader no longer waits up to 10 s for a connection to a frozen front-end.
- On a native mount before Linux 6.16, a mapping of a page could undo a `write` to it, and a lock could be released before its mapped pages had been written. Before 6.6, readers could also find zeros or misplaced lines in a file that was being written on their machine. The README's MOOR10 and DOCK4 have the exceptions.
- A tree that is restored while a native mount has one of its files open now comes back with the subdirectories that held only open files.
- On a native mount, a `rename` can replace a directory whose only files are unlinked but still open.
- On a native mount, a `rename` that another machine has just made gets ENOENT, and no longer succeeds too. The README's GROMMET1 has the exceptions.
- A native mount that may not look at its programs no longer lets a file be opened by a mode that another machine has just changed, and follows its truncations. The README's APP1 has the exceptions.
- A program that is killed while its native mount is cut off no longer leaves `.shoal-unlinked-*` behind. Nor does a long outage, and a mount no longer lists such a name of its own.
- While a native mount is cut off, a killed program no longer waits in `write` for a page that was being read for one that has gone.
- On Linux 6.11 or later, bytes that are read from one native mount straight into a shared mapping on another are kept. The README's GUEST6 has the exceptions.
- On a native mount, a write through `io_uring` that fails no longer undoes another machine's truncation.
- On a native mount, `sendfile`, and `read` in a program with a writable mapping, no longer return zeros at the old end of a file that another machine appends to. The README's DOCK4 has the exceptions.
- On a native mount before Linux 6.16, a lock also waits for mapped pages if `write` had filled them, or if it goes with a `munmap` while the file has another mapping. Each such release starts a process.
- On a native mount before Linux 6.16, an unmount just after a `munmap` no longer loses that mapping's last pages. The README's BOOM1 has the exceptions.
- On a native mount with `cache`, releasing an `flock` through a read-only descriptor now flushes what was stored into a mapping of the file.
- A file that is closed with its lock on a native mount, and deleted at once, now has its own name in the trash. The README's HALYARD2 has the exceptions.
- On a native mount, a lock no longer stays held if its holder ended while the export was withdrawn.
- On a native mount that is cut off, a killed `open` no longer waits behind the last close of an unlinked file.
- On a native mount with `cache`, zeros that a mapping stores are kept if `open` with `O_CREAT` met a file that another machine had just renamed there.
- On a native mount, an mtime that is set after a store into a mapping is kept.
- On a native mount, bytes that `read` puts straight into a shared mapping are no longer lost, if their source was opened read-only after the mapping was made.
- On a native mount, an asynchronous write that fails no longer truncates the file to the size that its machine last knew. An asynchronous read with `O_RDONLY` and `O_DIRECT` sees at once that a file has grown.
- When a native mount is cut off, the mapped pages of a killed program no longer go over newer data because its parent, or another program that maps the file, lives.
- Nor do they before Linux 6.16, where a program can end before its pages have left the kernel. The README's GAFF2 has the exceptions.
- On a native mount, the bytes of a killed program no longer go over what was saved while it was dying. Nor, before Linux 6.15, do the mapped pages of a child that was killed unseen.
- On a native mount, a directory that was removed while in use can be used once it is restored from the trash. One that is in use, and that another machine has moved, can be renamed.
- On a native mount, `open`, `stat` and locks bring `cp`, `mmap` and the kernel's check of rights up to date even while another process writes the file. A lock no longer destroys a mapping's last byte,
  and a mapping no longer zeroes what another machine has appended. An `open` outlives any number of renames over its name on the same mount.
- A native mount whose export admits only a balancer is no longer refused by the front-ends behind that.
- After an outage of over 110 s, a native mount's write that may have taken effect fails with EIO. It used to be made again, over whatever had been written since.
- A reader who follows a log, or a large file, that a native mount is writing no longer reads zeros.
- An append through a native mount no longer overwrites what another machine has appended before it, nor at the same moment once `shoal upgrade` has been run. Each now waits for the cluster.
  `pwritev2` and AIO with `RWF_APPEND` append too. The README's FUSE6 has the exceptions.
- On slow drives, an S3 DeleteObjects no longer times out again and again. `shoal bench` repeats the keys that one has refused with `SlowDown`.
- An S3 copy may take longer than 115 s. A move into `.trash` gets through on slow drives.
- A front-end that is paused or cut off for as little as 40 ms no longer overwrites what was written meanwhile. To find brief cuts from its clients, an idle one sends one of them up to 20 TCP SYNs a second for NFS, and as many for S3.
- The NFS mount that `shoal up` prints has `sloppy,noalignwrite`. Add those to yours: from Linux 6.12 they keep [machines that write one file](../../docs/nfs.md#several-machines-that-write-one-file) from zeroing each other's bytes.
- Linux's NFS client no longer leaves the old tail on a file that it overwrites, if another client has made that file since it last looked.
- On a native mount, a file that is replaced stays readable for those who have just opened it, and also if it is a colleague's. SIGQUIT and SIGABRT end a wait for the cluster.
  SIGTERM unmounts only the process's own mount, and `mount -a` does not mount a second time.
- A file that is unlinked while open has no links for any client, so a lock file that its holder removes admits only one successor. An existing cluster needs `shoal upgrade` for that.
- On a native mount, a `write` is no longer lost to a mapping of its page, and `sendfile` and `copy_file_range` see others' changes. For that, a mount without `cache` checks its open files each second.
- A PUT, DELETE or expiry that was held up no longer changes a directory that has been renamed meanwhile, and a held rename or removal no longer takes newer files with it. A PUT or DELETE now takes one more fsync.
- A directory's times always change when its entries do. A directory that S3 implied outlasts its last key once its mtime has been set.
- The native mount dates its changes, so neither a copy that the network held nor the writes of a program that has been killed overwrite newer data. It needs new front-ends for that, and works as before with old ones.
  That holds too for a program that was exiting, had many files open, or wrote through a mapping. Its bytes are no longer dropped for their age alone.
  A removal or a rename that has had no answer for 110 s fails with EIO, and is not made twice. Changes now wait half a second after a front-end is killed.
- Status no longer says that two drives can be lost if the rest would have no room for the metadata (`SPARE_ROOM_LOW`), and a drain that would bring that about is refused.
- An enclosure must be given two servers, and both must lead to it, and not to a copy. Status says `SERVER_MISSING` of one that has only one.
- A front-end keeps to its cluster, and finds it again without its seeds. It can join after a loop of crashes, or after the clocks have been put back, and exits if an upgrade has left it behind.
- `shoal status --all-up` fails while any hardware is down. Use it in the loop of an upgrade.
- A replacement drive that is smaller than the failed one is rebuilt. An old drive that is put back no longer causes reports of rot, or damaged pages.
- A request that was held up no longer overwrites what was sent just after it, nor does one that was held by a paused virtual machine, behind a closed window, or by a cut of 1.3 s or more from its client.
  After such a fault, clients may have to reconnect. `shoal_arrival_stops_total`, `shoal_txn_too_old_total` and `shoal_nfs_reconnects_total` count the stops, the refusals and the NFS connections that are closed.
- After a reload of the shipped HAProxy, NFS clients no longer hang on a frozen front-end for more than 30 s. S3 transfers that outlast those are cut.
- A front-end that comes back from a stall no longer answers at a floating address that another is taking over.
- Floating addresses leave a front-end that is cut off from the clients while its port keeps its carrier. For that, each front-end sends a few ARP requests a second.
- A native mount on a front-end's machine outlives the move of the floating address that it was made through. It comes from the machine's fixed address, which the export must admit.
- The portmapper answers from the address that was called, so a client with a firewall can report its reboot through a floating address.
- A change that is refused because its export or key has just become read-only no longer takes effect afterwards, but for [some cases](../../docs/known-issues.md).
- A change that is refused because metadata is full no longer takes effect afterwards, through a front-end that held another copy of it.
- Renames onto one name go in the order of their arrival, whichever front-ends they reach, and no longer starve, nor does the rename of a directory from a busy mount.
- A client with a stateful firewall reconnects within seconds when the address of a frozen front-end moves.
- After a short outage, or a drive that hung, one old disk or rotten page no longer loses metadata. An existing cluster needs `shoal upgrade`.
- Files can be read while hosts are full, or no drive has room for another copy of the metadata. `shoal drain` waits until all metadata has three copies.
- A zeroed page of metadata no longer passes for a blank one while its other copies are in silent enclosures.
- In a cluster of three enclosures, a copy of one can no longer split the map. If the one with three witnesses restarts while another is silent, the cluster waits.
- On full hosts the map can grow, and no witness moves to a drive that has no room for it. Each drive takes 2 MiB more from its host when it opens.
- A front-end that wakes from a long pause no longer claims a drive that was retired and wiped meanwhile, unless a heartbeat was already on its way.
- `shoal fsck` rides out a short outage while it reads the data. Files whose drives stay away get the new verdict `unavailable`, and no longer `damaged`. It names the unfinished upload that a damaged part belongs to.
- `shoal drain` and `replace` fail if their enclosure has gained a drive meanwhile. A `shoal grow` that adds no drive says so.
- `shoal fsck` no longer miscounts the links of a busy directory whose subdirectories are being renamed. If `--repair` has stored such a count, run it again.
- A `shoal format` or `shoal recover` that was paused no longer overwrites the map of one that was run meanwhile.
- Two runs of `shoal recover` at once no longer both write a map, if they have a drive in common.
- `shoal format`, `grow`, `replace` and `readdress` refuse two addresses of one server. If the map already has such a pair, status says `SERVER_MISSING`.
- One lost page of metadata no longer keeps its group from being rebuilt, and a full cluster is rebuilt onto new drives however many front-ends it has.
- When metadata is nearly full, deleting files here and there makes room. Status says `SESSIONS_LOW` long before session numbers run out.
- Front-ends that ran, or woke from a pause, during `MAP_ROLLED_BACK` soon served from the old map, and acked data was lost. Now they wait for the newer drives, or for `shoal recover`.
- After `shoal recover`, a front-end no longer plants an empty tree if the root's drives are blank.
- After the loss of three drives, what can still be read of their stripes is protected again, and status clears once the damaged files are restored.
- A rebuild goes round a drive whose host is full.
- A drain that would leave too little room is now refused also while its drives are silent. If they are gone for good, `shoal declare-lost` them first.
- A `shoal recover` that is interrupted, once or several times, can no longer roll the map back later. Run it again. One that starts from maps older than `shoal upgrade` keeps the features.
- Status says `METADATA_LOST`, and fails, for as long as a single page of metadata is lost. `shoal declare-lost` lets a rebuild write off a page that waits for a lost drive. A lost ledger of free pages is made anew.
- `shoal fsck --repair` repairs nothing while records are missing, even on a cluster that is serving.
- Front-ends that are restarted more often than a sweep takes still reach every page, and empty the trash.
- A cluster of a build before commit ad61e82 is refused. Some were opened, and their files read as zeros.
- Version 5 of the fabric's protocol, which runs beside version 4. A large write that is damaged on its way to a drive is no longer acked,
  and a local user who takes a server's port no longer gets the drives. A connection through a proxy or NAT is now encrypted, even without `--fabric-tls`.
- An enclosure no longer erases a drive that lacks one of its files, or both superblocks. The drive is lost until the file is back, or you empty its directory.
- A sector that cannot be read costs that block, which is written again from the other copies. It used to cost the whole drive. One in `shoal.log` costs nothing, since each record there now has a block of parity.
  So each commit writes 4 KiB more. Earlier builds can still replay such a log. With two bad sectors in one record, the drive [waits for them](../../docs/runbook.md#drive_lost).
- Data is moved off sectors of `shoal.bulk` that a write does not cure, also after a restart, and such blocks of `shoal.fast` move to spares, also on a full host: each drive sets 1.8 MiB aside for them. Status names a replacement drive that is too small.
- Reusing a drive's space for metadata no longer stops the drive, which on large drives could bring down the cluster.
- On a full XFS, metadata that already has its space can be rewritten, so reads and deletes go on.
- Clients that write their own parts of one large file at once now see each other's bytes when they open it again. That has a price: 64 writers of 4 KiB blocks now go at [a third of their old rate](../runs/price-of-the-fixes.md).
- An NFS WRITE that is sent again takes effect once, and no longer undoes what another client wrote in between. An existing cluster needs `shoal upgrade` for that.
- What a client saves in a tree after `shoal rm -r`, or a move into `.trash`, is refused with `ESTALE` or [kept](../../docs/projects.md#removing-a-tree). A removal now takes from 0.2 to 5 s.
- When disks pause for some seconds, reads wait. They used to be told that the data was lost, and `shoal fsck` named sound files as damaged.
- On large or slow drives, rebuilds, drains and scrubs end, and cleaning gives space back.
- A front-end goes on storing large writes after an enclosure has been slow.
- A directory that a key implied no longer goes with its last key if its mode or owner has been set, or if it is exported or a project. The next PUT used to make it public again.
- An S3 listing no longer shows a file that has just been renamed or put into place with the size that it had before.
- A file that is rewritten over NFS loses the user metadata and stored headers of the object that it was, except `Content-Type`. rclone believed them, and skipped it.
- S3's `Last-Modified` is now when the key last changed, and no longer the file's mtime, which is in `x-amz-meta-mtime`. `aws s3 sync` missed files that were renamed into place. It may copy some once more.
- A directory that is nested thousands deep no longer exhausts the memory of front-ends, or of `shoal trash`.
- A download no longer has bytes that NFS is writing, or wrote as it began, under the older ETag.
- `shoal trash restore` carries on exactly where it was interrupted, and brings back hard links (both after `shoal upgrade`), keys that end in `/`, and the directories above a removed project.
- While `shoal project add` runs, the trash holds already and hard links work. For the trash's sake, each delete outside projects reads one more page. The command now adopts trees of any depth, and uploads in progress.
- Sparse files, a move into a full project, and the leftovers of a removed tree are no longer ways round a quota. Leftovers go to `lost+found` in their own project.
- A sparse file reports the room that it uses, so `cp` and `tar -S` keep its holes.
- Reads that decode around a lost drive no longer take memory outside any bound.
- Requests with no signature could read the private files of a squashed root in a public bucket. The upgrade alone ends that.
- Anybody who could reach the metrics of an enclosure or a server could run it out of memory, and sixteen strangers could block a front-end's. Metrics are now sent as plain text, uncompressed.
- One key's or one host's downloads no longer keep everybody else's long reads waiting.
- The recipes of [docs/backup.md](../../docs/backup.md) have changed: take the new ones. rclone's followed links to directories and left out some names, and tar's overwrote the last backup before it had a new one.
- Two processes of one Linux client could hold the same exclusive lock, if their mounts named different addresses. The fix takes effect with `shoal upgrade`.
- A Linux client that locked a file before the report of its reboot had arrived could keep ranges from before the reboot for good.
- From Linux 6.10 or later, `>` and `>>` changed a write-protected file of the user's own.
- Behind the shipped HAProxy, Linux 6.12 with `nconnect` got `ESTALE` from `O_CREAT` of a file that existed. A balancer that sends no PROXY header needs `--behind-balancer` for that.
- One front-end behind a wrong MTU stopped a native mount's writers, although the others were sound.
- Behind the shipped HAProxy, a pipelined S3 request, or one whose client was cut off in its handshake, could overwrite newer data. A slow download could lose its tail, and the request after a refused upload its connection.
  HAProxy now ends an S3 connection after 24 KiB of answers or 100 ms of waiting, so GETs through it are slower.
- Behind the shipped HAProxy, machines with the same host name could hold the same exclusive lock, and a waiter could be given a lock without being told.
- A copy of an object onto itself, as for a change of its metadata, could undo a write that was acked meanwhile.
  So could a copy onto a link to its source, or onto a key to which its source had just been renamed. A copy onto itself could also replace bytes of a half-done NFS write that others had read.
- A lifecycle filter that was miswritten, such as `<Filter>scratch/</Filter>`, selected the whole bucket. It is now refused. Read back any rules that were written by hand.
- A DeleteBucket that was refused had deleted the bucket's links and empty directories. After `shoal upgrade` it takes all or nothing, even if its front-end is paused or dies.
- Long tags that were set back and forth could be read as a mixture of the two, or with a 500. An object with over 704 bytes of tags and metadata now takes two more round trips to read.
- `If-None-Match: *` replaced a symbolic link that led to no file, or a special file. It now gets a 409.
- A listing could show keys that never existed, if a directory was moved away while it ran. Each page now takes one or two more round trips.
- One name that XML cannot carry made a listing by markers skip other keys, or never end.
- In a sticky directory, a PUT over another user's key could get a 200, and store nothing, while its owner kept replacing it.
- A PUT over a file of another group opened it to the key's own group.
- One key could stop every listing, completion and batch delete on a front-end, or take it past its bound on memory with waiting GETs or long links.
- Of PUTs that overlapped on one key, some were acked and then kept by neither the key nor the trash. So was one whose front-end had run out of room for metadata.
- Of two restores of one tree at once, each said that what the other had restored was still in the trash.
- A file with names in several projects counted towards none, once those in the first were removed. It now passes to the next.
- In a project with a trash, an NFS write could be acked although a conditional PUT, or a copy of the key onto itself, had replaced its file without it.
- The trash keeps a hard link that is deleted while metadata is short. When it is shorter still, that delete gets `ENOSPC`.
- A removed tree no longer comes back because a hard link to one of its files was made, renamed or deleted elsewhere.
- The NFS handle of a directory went on working after that was moved out of its export.
- A conditional PUT or DELETE could test guesses at the MD5 of a file that its caller may not read.
- A write that was held up no longer lands after a `chmod` or `chown` has taken its right away. Such a change to a large file takes longer.
- The bytes of an append whose front-end died no longer show when the file is next extended.
- Outside shared buckets, a directory that an earlier build implied outlasts its last key, since it may have been given another owner.
- `shoal trash restore` brings a tree back to its path although a part of it came back as `NAME.not-removed-*`. After `shoal upgrade` it also restores a key that ends in `/` whose directory has stayed.
- A tree that is removed on a native mount while one of its files is open keeps its path in the trash, and can be restored even before that file is closed. A tree that is restored in several steps comes back as it was.
- After `shoal upgrade`, a locked file that Linux's NFS client has unlinked while open has no links for other machines. That client's overwriting of a file leaves no old tail behind a balancer either.
- Two `shoal project add` at once, or a rename during one, no longer nest projects.
- PUTs to URLs that the JavaScript SDK presigns by default were refused.
- `rm -r` of a private directory on a native mount moved the files in it that were still open to where others could read them.
- On a native mount, a job that had inherited an `flock` from a shell that had ended could go on writing after the lock was lost.
- A native mount gave ESTALE when a front-end's address passed to another cluster.
- One client, even of a read-only export, could take so many locks that nobody else got one. An address now gets about 80,000, and is slowed if it asks about more than 500 new files a second through one front-end.
- `shoal fsck` counts a lost copy of a page that a front-end had begun to mend.
- A server that loses large packets, as with a wrong MTU, is left out within seconds, and shows as `SERVER_DOWN`. It used to all but stop large writes.
- One slow server in each enclosure no longer keeps front-ends from telling the time, and so out of service. Small requests move to the quicker server.
- A flood of connections from one host to a server no longer keeps other hosts from connecting.
- `shoal fsck` no longer needs memory for each file. On a busy or damaged cluster it scans the names more often instead.
- An S3 `416` gives the object's size, without which `smart_open` crashed.
- `shoal status` no longer advises replacing a drive that is still needed.
- An object that cannot be expired no longer keeps later ones from expiring. `shoal key` refuses a grant that would silently drop another.
