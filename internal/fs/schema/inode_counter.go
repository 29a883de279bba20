package schema

// An inode stores one Counter, whose meaning depends on what the inode is. These methods name the meanings.
// The fourth is BucketRemoval.

// Truncations counts the times that a file's size has been set.
func (n *Inode) Truncations() uint64 { return n.Counter }

// CountTruncation adds one to Truncations.
func (n *Inode) CountTruncation() { n.Counter++ }

// UploadVersion counts the changes to the parts of an upload.
func (n *Inode) UploadVersion() uint64 { return n.Counter }

// CountUploadChange adds one to UploadVersion.
func (n *Inode) CountUploadChange() { n.Counter++ }

// ProjectsBegun is the root directory's count of the projects that have ever been begun.
func (n *Inode) ProjectsBegun() uint64 { return n.Counter }

// CountProject adds one to ProjectsBegun.
func (n *Inode) CountProject() { n.Counter++ }
