package stripe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

const (
	kib = 1 << 10
	mib = 1 << 20
)

// tiny drives have about twenty bulk zones of 1 MiB, and two for the buffer.
var tiny = clustertest.Options{DriveSize: 32 * mib, BufferSize: 6 * mib}

// A rig is a simulated cluster, its front-ends, and the model of their files.
type rig struct {
	*testing.T
	*clustertest.Cluster
	ctx      context.Context
	model    *model
	lastFile atomic.Uint64
	upkeep   sync.WaitGroup

	mu        sync.Mutex
	frontEnds []*frontEnd
}

// A frontEnd is a Store, and its Index.
type frontEnd struct {
	*Store
	rig   *rig
	model *model
	host  *sim.Host
}

// scenario runs a test in virtual time.
func scenario(t *testing.T, o clustertest.Options, test func(*rig)) {
	t.Parallel()
	inBubble(t, o, test)
}

func inBubble(t *testing.T, o clustertest.Options, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		r := &rig{T: t, Cluster: clustertest.New(t, o), ctx: ctx, model: newModel()}
		defer func() {
			cancel()
			for _, f := range r.all() {
				f.host.Kill()
			}
			r.upkeep.Wait()
			time.Sleep(time.Minute) // a bubble must outlive its sleepers
		}()
		test(r)
	})
}

// join starts a front-end that does no upkeep of data.
func (r *rig) join() *frontEnd {
	r.Helper()
	session, host := r.Join(r.T)
	db, err := txn.Open(r.ctx, session, 4*mib)
	r.must(err)
	f := &frontEnd{Store: Open(session, db), rig: r, model: r.model, host: host}
	r.upkeep.Go(f.rebuildMetadata)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.frontEnds = append(r.frontEnds, f)
	return f
}

// rebuildMetadata does for the tree what package upkeep would.
func (f *frontEnd) rebuildMetadata() {
	ctx := f.session.Context()
	for pace.Sleep(ctx, time.Second/4) == nil {
		m, rebuilt := f.session.Map(), make(map[cluster.GroupID]uint32)
		for id, g := range m.Groups {
			if g.Whole() || !f.session.Owns(uint64(id)) || slices.ContainsFunc(g.Members, func(x cluster.Member) bool { return !up(m, x.Drive) }) {
				continue
			}
			if parallel.Each(cell.Tracts(m, cluster.GroupID(id)), 1, func(t cell.Tract) error { return f.db.Cells().ScrubTract(ctx, t, nil, nil) }) == nil {
				rebuilt[cluster.GroupID(id)] = g.Config
			}
		}
		if len(rebuilt) > 0 {
			_ = f.session.Rebuilt(ctx, rebuilt) // or else next time
		}
	}
}

func (f *frontEnd) tending() *frontEnd {
	f.rig.upkeep.Go(func() { f.Tend(f.rig.ctx, f) })
	return f
}

func (f *frontEnd) skipping() *frontEnd {
	f.SkipColumnsAtRandom(func(bool) {})
	return f
}

func (r *rig) all() []*frontEnd {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.frontEnds)
}

// admitted stands in for the guards, which keep an evicted session out of the tree.
func (f *frontEnd) admitted() error {
	for _, other := range f.rig.all() {
		if other.session.Map().Evicted(f.session.ID()) {
			return cluster.ErrEvicted
		}
	}
	return context.Cause(f.session.Context())
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// within waits until holds returns nil.
func (r *rig) within(limit time.Duration, holds func() error) {
	r.Helper()
	for deadline := time.Now().Add(limit); ; time.Sleep(min(limit/20, time.Second)) {
		err := holds()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			r.Fatalf("after %v: %v", limit, err)
		}
	}
}

func noise(seed uint64, size int) []byte {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // never fails
	return data
}

func (f *frontEnd) writeAt(ctx context.Context, file uint64, offset int64, data []byte) error {
	w, err := f.Write(ctx, file, offset, data)
	if err != nil {
		return err
	}
	return f.publish(w, data)
}

func (f *frontEnd) tryCreate(size int) (uint64, error) {
	file := f.rig.lastFile.Add(1)
	return file, f.writeAt(f.rig.ctx, file, 0, noise(file, size))
}

func (f *frontEnd) create(size int) uint64 {
	f.rig.Helper()
	file, err := f.tryCreate(size)
	f.rig.must(err)
	return file
}

// createMany writes files side by side.
func (f *frontEnd) createMany(count, size int) []uint64 {
	f.rig.Helper()
	files := make(chan uint64, count)
	f.rig.must(parallel.Each(make([]struct{}, count), 64, func(struct{}) error {
		file, err := f.tryCreate(size)
		files <- file
		return err
	}))
	list := make([]uint64, count)
	for i := range list {
		list[i] = <-files
	}
	return list
}

