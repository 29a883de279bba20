package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/stripe"
)

const (
	inspectTimeout  = 10 * time.Second
	contentsTimeout = 20 * time.Second
)

var errMapLags = errors.New("the map has not caught up with the hardware")

// Layers are the parts of a session through which the tree is read.
type Layers struct {
	Session *cluster.Session
	Data    *stripe.Store
	FS      *fs.FS
}

// A Monitor reports on a cluster, to one caller at a time.
type Monitor struct {
	Fabric fabric.Fabric
	Seeds  []string
	// Layers is asked only when the cluster looks able to answer.
	Layers func(context.Context) (Layers, error)

	// largest is the most that the present rebuild has had left.
	largest Rebuild
}

// Status always returns a report, if only that the cluster cannot be reached.
func (m *Monitor) Status(ctx context.Context) Status {
	inspecting, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	in, err := cluster.Inspect(inspecting, m.Fabric, m.Seeds)
	if err != nil {
		return unreachable(err)
	}
	e := evidence{Inspection: in, contentsErr: errMapLags}
	if readable(in) {
		if e.contents, err = m.readContents(ctx, in.Map.Epoch); err != nil {
			e.contentsErr = fmt.Errorf("cannot read the state of the data: %w", err)
		}
	}
	s := assess(e)
	if e.contents != nil {
		m.trackProgress(s.Rebuild)
	}
	return s
}

func (m *Monitor) readContents(ctx context.Context, epoch uint64) (*contents, error) {
	ctx, cancel := context.WithTimeout(ctx, contentsTimeout)
	defer cancel()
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
	health, err := l.Data.Health(ctx)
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
	return &contents{
		health:   health,
		data:     Space{data.Capacity - data.Free, data.Capacity},
		buffer:   Space{data.BufferCapacity - data.BufferFree, data.BufferCapacity},
		metadata: Space{files.Files - files.FreeFiles, files.Files},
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
