package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// outlastsLingering is how long a deleted file may take to be freed, with some slack.
const outlastsLingering = 90 * time.Second

// The ranges begin and end anywhere within the source's parts.
func TestClonedRangesOutliveTheirSource(t *testing.T) {
	const sourceSize, leastRange, maxClones = 260 << 20, 4 << 20, 12
	h := startHarassed(t, local.Options{})
	dir := h.random.Dir("ranges")
	source := rig.Key{Dir: dir, Name: "source"}
	h.random.Must("upload", h.random.Put(rig.OverS3, source, sourceSize))
	content := history.Content(h.Record.Ops()[0].Value, sourceSize) // The upload is all that has been recorded.
	clones := map[string][]byte{}
	h.StartLoad()
	stop := h.keepDoing(func(c *rig.Client) {
		key := fmt.Sprint(dir.Prefix, c.IntN(maxClones))
		size := leastRange + c.IntN(2*leastRange)
		from := c.IntN(sourceSize - size)
		upload, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Upload, error) {
			return s.StartUpload(ctx, rig.Bucket, key)
		})
		c.Must("start an upload", err)
		part, err := copyPart(c, upload, source.String(), from, from+size)
		c.Must("copy a part", err)
		c.Must("complete an upload", c.Send(func(ctx context.Context, l *rig.Link) error {
			_, err := l.S3.CompleteUpload(ctx, upload, []s3client.Part{part})
			return err
		}))
		clones[key] = content[from : from+size]
		h.Sleep(time.Second)
	})
	h.harass()
	stop()
	h.random.Delete(rig.OverS3, source)
	h.Sleep(outlastsLingering)
	h.StopLoad()
	h.loseTwoDrives()
	for key, want := range clones {
		got, err := rig.S3(h.random, func(ctx context.Context, s *s3client.Client) (s3client.Response, error) {
			return s.Get(ctx, rig.Bucket, key)
		})
		h.random.Must("GET "+key, err)
		if !bytes.Equal(got.Body, want) {
			t.Errorf("%s does not have the %d bytes of its range", key, len(want))
		}
	}
	var report struct{ Versions int }
	h.Finish()
	h.random.Must("fsck", h.Report(&report, "fsck"))
	wantReached(t, "ranges read back", len(clones))
	wantReached(t, "records of the source that only clones hold", report.Versions)
}

// sharers are three trees whose files have names in several of them. Two become projects, and one stays outside.
type sharers struct {
	harassed
	dirs []rig.Dir
}

const namesPerSharer = 12

// A file counts for one project, but the snapshots of each that has a name of it must keep it.
func TestSnapshotsKeepFilesThatOtherProjectsShare(t *testing.T) {
	h := startHarassed(t, local.Options{})
	shown := map[string]history.Value{}
	var shared atomic.Int64
	h.StartLoad()
	stop := h.keepDoing(func(c *rig.Client) {
		w := sharers{harassed: h}
		for range 3 {
			w.dirs = append(w.dirs, c.Dir(h.NewValue().String()))
		}
		for range 4 * namesPerSharer {
			w.change(c)
		}
		for _, project := range w.dirs[:2] {
			stop := h.keepDoing(w.change)
			h.insist("", "project", "add", pathOf(project))
			stop()
		}
		for _, project := range w.dirs[:2] {
			h.insist("has a snapshot of that name", "snapshot", "create", pathOf(project), "kept")
			for _, name := range c.ReadDir(project) {
				shown[project.Prefix+".snapshot/kept/"+name] = get(c, rig.Key{Dir: project, Name: name})
				if file, _ := c.Lookup(project, name); file.Attr.Links > 1 {
					shared.Add(1)
				}
			}
			for range namesPerSharer {
				w.change(c)
			}
		}
		for _, dir := range w.dirs {
			for _, name := range c.ReadDir(dir) {
				w.overwrite(c, rig.Key{Dir: dir, Name: name})
				c.Must("REMOVE", c.Remove(dir, name))
			}
		}
	})
	h.harass()
	stop()
	h.StopLoad()
	h.Sleep(outlastsLingering)
	for key, want := range shown {
		if got := readByPath(h.Rig, h.random, key); got != want {
			t.Errorf("%s had %v, and now has %v", key, want, got)
		}
	}
	h.Finish()
	wantReached(t, "files with several names in snapshots", shared.Load())
}

func (w sharers) anyKey(c *rig.Client) rig.Key {
	return rig.Key{Dir: w.dirs[c.IntN(len(w.dirs))], Name: fmt.Sprint(c.IntN(namesPerSharer))}
}

func (w sharers) overwrite(c *rig.Client, key rig.Key) {
	file, err := c.Lookup(key.Dir, key.Name)
	c.Must("LOOKUP", err)
	c.Must("WRITE", c.WriteAt(file.Handle, 0, history.Content(w.NewValue(), small)))
}

// change makes a file if need be, overwrites it, and links, renames or removes it.
func (w sharers) change(c *rig.Client) {
	from, to := w.anyKey(c), w.anyKey(c)
	file, err := c.Lookup(from.Dir, from.Name)
	if errors.Is(err, nfsclient.ErrNoEnt) {
		file, err = c.Create(from.Dir, from.Name)
	}
	c.Must("find or make a file", err)
	w.overwrite(c, from)
	switch n := c.IntN(10); {
	case n < 7:
		err = c.Send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
			return n.Link(ctx, file.Handle, to.Dir.Handle, to.Name)
		}))
	case n < 9:
		err = c.Rename(from.Dir, from.Name, to.Dir, to.Name)
	default:
		err = c.Remove(from.Dir, from.Name)
	}
	if !slices.Contains([]error{nfsclient.ErrExist, nfsclient.ErrXDev}, err) {
		c.Must("change a name", err)
	}
}
