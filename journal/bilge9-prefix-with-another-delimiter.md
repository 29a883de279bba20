# BILGE9: a listing with another delimiter than `/` leaves out a prefix that was never empty

Found in looking for the like of [SILT2](silt2-listing-loses-a-prefix.md), in virtual time. A part is open.

**How it showed.** `p-2` was put, and then `p-1` deleted. A listing with the delimiter `-` that ran meanwhile had no `p-`.

**Cause.** Such a prefix is no directory, and is listed only if one of its keys is. The listing read the entry of `p-1`, and then found that its file had gone.
In a directory that spans several leaves, it can also read the place of `p-2` before the put, and that of `p-1` after the delete.

**Fix.** A file's entry is now enough for its prefix. That closes it for the files of a directory whose entries are in one leaf.

**What is open.** Larger directories, and prefixes whose keys lie in several subdirectories. Three ways were worked out, and none was built.

- Search each prefix that has a recent tombstone until two searches agree, as for SILT2. In a wide directory that is 2,048 scans for each prefix, so a listing after a large delete would time out.
  To search a page's prefixes together would avoid that, but needs the merge of the lanes to yield tombstones.
- Read the page again until two readings agree. They never do while anything in it is being deleted.
- Compare the readings for each prefix. A page can pass any number of tombstones, so that needs memory without a bound.

**Tests.** `internal/fs`: `AListingKeepsAPrefixThatEndsInAnotherDelimiter`, and `AListingOfAWideDirectoryKeepsAPrefixThatEndsInAnotherDelimiter`, which is marked.

**Cost.** None.
