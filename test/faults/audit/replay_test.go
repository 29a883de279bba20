package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// rememberedFor is well within the two minutes for which a call takes effect only once.
const rememberedFor = 60 * time.Second

// An editedFile has one writer, who therefore knows each byte that it must hold.
type editedFile struct {
	rig.Key
	handle  nfsclient.Handle
	content []byte
	// mtime is the one that was set since the last change of the bytes, or nil.
	mtime *nfsclient.Time
	sent  []sentCall
}

type sentCall struct {
	call
	what string
	at   time.Time
}

// edits is a workload of writes at odd offsets, truncations and settings of the mtime. Some of
// its calls go to two front-ends at once, and some are sent again after many others.
type edits struct {
	t       *testing.T
	r       *rig.Rig
	dir     rig.Dir
	files   sync.Map // by *rig.Client
	replays atomic.Int64
}

const (
	maxEditedSize = 12 << 20
	editedSpot    = 8 << 10
)

func (w *edits) Step(c *rig.Client) {
	found, ok := w.files.Load(c)
	if !ok || c.IntN(500) == 0 {
		found = w.newFile(c)
		w.files.Store(c, found)
	}
	f := found.(*editedFile)
	switch n := c.IntN(100); {
	case n < 45:
		// These break up a few pages into so many pieces that they must be written again as one.
		w.write(c, f, 1<<20-editedSpot/2+c.IntN(editedSpot), 1+c.IntN(40))
	case n < 55:
		w.write(c, f, c.IntN(maxEditedSize), 1+c.IntN(300<<10))
	case n < 60:
		w.write(c, f, c.IntN(1000), 1+c.IntN(1000))
	case n < 65 && len(f.content) < maxEditedSize:
		w.write(c, f, len(f.content), 1+c.IntN(100<<10))
	case n < 67:
		w.truncate(c, f, c.IntN(maxEditedSize))
	case n < 72:
		w.setMtime(c, f)
	case n < 87:
		w.replay(c, f)
	default:
		w.check(c, f, 1<<20-editedSpot, 2*editedSpot)
		w.check(c, f, c.IntN(maxEditedSize), 1<<20)
	}
}

// newFile makes an empty file, or an object of two parts.
func (w *edits) newFile(c *rig.Client) *editedFile {
	f := &editedFile{Key: rig.Key{Dir: w.dir, Name: w.r.NewValue().String()}}
	if c.IntN(2) == 0 {
		_, err := c.Create(f.Dir, f.Name)
		c.Must("CREATE", err)
	} else {
		f.content = history.Content(w.r.NewValue(), rig.PartSize+c.IntN(1<<20)+1)
		c.Must("upload", c.Send(func(ctx context.Context, l *rig.Link) error { return uploadInParts(ctx, l.S3, f.String(), f.content) }))
	}
	found, err := c.Lookup(f.Dir, f.Name)
	c.Must("LOOKUP", err)
	f.handle = found.Handle
	return f
}

func uploadInParts(ctx context.Context, s *s3client.Client, key string, content []byte) error {
	upload, err := s.StartUpload(ctx, rig.Bucket, key)
	if err != nil {
		return err
	}
	var parts []s3client.Part
	for piece := range slices.Chunk(content, rig.PartSize) {
		part, err := s.UploadPart(ctx, upload, len(parts)+1, piece)
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	_, err = s.CompleteUpload(ctx, upload, parts)
	return err
}

func (w *edits) write(c *rig.Client, f *editedFile, offset, size int) {
	data := history.Content(w.r.NewValue(), history.MinSize+size)[history.MinSize:]
	w.send(c, f, fmt.Sprintf("WRITE of %d at %d", size, offset), nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.WriteResult, error) {
		return n.Write(ctx, f.handle, uint64(offset), data, nfsclient.FileSync)
	}))
	f.resize(max(len(f.content), offset+size))
	copy(f.content[offset:], data)
}

