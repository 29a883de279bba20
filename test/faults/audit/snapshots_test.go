package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// linkSizes are those of a chain's files. They lie in the tree, in the buffer and in stripes.
var linkSizes = [...]int{200, 9000, 40_000, 300_000}

const chainCount = 4

// A chain is some files that one writer overwrites in turn, each with the number of its step. At any
// instant they have consecutive numbers. So in the record the chain is one object, which holds the highest.
type chain struct {
	name  string
	steps history.Value
}

func (ch *chain) file(link int) string { return fmt.Sprint(ch.name, "-", link) }

// A snapshotName is used again and again. In the record each of its files is written
// by the command that makes the snapshot, and removed by the one that deletes it.
type snapshotName struct {
	name   string
	exists bool
	// deletions is odd during one. Until it has returned, some readers may find what others miss.
	deletions atomic.Int64
}

// copies makes snapshots and clones of a project in which chains are being written.
type copies struct {
	harassed
	project, clones rig.Dir
	chains          []*chain
	names           []*snapshotName
	mounts          []string

	snapshots, trees, found atomic.Int64
	mu                      sync.Mutex
	cloned                  []rig.Key
}

// A snapshot or a cloned tree counts as a read of every chain, made while its command ran.
func TestSnapshotsAndClonesAreOfOneInstant(t *testing.T) {
	h := startHarassed(t, local.Options{})
	w := &copies{harassed: h, project: h.random.Dir("project"), clones: h.random.Dir("clones")}
	h.insist("", "project", "add", pathOf(w.project))
	remote := h.RemoteMount()
	w.mounts = []string{remote.Dir, h.PrivateMount(1, "--trust-clock=false").Dir, h.PrivateMount(2, "-o", "ro,cache=1h").Dir}
	for i := range chainCount {
		ch := &chain{name: fmt.Sprint("chain", i)}
		for range linkSizes {
			w.extend(h.random, ch)
		}
		w.chains = append(w.chains, ch)
		w.names = append(w.names, &snapshotName{name: fmt.Sprint("v", i)})
	}
	chains, names := takeTurnsAt(w.chains...), takeTurnsAt(w.names...)
	h.StartLoad()
	h.StartLoad(w, routine(w.readSnapshot), routine(func(c *rig.Client) { chains.with(func(ch *chain) { w.extend(c, ch) }) }))
	stop := h.keepDoing(
		func(c *rig.Client) { names.with(func(s *snapshotName) { w.remake(c, s) }) },
		w.cloneLiveTree)
	h.harass(h.faultsOfMount(remote, rig.BriefPause)...)
	stop()
	h.StopLoad()

	h.loseTwoDrives()
	for range 50 * len(w.names) {
		w.readSnapshot(h.random)
	}
	for _, s := range w.names {
		w.delete(s)
	}
	h.Finish() // The clones are read back once their sources have gone.
	wantReached(t, "snapshots", w.snapshots.Load())
	wantReached(t, "files found in snapshots", w.found.Load())
	wantReached(t, "trees cloned", w.trees.Load())
}

func pathOf(dir rig.Dir) string { return path.Join(top, dir.Prefix) }

// extend replaces a file by PUT, or overwrites it in place.
func (w *copies) extend(c *rig.Client, ch *chain) {
	ch.steps++
	link := int(ch.steps) % len(linkSizes)
	content, call := history.Content(ch.steps, linkSizes[link]), w.Record.Now()
	if int(ch.steps) <= len(linkSizes) || c.IntN(2) == 0 {
		_, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (string, error) {
			return s.Put(ctx, rig.Bucket, w.project.Prefix+ch.file(link), content)
		})
		c.Must("PUT", err)
	} else {
		file, err := c.Lookup(w.project, ch.file(link))
		c.Must("LOOKUP", err)
		c.Must("WRITE", c.WriteAt(file.Handle, 0, content))
	}
	record(w.Rig, call, history.Op{Object: ch.name, Kind: history.Write, Value: ch.steps})
}

// timed runs a command, and returns the times of an operation that took effect during it.
func (w *copies) timed(alreadyDone string, args ...string) history.Op {
	call := w.Record.Now()
	w.insist(alreadyDone, args...)
	return history.Op{Call: call, Return: w.Record.Now(), Outcome: history.Done, Via: strings.Join(args, " ")}
}

func (w *copies) add(during history.Op, kind history.Kind, object string, value history.Value) {
	during.Kind, during.Object, during.Value = kind, object, value
	w.Record.Add(during)
}

// survey records what a new copy holds, both as its contents and as a read of each chain.
func (w *copies) survey(c *rig.Client, prefix string, made, instant history.Op) {
	for _, ch := range w.chains {
		var values []history.Value
		for link := range linkSizes {
			key := rig.Key{Dir: rig.Dir{Prefix: prefix}, Name: ch.file(link)}
			values = append(values, get(c, key))
			w.add(made, history.Write, key.String(), values[link])
		}
		latest := slices.Max(values)
		if int(latest-slices.Min(values)) != len(linkSizes)-1 {
			w.t.Errorf("%s has %s as it never was: %v", prefix, ch.name, values)
		}
		w.add(instant, history.Read, ch.name, latest)
	}
}

