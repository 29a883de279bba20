# Design decisions

Each entry is one decision or investigation: the problem, the options with their numbers, and the wrong guesses.
Figures are from the time of writing; [performance](../../docs/performance.md) has later ones.
An entry about a decision opens with its date, its status, the decision and its commits. It links the patches of the options that lost.
The work between 0f42d24 and 6c8090a was combined into the latter, so the commits that are named from that time are not in the history.

"The design" is [the plan from before any code](starting-design.md), which also defines most of the journal's terms. [The architecture](../../docs/internals/architecture.md)
has replaced it. A † marks a rule with which that plan closed a known hole, and which has a test that fails without it.

| Where we began | |
|---|---|
| [starting-design](starting-design.md) | The plan from before any code, and what has replaced each part |
| [prior-work](prior-work.md) | How other systems do without a lock manager: what we took, and what we avoided |

| The job | |
|---|---|
| [main-job](main-job.md) | The training cycle, the number that matters, and what follows from it |
| [load-generator](load-generator.md) | A benchmark that is cheap, and hard to fool |
| [the-table](the-table.md) | One command that says where a checkpoint's time goes; ragged links; the calls of Linux's client |
| [checkpoint-stall](checkpoint-stall.md) | What shortened the stall, and what did not |
| [samples](samples.md) | What a warm read of 150 KB costs |
| [sample-company](sample-company.md) | Small files wait for each other, and so lie on few strips |
| [restacking](restacking.md) | Copying scattered samples into tall stripes in a lull; sparing a checkpoint that is being deleted |
| [read-window](read-window.md) | Long reads in flight, by bandwidth and delay |
| [passes-over-a-payload](passes-over-a-payload.md) | Stripes from their writers' own memory, and CRC and MD5 in vector code |
| [read-cost](read-cost.md) | What a byte costs to read at 22+2: scattering, one sender, and why servers do not read drives |
| [slow-drives](slow-drives.md) | Telling a slow drive from a busy one, and steering round it |
| [hung-drives](hung-drives.md) | Going on without a hung drive or a dead enclosure within a second |
| [late-strips](late-strips.md) | A new epoch no longer has every strip in flight sent again, which was most of what a lost enclosure cost a checkpoint |
| [crawling-disks](crawling-disks.md) | Avoiding an enclosure whose syncs take seconds, without the judge's patience |
| [a-still-map](a-still-map.md) | Why uneven load changed the map, and a judge that waits for 8 s |
| [slow-enclosures](slow-enclosures.md) | Telling a slow enclosure from a busy one, and going round it at no cost in redundancy; starved front-ends |
| [shedding](shedding.md) | Moving clients off a front-end that is far behind, by loads in the heartbeats |
| [whose-wait](whose-wait.md) | Telling a slow front-end from slow clients, and two ways of shedding that were defaults for a while |
| [least-backlog](least-backlog.md) | How a mount chooses the front-end of each transfer, and withdraws those that are stuck |
| [standing-aside](standing-aside.md) | A starved front-end keeps clients away beforehand; why equal ones shed; a safe hand-over of addresses |
| [shedding-on-trial](shedding-on-trial.md) | Which real clients shedding broke, and which it did not |
| [spare-width](spare-width.md) | Space against the bytes that are rewritten when one of few enclosures is lost |
| [columns](columns.md) | Each stripe skips the enclosures that have a backlog; its rules of safety; stand-ins, which lost |
| [restores](restores.md) | Flat stripes, whose readers take the quickest strips; the roofline of a restore |
| [popular-files](popular-files.md) | The readers of one file share their fetches; why a place in a stripe is a safe key |
| [queues-of-a-crowd](queues-of-a-crowd.md) | A gate that many front-ends share, a window for long reads, and why reads do not rest |
| [rebuilding-at-size](rebuilding-at-size.md) | Keeping strips in different enclosures, resting by the clients' waiting, and waiting out a reboot |
| [placement-by-load](placement-by-load.md) | Resting an enclosure that cannot keep up, so that it does not set the pace of all |
| [overload](overload.md) | Writes that queue for longer than their clients wait |
| [stragglers](stragglers.md) | Pacing writes by the quickest links, against a deeper pipeline and narrower stripes |
| [the-ramp](the-ramp.md) | Why a checkpoint took three seconds to reach its rate, and an earlier stretch of the gate |
| [when-to-stretch](when-to-stretch.md) | A deep pipeline only where small requests pass its backlog; earlier rests, and fewer trials of a full link |
| [when-to-clean](when-to-clean.md) | Cleaning waits for a lull in writes; what else crosses the links in a checkpoint |
| [priority](priority.md) | A mark for all but bulk, and avoiding a server that crawls |
| [unstable-writes](unstable-writes.md) | Writes that wait for COMMIT, why Linux may not have them, and a cheaper durable write |
| [seals](seals.md) | How a condition can trust the ctime of a file whose writes take two steps, and why they do not take one |
| [busy-files](busy-files.md) | The overwrites of one file leave its inode alone, until a seal ends its term |
| [metadata-speed](metadata-speed.md) | Where a create's time goes |
| [small-requests](small-requests.md) | The price of a round trip, and how servers hand bytes to the enclosure |
| [message-price](message-price.md) | What a message costs among 152 processes, and how they are scheduled |

