# FROZEN6, WEEK10 and GIANT1: `fsck` misjudged clones

**Found by** three testers of 613619b0.

| How it showed | Cause | Fix |
|---|---|---|
| An object of parts was emptied, written again and cloned. `fsck` called the clone damaged | The truncation frees the parts, but leaves their layout records. The clone pinned parts that had gone | `partsUnder` gives none if the source shows no base as of the cut |
| A clone had lost its source, and only a snapshot still had it. `fsck` said "clean" | Only live layout records were checked | Their versions are checked too, and reported if something holds them |
| A clone that had lost a chunk to [FROZEN2](frozen2-trimmer-drops-what-a-new-clone-needs.md) read zeros, and `fsck` said "clean" | A missing chunk is a hole | A part, or an object that was put and never changed, has no holes. So its chunks are counted |

**Price.** `fsck` reads the source's chunk records once for each clone.

**Tests.** `TestFsckFindsNoFaultInTheCloneOfAnObjectThatWasEmptied` and `TestFsckFindsACloneWhoseSourceHasLostARecord` in `test/projects`.

**What is left.** Nothing tells a lost chunk from a hole in a source that was written through a mount. An inode's count of holes is only a lower bound.
