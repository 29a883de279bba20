// Package replica keeps copies of a project in any S3 store, and restores them.
//
// A copy is of one snapshot. Its inodes, names and extents are the records of an index, which is a B-tree that is never
// changed in place. The next copy applies fs.Changes to that, and shares all the other nodes and data. So it costs what has
// changed, and yet no copy needs an earlier one. Nodes and data are blobs with checksums, which are gathered into packs.
//
//	copies/NUMBER.json      a manifest: the root of the index
//	unfinished/NUMBER.json  how far the run has got that makes that copy
//	packs/NUMBER/ID         a pack that was written for that copy
//
// Invariant: everything that a manifest leads to exists.
//
//  1. No object is overwritten, but for an unfinished one, which is only a hint.
//  2. Packs are written before whatever points at them. The manifest comes last, and only if its name is free.
//  3. A copy lists the packs that it is the first not to need. Those are deleted once it is the oldest.
//
// So a run can be killed at any step. What it has left is used, or deleted, by the next.
package replica
