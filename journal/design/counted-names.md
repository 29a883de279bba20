# A name in the trash holds its file

2027-01-08. In force. A file counts its names in the trash, and goes with the last of them (`fs/trash_keptnames.go`).

## The problem

A file was in the trash under the last name that it lost, and empty inodes stood for its earlier names. The file did not know of those.
So it could expire before them ([CUDDY6](../bugs/cuddy6-file-expires-before-its-name.md)), or be tagged behind their backs ([YARD4](../bugs/mast1-tags-of-hard-links.md#a-name-that-is-in-the-trash)).
And an item passed from one inode to another when a restore or `trash empty` took the file, which other restores then missed ([THOLE1](../bugs/thole1-two-restores-share-hard-links.md)).
Each had been narrowed by itself: by a later date for the sweep, a search of every trash, a second listing and a third.

## The options

| Way | Outcome |
|---|---|
| Keep a file for the longest trash of any project | Built earlier. `trash empty` could no longer free it |
| Count the kept names in `Links` | Not built. Clients see that number, and every test of "the last name" would change its meaning |
| A count of its own | Chosen |

With the count, every name of such a file is an empty inode, the last one too. The file is then *nameless*: it is listed nowhere, has no date, and counts as trash bytes of the project in which it lost its last name.

## What went, and what stayed

The hand-over of `trash empty` went, with the restore's last listing and its tests for a file that had been handed over.

I expected `notePurge` to go too. It cannot: a kept name's inode is deleted whether it is restored or purged, so a restore that is run again must still be told which.

Names that an older build has kept hold nothing until `shoal upgrade` has counted them, and an operator may put that off for months. So `fs/trash_uncounted.go` keeps the later date and the second listing until the map says `LinksCounted`.
For that time `trash empty` refuses what it used to hand over. That file can go with the feature.

The count fences the ranges that may have trash, and does not merely scan them. Otherwise a delete that was paused with an older map could add an uncounted name behind it.

## The price

By reading; nothing was timed. A file that never had a second name pays nothing. To delete one of several names writes the same two inodes as before.
The last name of such a file writes one inode more. To purge a kept name changes its file too, which is mostly in another leaf.
A restore lists the trash once, where it listed it twice or four times.

A file that is deleted where there is no trash keeps its bytes for as long as another trash lists a name of it. And it cannot be tagged for that long.