| The layers, from the bottom | |
|---|---|
| [drive-format](drive-format.md) | How a drive makes writes durable, and why every sync is needed |
| [drive-owners](drive-owners.md) | Why a drive in the wrong slot is refused, and by the drive itself |
| [shared-memory](shared-memory.md) | Cold reads pass through memory that a server shares with its enclosure |
| [fabric-transport](fabric-transport.md) | How bytes get from a front-end to a drive |
| [map](map.md) | A Paxos register on passive witnesses, the policy, and sessions |
| [change-marks](change-marks.md) | A diff that reads only what has changed, and cannot miss a change |
| [replication](replication.md) | Copies of a project in any S3 store, and their restore |
| [import](import.md) | Bringing in a directory or a bucket, with no record of progress |
| [history](history.md) | A record of who ran each command, which never stops one |
| [find](find.md) | Searching a tree in rounds that are sorted by inode |
| [cuts](cuts.md) | The instant of a snapshot, made with two epochs and no coordinator |
| [snapshots](snapshots.md) | Which versions snapshots and clones keep, who frees the rest, and how clients reach them |
| [mutation](mutation.md) | One way to change names and extents, which no operation can go round |
| [cold-metadata](cold-metadata.md) | Batches of direct reads; why a cell is still read from three members |
| [cells](cells.md) | Reading three members, and a CAS in one step or two |
| [old-disks-and-zeros](old-disks-and-zeros.md) | Why a settled page is rewritten, and no version is written over zeros |
| [copied-drives](copied-drives.md) | How a copy of a drive's files is noticed, and who may adopt it |
| [restarts](restarts.md) | How a drive shows that it is recent, so that a restart verifies only what was written lately |
| [guessed-listings](guessed-listings.md) | A page in one round trip, and the serial reads that the simulation had hidden |
| [listing-cpu](listing-cpu.md) | An S3 page is bound by one processor, which virtual time gave for nothing; rechecks of hints |
| [sorted-uploads](sorted-uploads.md) | Uploads in the order of their keys, within each session's shard |
| [long-round-trips](long-round-trips.md) | What was needlessly in series in widenings, listings and deletes |
| [far-enclosures](far-enclosures.md) | Keeping busy pages and small writes off the enclosures that answer late |
| [splits](splits.md) | Splitting a stormed leaf into many |
| [no-lock-manager](no-lock-manager.md) | What stands in for each lock |
| [transactions](transactions.md) | Intents on records, not on pages, and a commit in the last leaf |
| [overlapping-hints](overlapping-hints.md) | Hints from before a split or a merge: a lookup that hung, and checks that passed wrongly |
| [arenas](arenas.md) | Claiming space with one CAS, and upkeep with a budget for the cluster |
| [claims](claims.md) | Crowds in transactions: claims of space, and one hot name |
| [stripes](stripes.md) | Layout, batching, and the size from which a write skips the buffer |
| [span-references](span-references.md) | One back-reference for many small writes, and where a create's other messages go |
| [fewer-trips](fewer-trips.md) | What a small file's cost is made of, a tenth saved, and why the tree cannot save half |
| [steps-of-a-small-file](steps-of-a-small-file.md) | Every op of a small file and why it exists, three savings, and the ideas that gave nothing |
| [data-safety](data-safety.md) | Keeping data safe from sleepers, old disks and its own upkeep |
| [namespace](namespace.md) | Busy directories, chunks, garbage and request ids |
| [lookups](lookups.md) | How an inode vouches for its name, and crowds on one inode |
| [wide-directories](wide-directories.md) | Leaves that are there before the crowd comes |
| [one-copy-lookups](one-copy-lookups.md) | What a lookup needs to read one copy safely, why it must still hear from three enclosures, and what it gains |
| [hot-pages](hot-pages.md) | Why one page that 80 front-ends write kept only a third of its rate |
| [pipelined-updates](pipelined-updates.md) | An update of a shared page reads one copy, ahead of time, and does not wait for the last one to be complete |
| [hot-pages-lose-bets](hot-pages-lose-bets.md) | After a second round trip, a page is read from all its members at once for 50 ms |
| [stalling-enclosures](stalling-enclosures.md) | What a stuttering enclosure costs small files, and half of that saved |
| [three-silent-enclosures](three-silent-enclosures.md) | The sessions' word fences a map, in place of five sentinels |
| [nursery](nursery.md) | A small PUT in one swap: what it gains with its drain, why batching does not, and the rules that make it safe. Built, and kept as a patch |
| [work-list](work-list.md) | Upkeep that follows change, and does not wait for the sweep |
| [jobs](jobs.md) | Work on a whole tree, which all front-ends share |
| [yielding-to-a-checkpoint](yielding-to-a-checkpoint.md) | Jobs stop for a checkpoint on every session, and how the gates of upkeep at size stand |
| [fence-lists](fence-lists.md) | A rename fences the busy directories below it, so that their PUTs claim nothing |
| [held-bytes](held-bytes.md) | A limit on the deleted data that a project's trash, snapshots and open files hold |
| [usage](usage.md) | What each project uses, derived from its inodes and not counted |
| [removal-and-trash](removal-and-trash.md) | Removing a tree at once within a user's rights, and a trash that is only a flag |
| [counted-names](counted-names.md) | A name in the trash holds its file |
| [lingering-files](lingering-files.md) | An open file outlives its name, and an open still costs nothing |
| [lanes](lanes.md) | Spreading creates, against the cost of a listing |
| [dating-requests](dating-requests.md) | How a front-end that wakes knows that a request is old |
| [versions](versions.md) | Where a record's old value is kept for snapshots, and how it is read |
| [connections-in-doubt](connections-in-doubt.md) | Why deletes were refused after a stall, and when a connection is now replaced |
| [many-clients](many-clients.md) | Why a front-end collapsed under thousands of clients, and what each of them still costs |
| [commit-wait](commit-wait.md) | Why a request is dated by the latest that the time can be, and waits before its ack |
| [head-starts](head-starts.md) | How a request that keeps being overtaken gets through, and what a refusal costs each client |
| [kept-answers](kept-answers.md) | Why the end of one job halved the next one's creates, and answers that are stored by the block |
| [s3-attempts](s3-attempts.md) | An SDK's retry voids its earlier attempts, with no clock |
| [stale-requests](stale-requests.md) | How the commit keeps an old request from undoing a newer one |
| [locks](locks.md) | Clients' locks as records, leases in the commit, and waiters that nobody tells |
| [nfs-transport](nfs-transport.md) | XDR, one memory budget, batched replies and handles |
| [admission](admission.md) | Bounding a front-end's connections and memory, against strangers and crowds |
| [s3-requests](s3-requests.md) | What an S3 request costs, and when it counts |
| [s3-users](s3-users.md) | Public and shared buckets, symbolic links, tags, and lifecycle rules that remove nothing new |
| [s3-hashing](s3-hashing.md) | MD5, SHA-256 and CRCs on the way in |

