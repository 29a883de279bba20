# SNAP4: `copy_file_range` cloned a few bytes, and copied a whole file that it had cloned

Found by a tester of snapshots, and shown on a real mount. Neither was released, and the bytes were right in both.

| How it showed | Cause | Fix | Test in `test/mount` |
|---|---|---|---|
| A copy of the first 8 KiB of a large file held all of its space, after that had been deleted | Only the source's size was judged, and a pin is for a whole inode | A call must ask for 256 MiB, or reach the end | `TestTheHeadOfALargeFileIsNotCloned` |
| After a lost answer, the kernel wrote every byte over the clone, which still held its source | The repetition found the target no longer empty, and said to copy | It succeeds if the target has just that range of the unchanged source | `TestACopyWritesNoBytesIfTheAnswerToItsCloneIsLost` |

**A wrong guess.** The second was expected to give `EIO` on a mount that cannot trace its callers. It did not.

UploadPartCopy cannot know whether other parts will follow, so one part went on holding its whole source until pins gained ranges.
