# Imports that succeeded, and were wrong

*2027-01-10.* **Found by** a review of `internal/importer`, and by imports into a cluster of real processes. No release had the command.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `mv current old; mv next current` in the source, a run called `current/f` unchanged, and kept the old bytes under the same ETag | The version was size, mtime and ctime. Files that are written within one tick share those, and renaming a directory moves no file's ctime | The version has the inode's number, mode and owner too | `TestAnImportSeesAnotherFileWithTheSameSizeAndTimes` |
| A new name got another file's bytes | Names that wait for their other hard links were gathered by inode number, which can be used again during a walk | They are gathered by number and version | `TestAnImportLinksNoNameToAnInodesEarlierContent` |
| By reading: every part succeeds, and one part's share of a tree is missing | A part dropped a name whose `stat` had failed, unless the name was its own. But each part has files in every directory | Whoever cannot examine a name reports it | `TestEveryPartReportsADirectoryThatItCannotExamine` |
| 996 of 1,127 objects came, with no word of the rest | A proxy answered the second page with status 200 and `<Error>`. The S3 library takes any XML for a last page | The transport reads each page whole, and fails what is no listing. The library then asks again, also for a page that is cut off. Replication has the same client | `TestAListingDoesNotEndAtAPageThatIsNotWhole` |
| By reading: a write just after a file was read is never caught up | The importer waited 20 ms for the ctime to be able to move. Lustre keeps whole seconds | It waits a second more if the ctime has no fraction | `TestAFileIsReadOnlyOnceItsCtimeWouldMove`, of the rule alone |
| A bucket got the key `dir/` after `dir/f` had been imported. No later run made it, so the directory went with its last file | A directory that keys imply was adopted as it was | It is made a key as by a PUT, unless it is one | `TestAnImportCatchesUpWithTheKeyOfADirectoryThatIsThere` |

Three lesser ones: a changed extended attribute of the top ended every later run before its first file; a sparse file of over 2^60 bytes was made, and `fsck` then counted a negative total; and a time after 2262 wrapped around.

**The price.** A source without stable inode numbers is copied again by each run. The other choice is a wrong file that no later run mends, and that only `--verify` finds.
The device's number is not in the version, since it differs between mounts and machines.

## Left open

**IMPORT1.** Catching up misses a change of an object's tags alone, since that moves nothing that a listing shows. `TestAnImportCatchesUpWithAnObjectsTags` is marked.
The cure is a request for each object in each run, where a listing takes one for a thousand. `--verify` reads the tags anyway, and could compare them, but the plain run would stay wrong. Neither was built.

**IMPORT2.** A file has one note, with a hash of the path under which it was first made. Once the source lacks that path, its other names look just like a file that a user has renamed or linked there, which an import must spare.
So they are named, and the run fails. `TestAnImportCatchesUpWithAFileThatHasLostItsFirstName` is marked. The cure is a note for each name, or the source's inode number in the note: either is another stored form.

The wait for the ctime trusts that the source's clock agrees with the importer's.
Two importers that are given the same part take each other's scratch names away. They lose nothing, but named 6 of 5,000 files as changing.
A clone drops the note of a symbolic link, so an import into a clone names each link.

## What held

On four or seven enclosures, compared through a mount, by boto3 or by `--verify`, and checked by `fsck`:

- Twelve rounds of SIGKILL, SIGINT and SIGTERM among 7,500 files, with one importer, two parts, and two on the same part, and with changes and snapshots between them.
- Five rounds of SIGKILL for three parts in a directory of 30,000 names. Two parts then finished it.
- 4,000 samples, imported or restored. 70% were deleted, one enclosure was drained, and another killed.
- An enclosure killed during an import, and an importer stopped for over 30 s.
- A full cluster, and a project over its quota: a clear error. The full cluster's import was resumed and verified. A quota bites late, as for any writer: a run of 286 MiB ended before one of 20 MiB had refused it.
- Users' writes, appends, truncations, stores through `mmap`, `copy_file_range`, PUTs and tags, with the mtime set back: all kept and named, and each write moved the ETag.
- A copy by `shoal replicate`, restored: the next import found all of it unchanged.
- Keys with spaces, `+`, `%`, control characters and gzip encoding, through a proxy that cut or refused 6% of the answers. A key of spaces alone is refused by the S3 library, and named.
- With a front-end of 25d8cf4e the feature stays off, and the command says so.

`TestAnImportThatCatchesUpMayStopAtAnyWrite` now stops a replacement and a batch at every write. Another importer finishes, and then the first wakes.

**A batch of several leaves, and a packed stripe.** `TestABatchOfSeveralLeavesMayBeKilled` kills an import of 64 files with long names, of which 24 are samples. A profile of coverage showed that it cuts leaves, names in several transactions and packs strips.
Each name must then lead to all its bytes, a second run must finish, and upkeep must leave neither a problem nor garbage. It was run once before and after each of its 280 or so writes, and found nothing.
That takes about three minutes, so the suite takes every 47th. It fails if the names are written before the inodes.

**The quota is as the manual has it:** a project can pass it by what is written in a few seconds, and the run of 286 MiB had ended by then.
In `TestAQuotaStopsAnImportWithinSeconds` a slow import reaches its quota after 1 s, and is refused after 4.1 s. The next run adds nothing. Without `keepAccounts` the first is never refused.
