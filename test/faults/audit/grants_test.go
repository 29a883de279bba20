package audit

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// A standing is a time in which a key's requests under its prefix must all succeed, or must all fail.
type standing struct {
	name      string
	isAllowed bool
}

// A tenant has a key that is granted one prefix, and keeps losing and regaining it.
type tenant struct {
	harassed
	own, neighbour rig.Dir
	// standing is nil while it changes. A request is judged by one that has lasted from its sending to its answer.
	standing atomic.Pointer[standing]

	served, denied, strayed atomic.Int64
}

func TestGrantsHoldOnEveryFrontend(t *testing.T) {
	h := startHarassed(t, local.Options{})
	w := &tenant{harassed: h, own: h.random.Dir("alice"), neighbour: h.random.Dir("alice2")}
	for _, dir := range []rig.Dir{w.own, w.neighbour} {
		h.random.Must("put", h.random.Put(rig.OverS3, rig.Key{Dir: dir, Name: "kept"}, small))
	}
	scope := rig.Bucket + "/" + w.own.Prefix
	var key rig.AccessKey
	h.random.Must("create a key", h.Report(&key, "key", "create", "alice", "--uid", "0", "--gid", "0", "--grant", scope+"=read-write"))
	signers := takeTurnsAt(h.ClientWith(key), h.ClientWith(key), h.ClientWith(key), h.ClientWith(key),
		h.ClientWith(key), h.ClientWith(key), h.ClientWith(key), h.ClientWith(key))
	asTenant := routine(func(owner *rig.Client) { signers.with(func(c *rig.Client) { w.step(c, owner) }) })
	h.StartLoad()
	h.StartLoad(asTenant, asTenant)
	const lifetime = time.Second
	stop := h.keepDoing(func(*rig.Client) {
		w.become(standing{"withdrawn", false}, 0, "key", "grant", "alice", scope+"=none")
		w.become(standing{"granted", true}, 0, "key", "grant", "alice", scope+"=read-write")
		w.become(standing{"expired", false}, lifetime, "key", "expire", "alice", lifetime.String())
		w.become(standing{"renewed", true}, 0, "key", "expire", "alice", "1h")
	})
	h.harass()
	stop()
	h.Finish()
	wantReached(t, "requests served under a grant", w.served.Load())
	wantReached(t, "requests denied after a withdrawal or an expiry", w.denied.Load())
	wantReached(t, "requests denied outside the prefix", w.strayed.Load())
}

func (w *tenant) become(next standing, after time.Duration, command ...string) {
	w.standing.Store(nil)
	w.insist("", command...)
	w.Sleep(after)
	w.standing.Store(&next)
	w.Sleep(2 * time.Second)
}

// step makes one request with the tenant's key. The bucket's owner sees what a write has left.
func (w *tenant) step(c, owner *rig.Client) {
	dir, isOutside := w.own, c.IntN(4) == 0
	if isOutside {
		dir = w.neighbour
	}
	before := w.standing.Load()
	what, err := w.request(c, owner, dir)
	isDenied := s3client.StatusOf(err) == http.StatusForbidden
	if !isDenied {
		c.Must(what, err)
	}
	switch {
	case isOutside && isDenied:
		w.strayed.Add(1)
	case isOutside:
		w.t.Errorf("at %v: %s was served, outside the prefix", w.Record.Now(), what)
	case before == nil || before != w.standing.Load():
	case before.isAllowed == isDenied:
		w.t.Errorf("at %v: %s got %v, although its key was %s", w.Record.Now(), what, err, before.name)
	case isDenied:
		w.denied.Add(1)
	default:
		w.served.Add(1)
	}
}

func (w *tenant) request(c, owner *rig.Client, dir rig.Dir) (what string, _ error) {
	kept, fresh := dir.Prefix+"kept", w.NewValue().String()
	send := func(request func(context.Context, *s3client.Client) error) error {
		return c.Send(func(ctx context.Context, l *rig.Link) error { return request(ctx, l.S3) })
	}
	switch c.IntN(4) {
	case 0:
		key := rig.Key{Dir: dir, Name: fresh}
		defer owner.Get(owner.Either(), key)
		return fmt.Sprint("PUT ", key), c.Put(rig.OverS3, key, history.MinSize)
	case 1:
		return "a copy of " + kept, send(func(ctx context.Context, s *s3client.Client) error {
			_, err := s.Copy(ctx, rig.Bucket, kept, rig.Bucket, w.own.Prefix+"copies/"+fresh)
			return err
		})
	case 2:
		return "a listing of " + dir.Prefix, send(func(ctx context.Context, s *s3client.Client) error {
			_, err := s.List(ctx, rig.Bucket, s3client.ListOptions{Prefix: dir.Prefix, MaxKeys: 10})
			return err
		})
	}
	return "GET " + kept, send(func(ctx context.Context, s *s3client.Client) error {
		_, err := s.Get(ctx, rig.Bucket, kept)
		return err
	})
}