| Running it | |
|---|---|
| [map-leases](map-leases.md) | Why a change to a mapped file waits for its mappers, so that a merge loses no store |
| [conditional-write-back](conditional-write-back.md) | How a mapped page is saved without undoing bytes that it has not seen |
| [extended-attributes](extended-attributes.md) | Where attributes are stored and how they are bounded; `RENAME_NOREPLACE`; what `fallocate` can promise |
| [choice-of-path](choice-of-path.md) | Which files go through the kernel's pages, and why the mount still looks at its callers |
| [read-around](read-around.md) | How random faults of a mapping read only their own pages |
| [mount-transfers](mount-transfers.md) | How near a mount comes to the limit of FUSE, and how it leaves a slow front-end |
| [directory-leases](directory-leases.md) | How a mount walks a path with no request, and is still never out of date |
| [walking-without-leases](walking-without-leases.md) | What a path must cost a mount that cannot trust its clock, and a cheaper lookup before a create |
| [one-question-for-a-path](one-question-for-a-path.md) | How a mount asks once for a whole path, with no clock and no old answer |
| [creates-outside-the-lock](creates-outside-the-lock.md) | How a mount's threads change one directory side by side |
| [cost-of-a-request](cost-of-a-request.md) | Where a mount's CPU went, and why it has a loop of its own and few processors |
| [samples-beside-a-save](samples-beside-a-save.md) | Why a mount's samples waited for seconds during a save, and how far its writers may run ahead |
| [a-mounts-own-queue](a-mounts-own-queue.md) | Why a wider window made restores collapse, and when a silent front-end gets longer |
| [cliffs-of-the-mount](cliffs-of-the-mount.md) | Work whose cost on a mount grew with something that should not matter |
| [small-files-on-the-mount](small-files-on-the-mount.md) | The fewest calls that keep a mount current, and choosing a front-end by lane |
| [mount](mount.md) | A native client: what it keeps, and when a change may go to another front-end |
| [csi](csi.md) | Volumes for Kubernetes: controllers with no lock, and mounts that outlive their driver |
| [one-kernel-inode](one-kernel-inode.md) | Why a file that has changed elsewhere keeps its node id, and how the kernel is told |
| [floating-addresses](floating-addresses.md) | How an NFS mount outlives its front-end |
| [status](status.md) | What "healthy" means, and how status knows |
| [watching](watching.md) | Heartbeats, probes and status at a cost that does not grow with the cluster; 320 front-ends, and 576 drives |
| [top](top.md) | Who is busy, over all front-ends, when they never talk to each other |
| [fair-sharing](fair-sharing.md) | Turns by job on a busy front-end, and limits that hold over all of them |
| [memory-of-limited-projects](memory-of-limited-projects.md) | A project at its limit gets only a part of each share, and every client's bound follows what is free |
| [metadata-quotas](metadata-quotas.md) | Keeping one project from filling the metadata, by drawing records at random |
| [upgrades](upgrades.md) | Why a protocol version only adds verbs, and formats change by features |
| [format-floor](format-floor.md) | Retiring the features of 25d8cf4e: what is migrated, what is still read, and how nodes and pages can be replaced |
| [capacity](capacity.md) | Counting only the space that can be written |
| [rot](rot.md) | Why one bad block, or one foreign write, has a whole drive verified |
| [many-processes](many-processes.md) | 152 processes on one machine, and a front-end's heap |
| [unmeasured-switches](unmeasured-switches.md) | Why TLS for S3, a password for the dashboard, three options of exports and a mount's cache are off by default |

| Checking it | |
|---|---|
| [simulation](simulation.md) | The whole stack under seeded faults, and which test notices each rule |
| [quick-ci](quick-ci.md) | One queue for the tests in virtual time, in an order that repeats; sweeps that caught nothing |
| [prices](prices.md) | Charging for messages, bytes and syncs in virtual time, and how near that comes to real machines |
| [cell-model](cell-model.md) | Every interleaving of one cell, on the real code, and what that found |
