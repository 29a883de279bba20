# FLASH4: a rotten drive was verified from the page cache

**How it showed.** The review of 613619b0 rotted a disk beneath its file system, after clients had read half of the objects. The drive was verified, status said healthy and `fsck` said clean.
After a reboot with two other drives blank, up to 52 of 200 acked objects were lost.

**Cause.** Verification, the scrub and `fsck` used ordinary reads, which the host answered from its cache. The tests rotted drives by writing to their files, which changes the cache too.

**Fix.** Those reads, and a rebuild's, carry `Op.Verifies`. The enclosure reads Bulk past the cache. For Fast it compares the cached blocks with the disk, and writes those that differ again through its log before it answers (`internal/enclosure/verify.go`).

**Rejected on paper.**
- To return the disk's bytes of Fast: the mender's swap is compared with the cache, finds the sound header there, and writes nothing.
- To drop the range from the cache: `FADV_DONTNEED` leaves dirty pages, lent ones, and large folios that reach beyond the range.
- To lose the drive at a difference: it would then vouch for nothing, its copy of the map included, for the sake of one block.

**Test.** `internal/enclosure`: `TestAVerifyingReadOfBulkSeesRotBeneathTheCache` and `TestWhatAVerifyingReadOfFastReturnsOutlastsAPowerCut`. `internal/stripe`: `TestWhatVouchesForADriveReadsItsDisk`.

**Cost.** The sweep now reads each cached page from the disk as well, and makes the kernel write a dirty one back first. A rebuild no longer gains from cached strips. Neither has been measured.

**What is left.** An enclosure of an earlier build ignores the mark, and its word still counts: the changelog has the operator run `fsck` after the upgrade.
Rot that lies only beneath cached metadata is mended without status saying `DRIVE_ROTTED`.
