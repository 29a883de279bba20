package audit

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/local"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// While metadata is short, the sweep splits and merges leaves that are in use, to pack them.
// Front-ends fail in the middle of that, while clients delete here and there and fill the room again.
func TestFullMetadataOutlivesFrontends(t *testing.T) {
	const fillers = 64
	r := rig.Start(t, local.Options{Shape: rig.Smallest()})
	w := &tinyFiles{rig: r}
	for range fillers {
		w.dirs = append(w.dirs, r.Client().Dir(r.NewValue().String()))
	}
	r.Together(fillers, func(i int, c *rig.Client) {
		for w.add(c, w.dirs[i]) {
		}
	})
	r.Together(fillers, func(_ int, c *rig.Client) {
		const deletesEach = 20
		for range deletesEach {
			w.remove(c)
		}
	})
	w.added.Store(0)
	w.refused.Store(0)
	r.StartLoad(w, w, w)
	harassFrontends(t, r)
	wantReached(t, "puts amid the faults that found room", w.added.Load())
	wantReached(t, "puts amid the faults that found the metadata full", w.refused.Load())
	r.Finish()
}

// tinyFiles is a workload of files that lie wholly in the tree, under long names. Each is written once.
type tinyFiles struct {
	rig            *rig.Rig
	dirs           []rig.Dir
	added, refused atomic.Int64

	mu   sync.Mutex
	keys []rig.Key
	// readBack makes ReadBack run once, however many shares of the load this has.
	readBack sync.Once
}

// add reports whether there was room.
func (w *tinyFiles) add(c *rig.Client, dir rig.Dir) bool {
	key := rig.Key{Dir: dir, Name: w.rig.NewValue().String() + strings.Repeat("n", c.IntN(230))}
	err := c.Put(rig.OverS3, key, 100+c.IntN(400))
	if s3client.StatusOf(err) == http.StatusInsufficientStorage {
		w.refused.Add(1)
		return false
	}
	c.Must("put "+key.String(), err)
	w.added.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.keys = append(w.keys, key)
	return true
}

func (w *tinyFiles) remove(c *rig.Client) {
	w.mu.Lock()
	i := c.IntN(len(w.keys))
	key := w.keys[i]
	w.keys = slices.Delete(w.keys, i, i+1)
	w.mu.Unlock()
	c.Get(c.Either(), key)
	c.Delete(c.Either(), key)
	c.Get(c.Either(), key)
}

func (w *tinyFiles) Step(c *rig.Client) {
	if c.IntN(4) == 0 {
		w.remove(c)
	} else {
		w.add(c, w.dirs[c.IntN(len(w.dirs))])
	}
}

func (w *tinyFiles) ReadBack(*rig.Client) {
	w.readBack.Do(func() {
		w.rig.Together(len(w.dirs), func(i int, c *rig.Client) {
			c.List(c.Either(), w.dirs[i])
			for ; i < len(w.keys); i += len(w.dirs) {
				c.Get(c.Either(), w.keys[i])
			}
		})
	})
}
