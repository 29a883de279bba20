package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// Separate is the layout of Overwrite that gives each writer a file. The other is Shared.
const Separate = "separate"

// Overwrite makes small synced writes at random places in large files, and then
// reads everything back through other front-ends.
//
// S3 cannot change part of an object. There each block is an object, as in
// chunked array formats, and a file is their common prefix.
type Overwrite struct {
	Layouts []string `json:"layouts"`
	Writers int      `json:"writers"`
	// RangeSize is each writer's file, or its range of the shared one.
	RangeSize int64         `json:"range_size"`
	BlockSize int64         `json:"block_size"`
	Duration  time.Duration `json:"duration_ns"` // of each layout
}

// DefaultOverwrite suits a small cluster.
func DefaultOverwrite() *Overwrite {
	return &Overwrite{Layouts: []string{Separate, Shared}, Writers: 64, RangeSize: 8 << 20, BlockSize: 4 << 10, Duration: 5 * time.Second}
}

func (l *Overwrite) name() string { return "overwrite" }
func (l *Overwrite) workers() int { return l.Writers }

func (l *Overwrite) check() error {
	return cmp.Or(oneOf("--layouts", l.Layouts, Separate, Shared),
		require(l.Writers > 0 && l.Duration > 0, "--writers and --duration must be positive"),
		require(l.BlockSize > 0 && l.RangeSize > 0 && l.RangeSize%l.BlockSize == 0, "--range-size must be a multiple of --block-size"))
}

func (l *Overwrite) run(ctx context.Context, r *run) error {
	rates := make(map[string]float64)
	for _, layout := range l.Layouts {
		phase, err := l.measure(ctx, r, layout)
		if err != nil {
			return err
		}
		rates[layout] = r.result.figure(layout+"_writes_per_s", phase.OpsPerSecond)
		r.result.headline(layout, "%.0f writes/s, p99 %.2f ms", rates[layout], r.result.figure(layout+"_p99_ms", phase.Latency.P99))
	}
	if len(rates) == 2 {
		share := r.result.figure("shared_share", ratio(rates[Shared], rates[Separate]))
		r.result.headline("one file", "%.0f%% of the rate of a file each", 100*share)
	}
	return nil
}

func (l *Overwrite) measure(ctx context.Context, r *run, layout string) (_ Phase, err error) {
	regions := make([]*region, l.Writers)
	defer func() { err = cmp.Or(err, closeRegions(regions)) }()
	_, err = r.phase(ctx, job{name: "fill, " + layout, workers: l.Writers, unlisted: true}, func(w *worker) error {
		regions[w.rank] = l.region(w, layout)
		return regions[w.rank].fill(w)
	})
	if err != nil {
		return Phase{}, err
	}
	phase, err := r.phase(ctx, job{name: "overwrite, " + layout, workers: l.Writers, duration: l.Duration, costAs: layout + "_write"}, func(w *worker) error {
		for g := regions[w.rank]; w.inTime(); {
			if err := w.small(l.BlockSize, func() error { return g.overwrite(w, rand.N(len(g.versions))) }); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Phase{}, err
	}
	_, err = r.phase(ctx, job{name: "read back, " + layout, workers: l.Writers}, func(w *worker) error {
		return regions[w.rank].verify(w)
	})
	return phase, err
}

// A region is the blocks that one writer owns.
type region struct {
	file      file
	part      span
	blockSize int64
	versions  []uint32
	open      *openFile // nil where blocks are objects
}

func (l *Overwrite) region(w *worker, layout string) *region {
	g := &region{
		file:      w.file(fmt.Sprintf("%s/file-%d", w.root, w.rank), l.RangeSize),
		part:      span{0, l.RangeSize},
		blockSize: l.BlockSize,
		versions:  make([]uint32, l.RangeSize/l.BlockSize),
	}
	if layout == Shared {
		g.file = w.file(w.root+"/shared", int64(l.Writers)*l.RangeSize)
		g.part.offset = int64(w.rank) * l.RangeSize
	}
	return g
}

func (g *region) fill(w *worker) error {
	s, inPlace := w.store().(fileStore)
	if !inPlace {
		return nil
	}
	open, err := s.openToWrite(w.ctx, g.file.path)
	if err != nil {
		return err
	}
	g.open = &open
	return failed("fill", g.file.path, open.write(w.ctx, g.file, g.part))
}

func closeRegions(regions []*region) (err error) {
	for _, g := range regions {
		if g != nil && g.open != nil {
			err = cmp.Or(err, failed("close", g.file.path, g.open.close()))
		}
	}
	return err
}

// version returns the file as block i was last written.
func (g *region) version(i int) file {
	f := g.file
	f.version = g.versions[i]
	return f
}

// object returns the object that stands for block i.
func (g *region) object(i int) file {
	f := g.version(i)
	f.path, f.size = fmt.Sprintf("%s/%012d", f.path, g.part.piece(i, g.blockSize).offset), g.blockSize
	return f
}

func (g *region) overwrite(w *worker, i int) error {
	g.versions[i]++
	if g.open == nil {
		f := g.object(i)
		return w.store().put(w.ctx, f.path, f.data())
	}
	return failed("overwrite", g.file.path, g.open.write(w.ctx, g.version(i), g.part.piece(i, g.blockSize)))
}

func (g *region) verify(w *worker) error {
	if g.open != nil {
		return w.bulk(g.part.length, func() error { return w.twin().read(w.ctx, g.file.path, g.file.size, g.part, g) })
	}
	for i, version := range g.versions {
		if version == 0 {
			continue
		}
		if err := w.bulk(g.blockSize, func() error { return w.verify(w.twin(), g.object(i)) }); err != nil {
			return err
		}
	}
	return nil
}

// WriteAt checks that each block is the version that was written last.
func (g *region) WriteAt(p []byte, offset int64) (int, error) {
	for done := 0; done < len(p); {
		within := offset + int64(done) - g.part.offset
		n := min(len(p)-done, int(g.blockSize-within%g.blockSize))
		if _, err := g.version(int(within/g.blockSize)).WriteAt(p[done:done+n], offset+int64(done)); err != nil {
			return done, err
		}
		done += n
	}
	return len(p), nil
}
