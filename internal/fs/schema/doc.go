// Package schema has the namespace's keys and records: their formats, and their pure methods.
// It does no I/O, and knows nothing of transactions or callers.
//
// Everything is a record of the tree, and an inode's records follow it:
//
//	| Inodes | ino |                         the inode
//	| Inodes | ino | 'a' | op id |           the id of a request that has taken effect
//	| Inodes | ino | 'b' | index |           a blob too long for the inode
//	| Inodes | ino | 'c' | number |          the extents of one chunk of a file, last chunk first
//	| Inodes | ino | 'c' | number | 0 |      the receipts of the latest writes to that chunk
//	| Inodes | ino | 'd' | hash |            a dead end, which has only stamps
//	| Inodes | ino | 'e' | lane | name |     a directory entry, or its tombstone
//	| Inodes | ino | 'l' | end | index |     a part that an object is made of
//	| Inodes | ino | 'm' | number |          a native mount's lease on the pages that it has mapped
//	| Inodes | ino | 'o' | index |           a piece of the extended attributes
//	| Inodes | ino | 'p' | number |          a part of an upload
//	| Inodes | ino | 'w' | number | op id |  an earlier receipt
//	| Lanes | lane | ino | name |            an entry of a wide directory
//	| Uploads | shard | bucket | ino |       an upload in progress
//	| Restores | command | began | index |   what an unfinished restore has chosen
//	| Removals | ino |                       a removed tree that is being taken apart
//	| Lingering | session | time | ino |     a file without a name, which may still be open
//	| Snapshots | project | name |           a snapshot
//	| SnapshotNotes | id | neighbourhood |   where it holds old versions of records
//	| Pins | source | clone |                a file that a clone reads from
package schema
