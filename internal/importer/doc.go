// Package importer brings a directory or a bucket into the cluster.
//
// It keeps no record of its progress. Each inode that it makes carries a note, which says where that came
// from and how it was left. So to resume, to catch up and to begin are all the same walk.
//
// Invariants:
//
//  1. A file gets its name only when it is whole. One that takes several steps is made under a scratch name.
//  2. A file is replaced only if its note shows that it came from the same path of the same source, and that
//     nobody has changed it since. The rename checks that again. Nothing else is replaced, and nothing is deleted.
//  3. A directory that was not imported keeps its owner and its mode.
//  4. Whatever is left out is reported.
//
// See journal/design/import.md.
package importer
