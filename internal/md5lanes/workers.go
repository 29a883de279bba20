package md5lanes

import (
	"runtime"
	"slices"
	"sync"
)

const (
	maxLanes = 16
	// turnBytes is how much of each job is hashed before others may join.
	turnBytes = 64 << 10
)

// states holds each of MD5's four words, for every lane.
type states [4][maxLanes]uint32

// A kernel hashes so many bytes, in whole blocks, from the source of each of its lanes.
// One with no lanes stands for a processor that has none.
type kernel struct {
	lanes int
	run   func(s *states, sources *[maxLanes]*byte, bytes int)
}

var best = func() kernel {
	if len(kernels) == 0 {
		return kernel{}
	}
	return kernels[0]
}()

// A job is whole blocks that a caller waits to have added to its digest.
type job struct {
	digest *Digest
	blocks []byte
	done   chan struct{}
}

// A worker is a goroutine with a job for each lane that it uses. It ends when it has none.
type worker struct{ jobs []*job }

// A workerPool keeps as few workers as its jobs need. Those are bounded by their callers.
type workerPool struct {
	mu      sync.Mutex
	running []*worker
}

func (p *workerPool) submit(j *job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.running {
		if len(w.jobs) < best.lanes {
			w.jobs = append(w.jobs, j)
			return
		}
	}
	w := &worker{jobs: []*job{j}}
	p.running = append(p.running, w)
	go p.work(w)
}

func (p *workerPool) work(w *worker) {
	t := &turn{kernel: best}
	for p.refill(w, t) {
		t.take()
		if len(t.jobs) < t.lanes {
			runtime.Gosched() // Streams that are ready to run can then join.
		}
	}
}

// refill ends w's finished jobs, and gives the others to its next turn. It reports whether there are any.
func (p *workerPool) refill(w *worker, t *turn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	t.jobs = t.jobs[:0]
	for _, j := range w.jobs {
		if len(j.blocks) == 0 {
			close(j.done)
		} else {
			t.jobs = append(t.jobs, j)
		}
	}
	w.jobs = append(w.jobs[:0], t.jobs...)
	if len(w.jobs) == 0 {
		p.running = slices.DeleteFunc(p.running, func(other *worker) bool { return other == w })
	}
	return len(w.jobs) > 0
}

// A turn hashes the next bytes of some jobs.
type turn struct {
	kernel
	jobs    []*job
	states  states
	sources [maxLanes]*byte
	scratch [savedSize]byte
}

func (t *turn) take() {
	bytes := turnBytes
	for _, j := range t.jobs {
		bytes = min(bytes, len(j.blocks))
	}
	if only := t.jobs[0]; len(t.jobs) == 1 {
		only.digest.addPlainly(only.blocks[:bytes])
	} else {
		t.hashInLanes(bytes)
	}
	for _, j := range t.jobs {
		j.blocks = j.blocks[bytes:]
	}
}

func (t *turn) hashInLanes(bytes int) {
	for lane := range t.lanes {
		t.sources[lane] = &t.jobs[0].blocks[0] // A lane with no job must still read something.
	}
	for lane, j := range t.jobs {
		t.sources[lane] = &j.blocks[0]
		for i, word := range j.digest.words(&t.scratch) {
			t.states[i][lane] = word
		}
	}
	t.run(&t.states, &t.sources, bytes)
	for lane, j := range t.jobs {
		s := &t.states
		j.digest.advance([4]uint32{s[0][lane], s[1][lane], s[2][lane], s[3][lane]}, bytes, &t.scratch)
	}
}