var errWrongBytes = errors.New("read the wrong bytes")

// verify reads a file that nobody is writing, following its data as it moves.
func (f *frontEnd) verify(ctx context.Context, file uint64) error {
	want, pieces := f.model.content(file), f.model.pieces(file)
	for _, p := range pieces {
		got := make([]byte, p.Ref.Length)
		err := f.Read(ctx, p.Ref, got)
		if errors.Is(err, ErrGone) && !slices.Equal(pieces, f.model.pieces(file)) {
			return f.verify(ctx, file)
		}
		if err == nil && !bytes.Equal(got, want[p.Offset:p.end()]) {
			err = errWrongBytes
		}
		if err != nil {
			return fmt.Errorf("%+v: %w", p, err)
		}
	}
	return nil
}

func (f *frontEnd) verifyAll() {
	f.rig.Helper()
	f.rig.must(parallel.Each(f.model.files(), 8, func(file uint64) error { return f.verify(f.rig.ctx, file) }))
}

func (f *frontEnd) problems() (problems []Problem) {
	f.rig.Helper()
	var mu sync.Mutex
	check := &SegmentCheck{Store: f.Store, Index: f, Report: func(p Problem) {
		mu.Lock()
		defer mu.Unlock()
		problems = append(problems, p)
	}}
	ids, err := f.checkZones(f.rig.ctx, check.Report)
	f.rig.must(errors.Join(err, f.checkBackRefs(f.rig.ctx, check.Report)))
	f.rig.must(parallel.Each(ids, 32, func(id SegmentID) error { return check.Run(f.rig.ctx, id, unpaced) }))
	return problems
}

// sound returns nil if everything has its full redundancy, and is known to.
func (f *frontEnd) sound() error {
	h, err := f.Health(f.rig.ctx)
	if err != nil || h.Margin() < parityStrips || h.ToRebuild+h.ToVerify > 0 {
		return fmt.Errorf("health is %+v, %v", h, err)
	}
	if problems := f.problems(); problems != nil {
		return fmt.Errorf("%d problems: %v", len(problems), problems[0])
	}
	return nil
}

// isStock reports whether a running front-end holds a segment ready, and has not begun it.
func (r *rig) isStock(id SegmentID) bool {
	return slices.ContainsFunc(r.all(), func(f *frontEnd) bool {
		a := f.clientAppender(id.tier())
		a.mu.Lock()
		defer a.mu.Unlock()
		return f.session.Context().Err() == nil && a.wantsStock &&
			slices.ContainsFunc(a.open, func(seg *openSegment) bool { return seg.id == id && seg.next == 0 })
	})
}

// segments returns all of a tier's, but for those in stock.
func (f *frontEnd) segments(t tier) (segments []*segment) {
	f.rig.Helper()
	_, err := f.space.scan(f.rig.ctx, t.everyArena(f.session.Map().Layout), func(seg *segment) {
		if !f.rig.isStock(seg.id) {
			segments = append(segments, seg)
		}
	})
	f.rig.must(err)
	return segments
}

// vacant returns nil if no space at all is taken.
func (f *frontEnd) vacant() error {
	u, err := f.Usage(f.rig.ctx)
	if left := len(f.segments(bulk)) + len(f.segments(buffer)); err != nil || left > 0 || u.Free != u.Capacity || u.BufferFree != u.BufferCapacity {
		return fmt.Errorf("%d segments are left, usage is %+v, %v", left, u, err)
	}
	return nil
}

// segmentOf returns the segment of a file's first piece.
func (f *frontEnd) segmentOf(file uint64) *segment {
	f.rig.Helper()
	seg, err := f.fetch(f.rig.ctx, f.model.pieces(file)[0].Ref.Segment)
	f.rig.must(err)
	return seg
}

func (f *frontEnd) drive(d cluster.DriveID) *sim.Drive { return f.rig.Drive(f.session.Map(), d) }

func (f *frontEnd) enclosureOf(d cluster.DriveID) *sim.Enclosure {
	return f.rig.Enclosure(int(f.session.Map().Drives[d].Enclosure))
}

// rot spoils one block.
func (f *frontEnd) rot(seg *segment, strip, row int) {
	st := seg.strips[strip]
	f.drive(st.drive).Flip(seg.tier().space(), st.offset(f.session.Map(), seg.tier(), row)+17)
}

// letClose has every front-end close the segments that it has begun.
func (r *rig) letClose() {
	time.Sleep(idleTime)
	for _, f := range r.all() {
		f.large.retireIfIdle(f.large.idleSegment().id)
	}
	time.Sleep(2 * time.Second)
}

// letMapSettle waits until every front-end has seen what happened to the drives.
func letMapSettle() { time.Sleep(5 * time.Second) }
