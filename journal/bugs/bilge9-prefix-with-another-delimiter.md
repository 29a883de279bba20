# BILGE9: a listing with another delimiter than `/` leaves out a prefix that was never empty

Found in looking for the like of [SILT2](silt2-listing-loses-a-prefix.md), in virtual time.

**How it showed.** `p-2` was put, and then `p-1` deleted. A listing with the delimiter `-` that ran meanwhile had no `p-`.

**Cause.** Such a prefix is no directory, and is listed only if one of its keys is. The listing read the entry of `p-1`, and then found that its file had gone.
In a directory that spans several leaves, it can also read the place of `p-2` before the put, and that of `p-1` after the delete.

**Fix.** A file's entry is now enough for its prefix. That closed it for the files of a directory whose entries are in one leaf.

For larger directories, and keys in several subdirectories, the merge of the lanes now yields tombstones too (`internal/fs/object_listdoubts.go`). A prefix under which the listing
meets only records that lead to no key is in doubt. It is searched until two searches in a row read the same records, as for SILT2, and is listed if a search finds a key, or if eight do not agree.
A search reads every lane, so up to 1,024 prefixes of a directory share one. That also bounds the memory.

Tombstones are swept after two minutes. So a listing that has been reading a directory for one minute drops what it has read ahead, and goes on from its last child.

Two other ways were not built. To read the page until two readings agree never ends while anything in it is being deleted. To compare whole readings for each prefix needs memory without a bound.

**Symbolic links.** At first the searches compared only a link's entry. A prefix that held only links was then missed if each target was absent whenever it was looked for, while another was there.
That was shown in virtual time, with one file that was renamed between the listing's reads. Now the entries and tombstones on the way to each target are compared too.
The modes of the directories on that way are not, so a link counts as no key whenever the caller may not follow it.

**Tests.** `internal/fs`: `AListingKeepsAPrefixThatEndsInAnotherDelimiter`, `AListingOfAWideDirectoryKeepsAPrefixThatEndsInAnotherDelimiter`, `AListingKeepsAPrefixWhoseKeysMoveBetweenSubdirectories`, `AListingKeepsAPrefixOfLinksWhoseTargetsComeAndGo`
and `ASlowListingKeepsAPrefixWhoseTombstoneIsSweptMeanwhile`. `AListingLeavesOutManyPrefixesThatWereEmptiedBeforeIt` checks that a doubt alone lists nothing.

**Cost.** None with the delimiter `/`, or with none. With another, a tombstone can cost as much to pass as its key did, and prefixes that hold no key are read twice more.
That was not measured. A prefix whose names change during all eight searches is listed, even if none of them was a key.
