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
| `export add` replaces the export of a directory that was renamed away | [SILT3](silt3-export-of-a-renamed-directory.md) |
| `trash restore` is refused for good once `PATH.not-removed-*` has been removed | Not for good, but it led to [SILT4](silt4-restore-refused-after-a-restore.md) |
| `trash list` shows 0 B, or two slashes | [SILT5](silt5-trash-list.md) |
| A hidden directory expires before its file | No bug. By then the whole period has passed since the program removed both. The file is kept for longer, and was listed and restored under `/lost+found` |

## Newer leads, not yet settled

Later testers read these, or saw them once.

- `fsck` said "damaged" of sound files while all the enclosures were restarting, and did not wait for `--patience`. Seen once.
- After every ledger had rotted three times, status spoke of unverified data for over 40 s. Seen once.
- An old copy of `shoal.fast` alone, from before a far spare was used, is refused as too short, so the drive waits for an operator.
- While two machines move the same directories between parents, about 1% of a native mount's calls in them get ESTALE.
- A program that is killed in an outage, in the middle of a rename over an open file, leaves `.shoal-unlinked-*` for good.
- Linux's NFS client loses stores into a mapping's last, partial page after a `pwrite` has extended the file. It seems to be Linux's own bug, but nobody has looked at the wire.
- The rclone recipe fails on keys with U+201B, and a copy into a directory loses the user metadata `tier`, `btime`, `atime` and `content-type`.
- CI boots only Linux 6.1, whose `open(O_CREAT)` differs from that of 6.12, which the documents recommend.
