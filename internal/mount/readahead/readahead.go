// Package readahead fetches the bytes that a program is about to read.
//
// It reads ahead only of reads that follow one another, directly or at a fixed
// stride, and by no more than twice what they have covered. So a loader that picks
// samples at random from a large file costs the cluster little more than their bytes.
//
// Invariant: bytes are served only in the generation in which they were asked for.
// The caller starts a new generation whenever it knows that the file has changed.
package readahead

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/mount/memory"
)

const (
	// A stream has between minWindow and maxWindow bytes fetched ahead of it.
	minWindow = 64 << 10
	maxWindow = 32 << 20
	// maxStrides bounds the reads that are fetched ahead of a stream with a stride.
	maxStrides = 32
	// maxStreams is how many runs of reads one open file keeps track of. Each thread that shares it may have one.
	maxStreams = 64
	// maxSlack is how far from a stream's end a read may fall and still continue it.
	// The kernel sends the reads for a mapped file several at a time, in no order.
	maxSlack = 8 << 20
	// idleLimit frees the memory of a file that is open but no longer read.
	idleLimit = 5 * time.Second
)

// A Fetch reads a file from the cluster. It fills less than p only at the file's end.
type Fetch func(ctx context.Context, offset int64, p []byte) (int, error)

// A View is what the caller knows of a file.
type View struct {
	Generation uint64
	Size       int64 // only a hint, beyond which nothing is fetched ahead
	// KernelReadsAhead says that the read is for the kernel's pages, and so may be speculative itself.
	KernelReadsAhead bool
}

// A Reader serves the reads of one open file. It is safe for concurrent use.
type Reader struct {
	fetch  Fetch
	budget *memory.Budget

	mu         sync.Mutex
	generation uint64
	streams    []*stream   // the most recently used first
	timer      *time.Timer // runs while there may be pieces
	usedLately bool        // since the timer was set
}

// A stream is a run of reads that follow one another.
type stream struct {
	end     int64    // of its furthest read
	covered int64    // bytes that its reads have asked for
	fetched int64    // where the next piece would start
	pieces  []*piece // in order of offset
	// hasMetEnd says that one of its pieces has ended where the file then did.
	hasMetEnd bool
	// If stride is not 0, each read has readSize bytes, and starts stride after the last.
	stride, readSize int64
}

// A piece is one fetch.
type piece struct {
	offset, end int64
	buffer      *memory.Buffer
	done        chan struct{}
	filled      int // valid once done is closed; 0 if the fetch failed

	// Under the Reader's lock.
	users  int   // the stream, the fetch, and any reads that are copying from it
	served int64 // bytes
}

// New returns a Reader that holds nothing.
func New(fetch Fetch, budget *memory.Budget) *Reader { return &Reader{fetch: fetch, budget: budget} }

// Read returns len(p) bytes, up to memory.MaxBuffer, unless the file ends first. Only a fresh fetch
// can say that it does. Those that have not been read ahead are fetched into their place in p.
func (r *Reader) Read(ctx context.Context, view View, offset int64, p []byte) (*Loan, error) {
	if len(p) == 0 {
		return LoanOf(nil), nil
	}
	loan := r.plan(view, offset, offset+int64(len(p)))
	if err := r.gather(ctx, loan, offset, p); err != nil {
		loan.Release()
		return nil, err
	}
	return loan, nil
}

func (r *Reader) gather(ctx context.Context, loan *Loan, offset int64, p []byte) error {
	for _, piece := range loan.pieces {
		select {
		case <-piece.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		skip := int(offset-piece.offset) + loan.Len
		if skip < 0 || skip >= piece.filled {
			break
		}
		loan.add(piece.buffer.Bytes[skip:min(piece.filled, skip+len(p)-loan.Len)])
	}
	if loan.Len == len(p) {
		return nil
	}
	rest := p[loan.Len:]
	n, err := r.fetch(ctx, offset+int64(loan.Len), rest)
	loan.add(rest[:n])
	return err
}

// HoldsBytes reports whether anything has been read ahead.
func (r *Reader) HoldsBytes() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.streams, func(s *stream) bool { return len(s.pieces) > 0 })
}

// Drop forgets all that has been read ahead.
func (r *Reader) Drop() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dropStreams(0)
}

// plan notes a read, sees to any fetches ahead of it, and returns an empty Loan of the pieces that overlap it.
func (r *Reader) plan(view View, offset, end int64) *Loan {
	r.mu.Lock()
	defer r.mu.Unlock()
	if view.Generation != r.generation {
		r.generation = view.Generation
		r.dropStreams(0)
	}
	s := r.streamAt(offset, end-offset)
	loan := &Loan{reader: r}
	var ready int64
	for _, p := range s.pieces {
		overlap := min(end, p.end) - max(offset, p.offset)
		if overlap <= 0 {
			continue
		}
		p.users++
		p.served += overlap
		loan.pieces = append(loan.pieces, p)
		if p.isDone() {
			ready += overlap
		}
	}
	loan.WasReady = ready == end-offset
	s.end = max(s.end, end)
	s.pieces = slices.DeleteFunc(s.pieces, func(p *piece) bool {
		isUsedUp := p.served >= p.end-p.offset && p.end <= s.end
		wasSkipped := p.end < s.end-maxSlack
		if isUsedUp || wasSkipped {
			p.release()
		}
		return isUsedUp || wasSkipped
	})
	switch window := s.window(view, end-offset); {
	case s.stride > 0:
		r.fetchStrides(s, view.Size)
	case window > 0 && loan.WasReady: // A fetch wakes another thread, which would only delay this read.
		loan.topUp = func() { r.topUp(s, window, view.Size) }
	case window > 0:
		r.fetchAhead(s, window, view.Size)
	}
	s.covered += end - offset
	r.usedLately = true
	return loan
}

