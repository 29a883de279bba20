package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/mount/device"
	"shoal/internal/mount/memory"
	"shoal/internal/mount/readahead"
)

// The kernel sends the parts of a large read one at a time. So a reader's rate is set by the copies of each part,
// and by two wake-ups. See journal/design/mount-transfers.md.

const (
	// maxPoll is about as long as the copy of one part takes.
	maxPoll         = 300 * time.Microsecond
	maxSkippedPolls = 32
)

// A lentResult has the kernel copy a READ's bytes straight from read-ahead.
type lentResult struct {
	*readahead.Loan
	fs *fileSystem
}

func (r lentResult) Size() int                            { return r.Len }
func (r lentResult) Slices() [][]byte                     { return r.Parts }
func (r lentResult) Bytes(p []byte) ([]byte, fuse.Status) { return r.CopyTo(p), fuse.OK }

// Done follows the answer.
func (r lentResult) Done() {
	r.Release()
	isLoneStream := r.WasReady && r.Len > memory.MaxBuffer/2 && r.fs.transfers.Load() == 0
	if isLoneStream {
		r.fs.poller.pollIfUseful(r.fs.requests)
	}
}

// A poller keeps one thread awake for a stream's next part, which then need not wait for a core to wake.
type poller struct {
	mu sync.Mutex
	// misses counts the polls in a row that have found nothing. After each, as many are skipped, so a slow reader costs little.
	misses, toSkip int
}

func (p *poller) pollIfUseful(requests *device.Device) {
	if !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	switch {
	case p.toSkip > 0:
		p.toSkip--
	case pollForRequest(requests):
		p.misses = 0
	default:
		p.toSkip = p.misses
		p.misses = min(p.misses+1, maxSkippedPolls)
	}
}

func pollForRequest(requests *device.Device) (hasCome bool) {
	for began := time.Now(); time.Since(began) < maxPoll; {
		if requests.HasRequest() {
			return true
		}
		unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The reader may be waiting for this very core.
	}
	return false
}
