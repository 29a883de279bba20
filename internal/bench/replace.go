package bench

import (
	"bytes"
	"context"
	"fmt"
	"time"
)

// Replace has all writers put new files under one name, as jobs do with a pointer
// to their latest checkpoint. Over NFS a writer renames a file of its own onto
// the name, and only the rename is timed. Over S3 it PUTs the key.
type Replace struct {
	Writers  int           `json:"writers"`
	FileSize int64         `json:"file_size"`
	Duration time.Duration `json:"duration_ns"`
}

// DefaultReplace has enough writers to show whether one of them starves.
func DefaultReplace() *Replace {
	return &Replace{Writers: 16, FileSize: 1 << 10, Duration: 5 * time.Second}
}

func (l *Replace) name() string { return "replace" }
func (l *Replace) workers() int { return l.Writers }

func (l *Replace) check() error {
	return require(l.Writers > 0 && l.FileSize > 0 && l.Duration > 0, "--writers, --file-size and --duration must be positive")
}

func (l *Replace) run(ctx context.Context, r *run) error {
	turns := make([]int, l.Writers) // that each rank has finished; only this machine's
	phase, err := r.phase(ctx, job{name: "replace", workers: l.Writers, duration: l.Duration}, func(w *worker) error {
		for turns[w.rank] == 0 || w.inTime() {
			if err := l.replace(w, l.version(r, w.rank, turns[w.rank])); err != nil {
				return err
			}
			turns[w.rank]++
		}
		return nil
	})
	if err != nil {
		return err
	}
	result := r.result
	result.headline("onto one name", "%.0f/s, p99 %.1f ms, slowest %.2f s",
		result.figure("replaces_per_s", phase.OpsPerSecond),
		result.figure("p99_ms", phase.Latency.P99), result.figure("slowest_s", phase.Latency.Max/1000))

	machines, err := gather(ctx, r.team, turns)
	if err != nil || !r.team.leads() {
		return err
	}
	return l.verify(r.alone(ctx), machines)
}

// version returns the file that a rank puts under the name in one of its turns.
func (l *Replace) version(r *run, rank, turn int) file {
	f := r.file(r.root+"/latest", l.FileSize)
	f.version = uint32(turn*l.Writers + rank)
	return f
}

func (l *Replace) replace(w *worker, f file) error {
	s := w.store()
	files, renames := s.(fileStore)
	if !renames {
		return w.small(f.size, func() error { return s.put(w.ctx, f.path, f.data()) })
	}
	temporary := fmt.Sprintf("%s.%d", f.path, f.version)
	if err := files.put(w.ctx, temporary, f.data()); err != nil {
		return err
	}
	return w.small(f.size, func() error { return files.rename(w.ctx, temporary, f.path) })
}

// verify checks that the name holds the whole of some writer's last file. Any
// earlier one was replaced by its own writer, if by nobody else.
func (l *Replace) verify(w *worker, machines [][]int) error {
	path := l.version(w.run, 0, 0).path
	found := make(memory, l.FileSize)
	if err := w.twin().read(w.ctx, path, l.FileSize, span{0, l.FileSize}, found); err != nil {
		return err
	}
	last := make([]byte, l.FileSize)
	for _, turns := range machines {
		for rank, finished := range turns {
			if finished == 0 { // the rank belongs to another machine
				continue
			}
			l.version(w.run, rank, finished-1).ReadAt(last, 0)
			if bytes.Equal(found, last) {
				return nil
			}
		}
	}
	return wrong("%s is not the last file of any writer", path)
}
