package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/floating"
	"shoal/internal/fs"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

const (
	inspectTimeout    = 10 * time.Second
	contentsTimeout   = 20 * time.Second
	reinspectInterval = time.Second
	// noticeTime lets an idle enclosure find that a drive's files have gone.
	noticeTime = 300 * time.Millisecond
)

var errChanging = errors.New("drives have changed, and the map has yet to settle")

// Layers are the parts of a session through which the tree is read.
type Layers struct {
	Session *cluster.Session
	DB      *txn.DB
	Data    *stripe.Store
	FS      *fs.FS
}

// A Monitor reports on a cluster, to one caller at a time.
type Monitor struct {
	Fabric fabric.Fabric
	Seeds  []string
	// Layers is asked only when the cluster looks able to answer.
	Layers func(context.Context) (Layers, error)
	// MeasureDrives asks how full each drive is. That reads the record of every segment.
	MeasureDrives bool

	// largest is the most that the present rebuild has had left.
	largest Rebuild
}

// Status always returns a report, if only that the cluster cannot be reached.
func (m *Monitor) Status(ctx context.Context) Status {
	inspector := cluster.NewInspector(m.Fabric, m.Seeds)
	defer inspector.Close()
	e, err := m.gather(ctx, inspector)
	if err == nil && errors.Is(e.contentsErr, errChanging) {
		e, err = m.gather(ctx, inspector)
	}
	if errors.Is(err, fabric.ErrCopied) {
		return m.allCopied(err)
	}
	if err != nil {
		return unreachable(err)
	}
	s := assess(e)
	if e.contents != nil {
		m.trackProgress(s.Rebuild)
	}
	return s
}

// gather looks at the hardware before, while and after it reads the tree, and
// keeps what it read only if no drive has changed meanwhile. So a fault that came
// before the call is never missed, although an enclosure takes a moment to notice
// one; and a read that such a fault has stalled is not waited for.
func (m *Monitor) gather(ctx context.Context, inspector cluster.Inspector) (evidence, error) {
	noticed := time.After(noticeTime)
	before, err := inspect(ctx, inspector)
	if err != nil || !readable(before) {
		return evidence{Inspection: before, contentsErr: errChanging}, err
	}

	var read evidence
	reading, stop := context.WithTimeout(ctx, contentsTimeout)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stop()
	reader.Go(func() {
		defer stop()
		if read.contents, read.contentsErr = m.readContents(reading, before.Map.Epoch); read.contentsErr != nil {
			read.contentsErr = fmt.Errorf("cannot read the state of the data: %w", read.contentsErr)
		}
	})

	<-noticed
	for done := false; !done; {
		select {
		case <-reading.Done():
			reader.Wait()
			done = true
		case <-time.After(reinspectInterval):
		}
		read.Inspection, err = inspect(ctx, inspector)
		if err != nil || !readable(read.Inspection) || !slices.Equal(before.Map.Drives, read.Map.Drives) {
			return evidence{Inspection: read.Inspection, contentsErr: errChanging}, err
		}
	}
	return read, nil
}

// Obstacle returns what keeps the metadata out of reach, if anything does.
func (m *Monitor) Obstacle(ctx context.Context) (Problem, bool) {
	inspector := cluster.NewInspector(m.Fabric, m.Seeds)
	defer inspector.Close()
	in, err := inspect(ctx, inspector)
	if err != nil {
		return unreachable(err).Problems[0], true
	}
	a := assessment{evidence: evidence{Inspection: in}}
	a.judgeService()
	i := slices.IndexFunc(a.Problems, func(p Problem) bool { return p.Severity == Unavailable })
	if i < 0 {
		return Problem{}, false
	}
	return a.Problems[i], true
}

func inspect(ctx context.Context, inspector cluster.Inspector) (*cluster.Inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	return inspector.Inspect(ctx)
}

func (m *Monitor) readContents(ctx context.Context, epoch uint64) (*contents, error) {
	l, err := m.Layers(ctx)
	if err != nil {
		return nil, err
	}
	// Under an older map, strips on a drive that has just been lost look whole.
	if l.Session.Map().Epoch < epoch {
		if _, err := l.Session.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	health, err := l.Data.ReportedHealth(ctx)
	if err != nil {
		return nil, err
	}
	data, err := l.Data.Usage(ctx)
	if err != nil {
		return nil, err
	}
	files, err := l.FS.Usage(ctx)
	if err != nil {
		return nil, err
	}
	addresses, err := floating.List(ctx, l.Session, l.DB)
	if err != nil {
		return nil, err
	}
	var driveBytes []int64
	if m.MeasureDrives {
		scanned, err := l.Data.Health(ctx)
		if err != nil {
			return nil, err
		}
		driveBytes = scanned.DriveBytes
	}
	return &contents{
		driveBytes:  driveBytes,
		addresses:   addresses,
		projects:    readProjects(ctx, l.FS),
		replicas:    readReplicas(ctx, l.DB),
		health:      health,
		segmentSize: data.SegmentSize,
		data:        Space{data.Capacity - data.Free, data.Capacity},
		buffer:      Space{data.BufferCapacity - data.BufferFree, data.BufferCapacity},
		metadata:    Space{files.Files - files.FreeFiles, files.Files},
	}, nil
}

func (m *Monitor) trackProgress(r *Rebuild) {
	if r == nil {
		m.largest = Rebuild{}
		return
	}
	m.largest.BytesLeft = max(m.largest.BytesLeft, r.BytesLeft)
	m.largest.GroupsLeft = max(m.largest.GroupsLeft, r.GroupsLeft)
	r.Done = 1 - max(float64(r.BytesLeft)/float64(max(m.largest.BytesLeft, 1)), float64(r.GroupsLeft)/float64(max(m.largest.GroupsLeft, 1)))
}
