package audit

import (
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// heldSize is too much for an open or an fstat to fetch.
const heldSize = 600 << 10

// An openFile is not read until just before it is closed. In the record that is a read at the time of its open.
type openFile struct {
	*rig.File
	opening history.Op
}

// holders keep files open on mounts, while those are replaced and deleted in every way.
type holders struct {
	harassed
	keys     []rig.Key
	mounts   []string
	nameless atomic.Int64
}

func TestLingeringFilesStayWhole(t *testing.T) {
	const heldAtOnce, grace = 24, time.Minute
	h := startHarassed(t, local.Options{})
	remote := h.RemoteMount()
	w := &holders{harassed: h, mounts: []string{remote.Dir, h.PrivateMount(1, "--trust-clock=false", "--write-behind=false").Dir}}
	h.Mount(1)
	dir := h.random.Dir("held")
	for i := range 4 {
		w.keys = append(w.keys, rig.Key{Dir: dir, Name: fmt.Sprint("key", i)})
		h.random.Must("put", h.random.Put(rig.OverS3, w.keys[i], heldSize))
	}
	// The elders stay open through every fault, and for longer than a file lingers unasked.
	var elders, places []*openFile
	for range heldAtOnce {
		elders, places = append(elders, w.open(h.random)), append(places, new(openFile))
	}
	opened, free := time.Now(), takeTurnsAt(places...)
	h.StartLoad()
	h.StartLoad(w, routine(func(c *rig.Client) {
		free.with(func(f *openFile) {
			w.readAndClose(c, f)
			*f = *w.open(c)
		})
		h.Sleep(500 * time.Millisecond)
	}))
	h.harass(h.faultsOfMount(remote, rig.BriefPause, 20*time.Second)...)
	h.Sleep(2*grace - time.Since(opened))
	h.StopLoad()
	h.loseTwoDrives()
	for _, f := range append(elders, places...) {
		w.readAndClose(h.random, f)
	}
	h.Finish()
	wantReached(t, "files read after they had lost their names", w.nameless.Load())
}

func (w *holders) open(c *rig.Client) *openFile {
	key, mount := w.keys[c.IntN(len(w.keys))], c.IntN(len(w.mounts))
	op := history.Op{Object: key.String(), Kind: history.Read, Outcome: history.Done, Call: w.Record.Now(), Via: fmt.Sprint("held by m", mount)}
	file, err := rig.OpenFile(path.Join(w.mounts[mount], top, key.String()), unix.O_RDONLY)
	op.Return = w.Record.Now()
	if errors.Is(err, unix.ENOENT) {
		w.Record.Add(op)
		return new(openFile)
	}
	c.Must("open", err)
	return &openFile{file, op}
}

func (w *holders) readAndClose(c *rig.Client, f *openFile) {
	if f.File == nil {
		return
	}
	content, size := make([]byte, heldSize+1), 0
	var stat unix.Stat_t
	err := f.Control(func(fd int) (err error) {
		size, err = unix.Pread(fd, content, 0)
		return errors.Join(err, unix.Fstat(fd, &stat))
	})
	op := f.opening
	err = errors.Join(err, f.Close())
	*f = openFile{}
	c.Must(fmt.Sprintf("read %s, %s since %.3f", op.Object, op.Via, op.Call.Seconds()), err)
	op.Value = history.Identify(content[:size])
	w.Record.Add(op)
	if stat.Nlink == 0 {
		w.nameless.Add(1)
	}
}

func (w *holders) Step(c *rig.Client) {
	if key := w.keys[c.IntN(len(w.keys))]; c.IntN(5) == 0 {
		c.Delete(c.Either(), key)
	} else {
		c.Must("put", c.Put(c.Either(), key, heldSize))
	}
	w.Sleep(300 * time.Millisecond)
}

func (w *holders) ReadBack(c *rig.Client) {
	for _, key := range w.keys {
		c.Get(c.Either(), key)
	}
}
