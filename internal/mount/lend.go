package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/device"
	"shoal/internal/mount/readahead"
)

// A lentResult has the kernel copy a READ's bytes straight from read-ahead. The kernel sends the parts of a large read
// one at a time, so a reader's rate is set by the copies of each. See journal/design/mount-transfers.md.
type lentResult struct{ *readahead.Loan }

var _ device.Slices = lentResult{}

func (r lentResult) Size() int                            { return r.Len }
func (r lentResult) Slices() [][]byte                     { return r.Parts }
func (r lentResult) Bytes(p []byte) ([]byte, fuse.Status) { return r.CopyTo(p), fuse.OK }
func (r lentResult) Done()                                { r.Release() }
