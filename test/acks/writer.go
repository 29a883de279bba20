package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"

	"shoal/internal/nfsclient"
)

// A writer makes random changes to names of its own, in the directory that all share.
type writer struct {
	*client
	rank   int
	record func(verb string, files map[string]*digest) error
	live   []liveFile
	named  int
}

type liveFile struct {
	name    string
	content *digest
}

// randomBytes has a size that suits the inode, the buffer or a stripe.
func randomBytes() []byte {
	limits := [...]int{256, 8 << 10, 60 << 10, maxTransfer}
	data := make([]byte, 1+rand.N(limits[rand.N(len(limits))]))
	cryptorand.Read(data)
	return data
}

func (w *writer) newName() string {
	w.named++
	return fmt.Sprintf("w%d-%d", w.rank, w.named)
}

// step makes one change, and keeps up to limit files.
func (w *writer) step(ctx context.Context, limit int) error {
	if len(w.live) == 0 || len(w.live) < limit && rand.N(2) == 0 {
		return w.create(ctx)
	}
	i := rand.N(len(w.live))
	f := &w.live[i]
	handle, content, err := w.verify(ctx, f.name, f.content)
	if err != nil {
		return err
	}
	switch old := f.name; rand.N(4) {
	case 0:
		return w.write(ctx, f, handle, content)
	case 1:
		return w.put(ctx, f)
	case 2:
		f.name = w.newName()
		if _, _, err := w.nfs.Rename(ctx, w.dir, old, w.dir, f.name); err != nil {
			return fmt.Errorf("rename %s: %w", old, err)
		}
		return w.record("rename", map[string]*digest{old: nil, f.name: f.content})
	default:
		w.live = slices.Delete(w.live, i, i+1)
		if _, err := w.nfs.Remove(ctx, w.dir, old); err != nil {
			return fmt.Errorf("remove %s: %w", old, err)
		}
		return w.record("remove", map[string]*digest{old: nil})
	}
}

func (w *writer) create(ctx context.Context) error {
	w.live = append(w.live, liveFile{w.newName(), digestOf(nil)})
	f := &w.live[len(w.live)-1]
	if rand.N(2) == 0 {
		return w.put(ctx, f)
	}
	file, err := w.nfs.CreateGuarded(ctx, w.dir, f.name, nfsclient.SetAttr{})
	if err != nil {
		return fmt.Errorf("create %s: %w", f.name, err)
	}
	if err := w.record("create", map[string]*digest{f.name: f.content}); err != nil {
		return err
	}
	return w.write(ctx, f, file.Handle, nil)
}

func (w *writer) put(ctx context.Context, f *liveFile) error {
	data := randomBytes()
	if _, err := w.s3.Put(ctx, w.bucket, f.name, data); err != nil {
		return fmt.Errorf("put %s: %w", f.name, err)
	}
	f.content = digestOf(data)
	return w.record("put", map[string]*digest{f.name: f.content})
}

// write overwrites a part of content, or extends it, or both.
func (w *writer) write(ctx context.Context, f *liveFile, handle nfsclient.Handle, content []byte) error {
	data, at := randomBytes(), rand.N(len(content)+1)
	result, err := w.nfs.Write(ctx, handle, uint64(at), data, nfsclient.FileSync)
	if err != nil {
		return fmt.Errorf("write %s: %w", f.name, err)
	}
	f.content = digestOf(slices.Concat(content[:at], data[:result.Count], content[min(at+result.Count, len(content)):]))
	return w.record("write", map[string]*digest{f.name: f.content})
}
