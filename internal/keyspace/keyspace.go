// Package keyspace divides the tree among its users, by the first byte of a key.
package keyspace

const (
	AccessKeys    byte = 'a' // S3 credentials
	Addresses     byte = 'b' // claims on floating addresses
	Settings      byte = 'c' // of buckets
	History       byte = 'd' // who has run each command that changes the cluster
	Exports       byte = 'e' // NFS exports
	FormerRights  byte = 'f' // what exports and access keys were until lately
	Lingering     byte = 'g' // files without a name that may still be open, by session and time
	HostNames     byte = 'h' // only earlier builds wrote and read these
	Inodes        byte = 'i' // each inode, then its entries or extents
	Jobs          byte = 'j' // long work that the front-ends share
	Replicas      byte = 'k' // where each project is copied to, and when
	Lanes         byte = 'l' // the entries of wide directories
	ChangeMarks   byte = 'm' // where records have changed since each snapshot
	DirtyZones    byte = 'n' // where each session may have changed a project's usage
	Tallies       byte = 'o' // each project's usage, by range of inodes
	Projects      byte = 'p' // each project's settings and total usage
	Restores      byte = 'q' // what each unfinished restore has chosen from the trash
	Removals      byte = 'r' // trees that have been removed, and are being taken apart
	Segments      byte = 's' // each arena, then where its segments lie
	BackRefs      byte = 't' // what was written into each segment
	Uploads       byte = 'u' // multipart uploads, by bucket and key
	Snapshots     byte = 'v' // each project's snapshots, by name
	SnapshotNotes byte = 'w' // where each snapshot holds old versions of records
	Pins          byte = 'x' // the files that clones read from
	Locks         byte = 'y' // clients' locks on files; after all that a lease can guard, so that it anchors that
	WorkList      byte = 'z' // where there will be garbage, by the time at which it can go
)

// End returns the least key above all those that start with prefix, which must
// not consist of 0xff bytes alone.
func End(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