// topUp is fetchAhead for a stream that may have been dropped.
func (r *Reader) topUp(s *stream, window, size int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.streams, s) {
		r.fetchAhead(s, window, size)
	}
}

// streamAt returns the stream that a read continues, or a new one.
func (r *Reader) streamAt(offset, size int64) *stream {
	var s *stream
	if i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.isContinuedBy(offset, size) }); i >= 0 {
		s = r.streams[i]
		r.streams = slices.Delete(r.streams, i, i+1)
	} else {
		s = &stream{stride: r.strideTo(offset, size), readSize: size}
	}
	r.streams = slices.Insert(r.streams, 0, s)
	r.dropStreams(maxStreams)
	return s
}

func (s *stream) isContinuedBy(offset, size int64) bool {
	if s.stride > 0 {
		return size == s.readSize && offset+size == s.end+s.stride
	}
	slack := min(s.covered, maxSlack)
	return s.end-slack < offset && offset <= s.end+slack
}

// strideTo returns the distance between a read and each of the two before it, if all
// three are of one size and evenly spaced. Otherwise it returns 0.
func (r *Reader) strideTo(offset, size int64) int64 {
	if len(r.streams) < 2 {
		return 0
	}
	second, first := r.streams[0], r.streams[1]
	stride := second.end - first.end
	areAlike := first.covered == size && second.covered == size
	if areAlike && stride > size && offset+size == second.end+stride {
		return stride
	}
	return 0
}

// fetchStrides fetches only what a stream will read, and not the gaps between.
func (r *Reader) fetchStrides(s *stream, size int64) {
	latest := s.end - s.readSize
	ahead := min(max(2*s.covered/s.readSize, 1), maxStrides)
	s.fetched = max(s.fetched, latest+s.stride)
	for s.fetched < size && (s.fetched-latest)/s.stride <= ahead {
		if !r.startPiece(s, s.fetched, min(s.fetched+s.readSize, size)) {
			return
		}
		s.fetched += s.stride
	}
}

// window returns how far to fetch ahead of a read of the given size.
func (s *stream) window(view View, readSize int64) int64 {
	switch {
	case !view.KernelReadsAhead:
		return 2 * s.covered
	case s.covered <= readSize: // One sample may lie in two reads.
		return 0
	}
	return s.covered / 2
}

// fetchAhead tops up a stream's window, as far as there is memory to spare.
func (r *Reader) fetchAhead(s *stream, window, size int64) {
	window = min(max(window, minWindow), maxWindow)
	// Pieces grow with the window, until they are the aligned MiBs that the cluster reads best.
	pieceSize := min(window/2, memory.MaxBuffer)
	s.fetched = max(s.fetched, s.end)
	for s.fetched < size && s.fetched+pieceSize <= s.end+window {
		boundary := s.fetched - s.fetched%memory.MaxBuffer + memory.MaxBuffer
		end := min(s.fetched+pieceSize, boundary, size)
		// A file that keeps growing would cost a fetch for each append.
		if end == size && s.hasMetEnd && s.fetched > s.end+pieceSize {
			return
		}
		s.hasMetEnd = s.hasMetEnd || end == size
		if !r.startPiece(s, s.fetched, end) {
			return
		}
		s.fetched = end
	}
}

// startPiece returns false if there is no memory to spare.
func (r *Reader) startPiece(s *stream, offset, end int64) bool {
	buffer := r.budget.TryTake(int(end - offset))
	if buffer == nil {
		return false
	}
	p := &piece{offset: offset, end: end, buffer: buffer, done: make(chan struct{}), users: 2}
	s.pieces = append(s.pieces, p)
	go r.fill(p)
	if r.timer == nil {
		r.timer = time.AfterFunc(idleLimit, r.dropIfIdle)
	}
	return true
}

// fill leaves any error for the read that needs the bytes to meet.
func (r *Reader) fill(p *piece) {
	if n, err := r.fetch(context.Background(), p.offset, p.buffer.Bytes); err == nil {
		p.filled = n
	}
	close(p.done)
	r.release([]*piece{p})
}

func (r *Reader) dropIfIdle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.usedLately {
		r.usedLately = false
		r.timer.Reset(idleLimit)
		return
	}
	r.timer = nil
	r.dropStreams(0)
}

// dropStreams keeps only the most recently used.
func (r *Reader) dropStreams(keep int) {
	if len(r.streams) <= keep {
		return
	}
	for _, s := range r.streams[keep:] {
		for _, p := range s.pieces {
			p.release()
		}
	}
	r.streams = slices.Delete(r.streams, keep, len(r.streams))
}

func (r *Reader) release(pieces []*piece) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range pieces {
		p.release()
	}
}

func (p *piece) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *piece) release() {
	p.users--
	if p.users == 0 {
		p.buffer.Release()
	}
}