func (w *edits) truncate(c *rig.Client, f *editedFile, size int) {
	w.send(c, f, fmt.Sprint("truncation to ", size), scene{}.setAttr(f.handle, nfsclient.SetAttr{Size: new(uint64(size))}))
	f.resize(size)
}

func (f *editedFile) resize(size int) {
	f.content = append(f.content, make([]byte, max(size-len(f.content), 0))...)[:size]
	f.mtime = nil
}

func (w *edits) setMtime(c *rig.Client, f *editedFile) {
	mtime := &nfsclient.Time{Sec: c.Uint32N(1 << 30)}
	w.send(c, f, fmt.Sprint("mtime ", mtime.Sec), scene{}.setAttr(f.handle, nfsclient.SetAttr{Mtime: mtime}))
	f.mtime = mtime
}

// send waits for one answer. It may also send a copy whose answer it does not wait for.
func (w *edits) send(c *rig.Client, f *editedFile, what string, request call) {
	f.sent = append(f.sent, sentCall{request, what, time.Now()})
	if c.IntN(4) == 0 {
		link := w.r.Link(c.IntN(len(w.r.Frontends)))
		go func() {
			defer link.Close()
			ctx, cancel := context.WithTimeout(w.t.Context(), rememberedFor)
			defer cancel()
			request(ctx, link)
		}()
	}
	c.Must(what, c.Send(request))
}

func (w *edits) replay(c *rig.Client, f *editedFile) {
	f.sent = slices.DeleteFunc(f.sent, func(s sentCall) bool { return time.Since(s.at) > rememberedFor })
	if len(f.sent) > 0 {
		old := f.sent[c.IntN(len(f.sent))]
		c.Must(old.what+", sent again", c.Send(old.call))
		w.replays.Add(1)
	}
}

func (w *edits) check(c *rig.Client, f *editedFile, offset, size int) {
	got, err := c.ReadAt(f.handle, offset, size)
	c.Must("READ", err)
	if want := f.content[min(offset, len(f.content)):min(offset+size, len(f.content))]; !bytes.Equal(got, want) {
		c.Must(f.String(), fmt.Errorf("the %d bytes at %d are wrong, after %s", size, offset, f.lastCalls()))
	}
	found, err := c.Lookup(f.Dir, f.Name)
	c.Must("LOOKUP", err)
	if a := found.Attr; int(a.Size) != len(f.content) {
		c.Must(f.String(), fmt.Errorf("its size is %d and not %d, after %s", a.Size, len(f.content), f.lastCalls()))
	} else if f.mtime != nil && a.Mtime != *f.mtime {
		w.t.Errorf("%s: its mtime is %v and not %v, after %s", f, a.Mtime, *f.mtime, f.lastCalls())
	}
}

func (f *editedFile) lastCalls() (calls []string) {
	const shown = 10
	for _, s := range f.sent[max(len(f.sent)-shown, 0):] {
		calls = append(calls, s.at.Format("15:04:05.000 ")+s.what+";")
	}
	return calls
}

func (w *edits) ReadBack(c *rig.Client) {
	for _, found := range w.files.Range {
		f := found.(*editedFile)
		w.check(c, f, 0, len(f.content)+1)
		reply, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Response, error) {
			return s.Get(ctx, rig.Bucket, f.String())
		})
		c.Must("GET", err)
		if !bytes.Equal(reply.Body, f.content) {
			w.t.Errorf("%s is wrong over S3, after %s", f, f.lastCalls())
		}
	}
}

// It lasts for longer than calls are remembered, so their records are swept away meanwhile.
func TestResentEditsTakeEffectOnce(t *testing.T) {
	r := start(t)
	w := &edits{t: t, r: r, dir: r.Client().Dir("edits")}
	r.StartLoad(w, w)
	harassFrontends(t, r)
	r.Sleep(3*time.Minute - r.Record.Now())
	r.Finish()
	wantReached(t, "calls sent again", w.replays.Load())
}