func (w *copies) prefixOf(s *snapshotName) string {
	return w.project.Prefix + ".snapshot/" + s.name + "/"
}

func (w *copies) remake(c *rig.Client, s *snapshotName) {
	w.delete(s)
	made := w.timed("has a snapshot of that name", "snapshot", "create", pathOf(w.project), s.name)
	s.exists = true
	w.survey(c, w.prefixOf(s), made, made)
	w.snapshots.Add(1)
	if c.IntN(3) == 0 {
		w.clone(c, path.Join(top, w.prefixOf(s)), &made)
	}
	w.Sleep(500 * time.Millisecond)
}

func (w *copies) delete(s *snapshotName) {
	if !s.exists {
		return
	}
	s.deletions.Add(1)
	deleted := w.timed("no such snapshot", "snapshot", "delete", pathOf(w.project), s.name)
	s.deletions.Add(1)
	s.exists = false
	for _, ch := range w.chains {
		for link := range linkSizes {
			w.add(deleted, history.Write, w.prefixOf(s)+ch.file(link), history.Absent)
		}
	}
}

func (w *copies) readSnapshot(c *rig.Client) {
	s, ch := w.names[c.IntN(len(w.names))], w.chains[c.IntN(len(w.chains))]
	key := w.prefixOf(s) + ch.file(c.IntN(len(linkSizes)))
	deletions, call := s.deletions.Load(), w.Record.Now()
	op, way := history.Op{Object: key, Kind: history.Read}, c.IntN(len(w.mounts)+2)
	switch way {
	case len(w.mounts):
		op.Value = get(c, rig.Key{Name: key})
	case len(w.mounts) + 1:
		op.Value = readByPath(w.Rig, c, key)
	default:
		content, err := os.ReadFile(path.Join(w.mounts[way], top, key))
		op.Value = valueUnlessGone(c, content, err)
	}
	if op.Value != history.Absent {
		w.found.Add(1)
	} else if deletions%2 == 1 || deletions != s.deletions.Load() {
		return
	}
	record(w.Rig, call, op, "way ", way)
}

// readByPath looks each name of a key up, over NFS.
func readByPath(r *rig.Rig, c *rig.Client, key string) history.Value {
	found := nfsclient.Object{Handle: r.Top.Handle}
	for name := range strings.SplitSeq(key, "/") {
		var err error
		if found, err = c.Lookup(rig.Dir{Handle: found.Handle}, name); err != nil {
			return valueUnlessGone(c, nil, err)
		}
	}
	content, err := c.ReadAt(found.Handle, 0, int(found.Attr.Size))
	return valueUnlessGone(c, content, err)
}

func valueUnlessGone(c *rig.Client, content []byte, err error) history.Value {
	for _, gone := range []error{fs.ErrNotExist, syscall.ESTALE, nfsclient.ErrNoEnt, nfsclient.ErrStale} {
		if errors.Is(err, gone) {
			return history.Absent
		}
	}
	c.Must("read", err)
	return history.Identify(content)
}

func (w *copies) cloneLiveTree(c *rig.Client) {
	w.clone(c, pathOf(w.project), nil)
	w.Sleep(time.Second)
}

// clone copies the tree as it is now, unless it is a snapshot of an earlier instant.
func (w *copies) clone(c *rig.Client, source string, instant *history.Op) {
	name := w.NewValue().String()
	dir := rig.Dir{Prefix: w.clones.Prefix + name + "/"}
	made := w.timed("exists", "clone", source, pathOf(dir))
	if instant == nil {
		instant = &made
	}
	w.survey(c, dir.Prefix, made, *instant)
	found, err := c.Lookup(w.clones, name)
	c.Must("LOOKUP of a clone", err)
	dir.Handle = found.Handle
	w.trees.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, ch := range w.chains {
		for link := range linkSizes {
			w.cloned = append(w.cloned, rig.Key{Dir: dir, Name: ch.file(link)})
		}
	}
}

// Step reads, replaces or deletes a cloned file, which must leave all other copies alone.
func (w *copies) Step(c *rig.Client) {
	w.mu.Lock()
	cloned := w.cloned
	w.mu.Unlock()
	if len(cloned) == 0 {
		return
	}
	switch key := cloned[c.IntN(len(cloned))]; c.IntN(20) {
	case 0:
		c.Delete(rig.OverNFS, key)
	case 1:
		c.Must("put", c.Put(c.Either(), key, small))
	default:
		c.Get(c.Either(), key)
	}
}

func (w *copies) ReadBack(c *rig.Client) {
	for _, key := range w.cloned {
		c.Get(c.Either(), key)
	}
}
