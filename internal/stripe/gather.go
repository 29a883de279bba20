package stripe

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/delay"
)

// A stripe's layout is for good, and each later read pays for every strip that it
// touches. A write whose client waits goes at once, into whatever stripe the queue
// makes then. One that nobody waits for yet is gathered: it stays in the queue until
// there is a tall stripe's worth, or until any write in the queue is waited for.
// Between the two is a write in a burst, whose client waits but goes on sending.

const (
	// tallRows is the height of a tall stripe. Its strips are 1 MiB, so a read of
	// that much touches two.
	tallRows = 256
	// maxGatherTime is how long a write waits for others.
	maxGatherTime = 250 * time.Millisecond
	// A write in a burst waits only for maxBurstTime, or until none has come for burstPause.
	maxBurstTime = 25 * time.Millisecond
	burstPause   = 3 * time.Millisecond
)

// A Pending is a write that has been begun. Its caller must call Wait.
type Pending struct{ request *request }

// Gather begins a write that need not be durable soon. data must stay as it is until
// Wait returns. enough is the most that the write will wait for, in bytes: the caller
// must be able to begin that much before any of it is stored.
func (s *Store) Gather(file uint64, offset int64, data []byte, enough int) Pending {
	if len(data) == 0 || len(data) > MaxWrite {
		panic(fmt.Sprintf("stripe: gathered write of %d bytes", len(data)))
	}
	s.beginWrite()
	r := s.large.newRequest(file, offset, data)
	r.gatherBytes = enough
	s.large.submit(r)
	return Pending{r}
}

// Hurry ends the gathering of this write, and of all that were begun before it.
func (p Pending) Hurry() {
	a := p.request.appender
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.request.serial > a.hurried {
		a.hurried = p.request.serial
		a.dispatch()
	}
}

// Wait returns what Write would.
func (p Pending) Wait(ctx context.Context) (Written, error) {
	defer p.request.appender.store.endWrite()
	defer delay.Storing.Begin(1).End()
	return p.request.waitAndCount(ctx)
}

// WriteInBurst is Write for a client that has more writes on their way. It waits for a moment
// to share a stripe with them. enough is as for Gather.
func (s *Store) WriteInBurst(ctx context.Context, file uint64, offset int64, data []byte, enough int) (Written, error) {
	if len(data) < smallWrite || len(data) > MaxWrite {
		return s.Write(ctx, file, offset, data)
	}
	return s.writeInBurst(ctx, s.large.newRequest(file, offset, data), enough)
}

func (s *Store) writeInBurst(ctx context.Context, r *request, enough int) (Written, error) {
	s.beginWrite()
	defer s.endWrite()
	defer delay.Storing.Begin(1).End()
	r.gatherBytes = enough
	r.isInBurst = true
	s.large.submit(r)
	return r.waitAndCount(ctx)
}

// gathering is what an appender knows of the requests that it gathers. Its mutex guards it.
type gathering struct {
	// Requests have serial numbers. Those up to hurried are not being gathered.
	lastSerial, hurried, lastInBurst uint64
	timer                            *time.Timer // or nil
	// peakDemand is the most bytes that have lately been queued or in flight. Clients that
	// wait for their answers have no more than their windows to send. So a burst waits for
	// half of this, and the other half can be on its way meanwhile.
	peakDemand int
}

func (g *gathering) add(r *request, now time.Time, demand int) {
	g.peakDemand = max(g.peakDemand, demand)
	g.lastSerial++
	r.serial = g.lastSerial
	r.submitted = now
	if r.gatherBytes == 0 {
		g.hurried = r.serial
	}
	if r.isInBurst {
		g.lastInBurst = r.serial
	}
}

// waitsForMore reports whether the queue, which has the given bytes, is still
// gathering for seg. If it is, dispatch will be called again when its time is up.
func (a *appender) waitsForMore(seg *openSegment, queued int) bool {
	oldest, newest := a.queue[0], a.queue[len(a.queue)-1]
	enough := min(a.fullBatch(seg), newest.gatherBytes)
	left := maxGatherTime - time.Since(oldest.submitted)
	if oldest.serial <= a.lastInBurst {
		enough = min(enough, a.peakDemand/2)
		left = min(maxBurstTime-time.Since(oldest.submitted), burstPause-time.Since(newest.submitted))
	}
	if oldest.serial <= a.hurried || queued >= enough {
		return false
	}
	if left <= 0 {
		a.peakDemand -= a.peakDemand / 4 // The writers are fewer than they were, or slower.
		return false
	}
	if a.timer == nil {
		a.timer = time.AfterFunc(left, a.gatherTimeIsUp)
	} else {
		a.timer.Reset(left)
	}
	return true
}

func (a *appender) gatherTimeIsUp() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dispatch()
}

// fullBatch returns the bytes at which the next stripe of seg stops growing.
func (a *appender) fullBatch(seg *openSegment) int {
	if a.tier == buffer {
		return bufferBatchBytes
	}
	rowsLeft := seg.rows - seg.next
	if rowsLeft < tallRows+tallRows/2 {
		// What a tall stripe left of the segment would make a thin one.
		return seg.unfilled()
	}
	return max(MaxWrite, tallRows*seg.rowBytes())
}

// sortByFile lays the bytes of each file together and in order, whatever the order
// in which they came. A file's extents can then be joined, and read at one go.
func sortByFile(parts []part) {
	slices.SortStableFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.fileOffset(), b.fileOffset()))
	})
}

func (p part) fileOffset() int64 { return p.offset + int64(p.skip) }

// maxJoinedPiece keeps a piece small enough for cleaning to move at once.
const maxJoinedPiece = 1 << 20

// joinPieces returns the pieces of one batch, as one wherever a file's bytes run on in a stripe.
func joinPieces(pieces []Piece) (joined []Piece) {
	for _, p := range pieces {
		if len(joined) > 0 {
			last := &joined[len(joined)-1]
			runsOn := last.Ref.SameStripe(p.Ref) && last.File == p.File && last.Offset+int64(last.Ref.Length) == p.Offset
			if runsOn && last.Ref.Length+p.Ref.Length <= maxJoinedPiece {
				last.Ref.Length += p.Ref.Length
				continue
			}
		}
		joined = append(joined, p)
	}
	return joined
}
