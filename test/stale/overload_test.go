package stale

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/nfsclient"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const (
	ranks = 24
	// Every request takes from shortestDelay to longestDelay, or more. That is long
	// enough to be old, and far too short for a front-end to be evicted.
	shortestDelay = 600 * time.Millisecond
	longestDelay  = 4 * time.Second
)

// An overload makes requests old before they are done. Their clients wait patiently.
type overload struct {
	name string
	// queued requests wait in their sockets. Stalled front-ends run only in short bursts.
	queued, stalled bool
}

var overloads = []overload{
	{name: "queued", queued: true},
	{name: "stalled", stalled: true},
	{name: "queued and stalled", queued: true, stalled: true},
}

// A job is what the ranks of a checkpoint do at once. No rank replaces what another
// has written, but they share directories, files and uploads.
var jobs = map[string]func(*crowd){
	"PUTs into one new implied directory":   func(c *crowd) { c.putShards(false) },
	"the same, and some ranks DELETE first": func(c *crowd) { c.putShards(true) },
	"MKDIRs of one name, and creates in it": (*crowd).writeShards,
	"adjacent WRITEs to one file":           func(c *crowd) { c.writeOneFile(64 << 10) },
	"unaligned WRITEs to one file":          func(c *crowd) { c.writeOneFile(10_007) },
	"tiny WRITEs to one file":               func(c *crowd) { c.writeOneFile(13) },
	"parts of one upload":                   (*crowd).uploadParts,
	"deletes of an old checkpoint":          (*crowd).deleteShards,
	"a save beside the delete of the last":  (*crowd).rotate,
}

func TestHonestRequestsAreServedUnderOverload(t *testing.T) {
	seeds := uint64(2 * *samples)
	if testtier.Quick() {
		seeds = 1
	}
	for name, job := range jobs {
		for _, o := range overloads {
			for seed := range seeds {
				t.Run(fmt.Sprint(name, "/", o.name, "/", seed), func(t *testing.T) {
					t.Parallel()
					stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 3, DriveSize: 1 << 30}, func(w *stack.World) {
						c := newCrowd(w, o, seed)
						job(c)
						if 2*c.slow.Load() < c.sent.Load() {
							w.Errorf("only %d of %d requests were slow", c.slow.Load(), c.sent.Load())
						}
					})
				})
			}
		}
	}
}

// A crowd is the ranks of a job, and the overloaded front-ends that serve them.
type crowd struct {
	*world
	overload
	frontends  []*frontend
	random     *rand.Rand
	bucket     nfsclient.Handle
	scatters   bool
	sent, slow atomic.Int64
}

func newCrowd(w *stack.World, o overload, seed uint64) *crowd {
	c := &crowd{overload: o, random: rand.New(rand.NewPCG(seed, 0)), scatters: seed%2 == 1}
	for range 3 {
		c.frontends = append(c.frontends, startFrontend(w))
	}
	c.world = newWorld(w, c.frontends[0])
	owner := c.newClient(builder, c.frontends[0])
	w.Must(owner.do(createBucket))
	c.bucket = owner.lookup(bucket).Handle
	return c
}

// A rank sends one request at a time, each to any front-end.
type rank struct {
	*crowd
	number int
	random *rand.Rand
}

// together runs every rank, and returns when the last is done.
func (c *crowd) together(work func(rank)) {
	if c.scatters {
		c.Must(c.frontends[0].Scatter(c.Context(), func([]byte) bool { return true }))
	}
	done := make(chan struct{})
	var stalling, working sync.WaitGroup
	for _, f := range c.frontends {
		random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
		if c.stalled {
			stalling.Go(func() { stall(f, random, done) })
		}
	}
	for number := range ranks {
		r := rank{c, number, rand.New(rand.NewPCG(c.random.Uint64(), 0))}
		working.Go(func() { work(r) })
	}
	working.Wait()
	close(done)
	stalling.Wait()
}

// stall lets a front-end run for a few round trips at a time, as a starved process does.
func stall(f *frontend, random *rand.Rand, done <-chan struct{}) {
	for {
		f.Host.Pause()
		time.Sleep(between(random, shortestDelay, 2*shortestDelay))
		f.Host.Resume()
		select {
		case <-done:
			return
		case <-time.After(between(random, time.Millisecond, 4*time.Millisecond)):
		}
	}
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// send fails the test unless the request is acked, or gets the allowed refusal.
// After a deferral it tries again, so that the rest of the job is tested too.
func (r rank) send(what string, q request, allowed error) {
	for {
		via := route{frontend: oneOf(r.random, r.frontends...)}
		if r.queued {
			via.unread = func() { time.Sleep(between(r.random, shortestDelay, longestDelay)) }
		}
		sent := time.Now()
		err := q(via)
		r.sent.Add(1)
		if time.Since(sent) > patience {
			r.slow.Add(1)
		}
		if err != nil && !errors.Is(err, allowed) {
			r.Errorf("rank %d: %s, after %v: %v", r.number, what, time.Since(sent), err)
		}
		if !isDeferral(err) {
			return
		}
	}
}

func (r rank) call(what string, c call, allowed error) {
	xid := r.xids.Add(1)
	r.send(what, func(via route) error {
		return c(nfsclient.Client{Transport: via, Cred: nfsclient.Cred{UID: uid, GID: builder.gid}, XID: xid})
	}, allowed)
}

func (r rank) http(method, url string, body []byte) {
	r.send(method+" "+url, func(via route) error { return errorOf(via.http(builder, method, url, body)) }, nil)
}

func (r rank) shard() string           { return fmt.Sprint("shard", r.number) }
func (r rank) content(size int) []byte { return bytes.Repeat([]byte{byte(1 + r.number)}, size) }

// read returns a file's bytes, or nil if there is no such file.
func (c *crowd) read(key string) []byte {
	whole := func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil }
	_, body, err := c.frontends[0].Get(c.Context(), fs.Caller{}, bucket, key, whole)
	if errors.Is(err, fs.ErrNotFound) {
		return nil
	}
	c.Must(err)
	var data bytes.Buffer
	c.Must(errorOf(body.WriteTo(&data)))
	return data.Bytes()
}

const shardSize = 2000

// expectShards checks each rank's file in a directory. With size 0 there must be none.
func (c *crowd) expectShards(dir string, size int) {
	for number := range ranks {
		r := rank{number: number}
		if got := c.read(dir + r.shard()); !bytes.Equal(got, r.content(size)) {
			c.Errorf("%s%s has the wrong content, of %d bytes", dir, r.shard(), len(got))
		}
	}
}

func (c *crowd) putShards(someDeleteFirst bool) {
	c.together(func(r rank) {
		// Some libraries delete a key before they write it.
		if someDeleteFirst && r.number%3 == 0 {
			r.http("DELETE", bucket+"/run/step/"+r.shard(), nil)
		}
		r.http("PUT", bucket+"/run/step/"+r.shard(), r.content(shardSize))
	})
	c.expectShards("run/step/", shardSize)
}

// writeShards has each rank write its file under another name, as rsync and PyTorch do.
func (c *crowd) writeShards() {
	ctx := c.Context()
	c.together(func(r rank) {
		var dir, file nfsclient.Object
		r.call("MKDIR", func(n nfsclient.Client) error {
			return errorOf(n.Mkdir(ctx, c.bucket, "step", nfsclient.SetAttr{}))
		}, nfsclient.ErrExist)
		r.call("LOOKUP", func(n nfsclient.Client) (err error) {
			dir, err = n.Lookup(ctx, c.bucket, "step")
			return err
		}, nil)
		draft := r.shard() + ".tmp"
		r.call("CREATE", func(n nfsclient.Client) (err error) {
			file, err = n.Create(ctx, dir.Handle, draft, nfsclient.SetAttr{Size: new(uint64(0))})
			return err
		}, nil)
		r.call("WRITE", func(n nfsclient.Client) error {
			return errorOf(n.Write(ctx, file.Handle, 0, r.content(shardSize), nfsclient.FileSync))
		}, nil)
		r.call("SETATTR", func(n nfsclient.Client) error {
			return errorOf(n.SetAttr(ctx, file.Handle, nfsclient.SetAttr{Mode: &builder.mode, MtimeNow: true}, nil))
		}, nil)
		r.call("RENAME", func(n nfsclient.Client) error {
			_, _, err := n.Rename(ctx, dir.Handle, draft, dir.Handle, r.shard())
			return err
		}, nil)
	})
	c.expectShards("step/", shardSize)
}

// writeOneFile has every rank open one file, and write every so many of its pieces.
func (c *crowd) writeOneFile(piece int) {
	const rounds = 3
	want := make([]byte, rounds*ranks*piece)
	c.together(func(r rank) {
		var file nfsclient.Object
		r.call("CREATE", func(n nfsclient.Client) (err error) {
			file, err = n.Create(c.Context(), c.bucket, "file", nfsclient.SetAttr{})
			return err
		}, nil)
		for round := range rounds {
			offset := (round*ranks + r.number) * piece
			copy(want[offset:], r.content(piece))
			r.call("WRITE", func(n nfsclient.Client) error {
				return errorOf(n.Write(c.Context(), file.Handle, uint64(offset), r.content(piece), nfsclient.FileSync))
			}, nil)
		}
	})
	if got := c.read("file"); !bytes.Equal(got, want) {
		c.Errorf("the file has the wrong content, of %d bytes", len(got))
	}
}

// uploadParts completes the upload with its first part alone, since only a last part may be small.
func (c *crowd) uploadParts() {
	started, err := route{frontend: c.frontends[0]}.http(builder, "POST", target+"?uploads", nil)
	c.Must(err)
	c.upload = started.UploadID
	var first s3Reply
	c.together(func(r rank) {
		r.send("UploadPart", func(via route) error {
			part, err := via.http(builder, "PUT", c.partURL(1+r.number), r.content(shardSize))
			if r.number == 0 {
				first = part
			}
			return err
		}, nil)
	})
	c.together(func(r rank) {
		if r.number == 0 {
			r.http("POST", target+"?uploadId="+c.upload, completionOf(first.ETag))
		}
	})
	if got := c.read("d/f"); !bytes.Equal(got, rank{}.content(shardSize)) {
		c.Errorf("the object has the wrong content, of %d bytes", len(got))
	}
}

// saveOld makes a checkpoint with nothing held up, and returns the handle of its directory.
func (c *crowd) saveOld() nfsclient.Handle {
	owner := c.newClient(builder, c.frontends[0])
	for number := range ranks {
		r := rank{number: number}
		c.Must(errorOf(owner.via.http(builder, "PUT", bucket+"/run/old/"+r.shard(), r.content(shardSize))))
	}
	time.Sleep(time.Second)
	return owner.lookup(bucket + "/run/old").Handle
}

func (r rank) deleteOld(dir nfsclient.Handle) {
	switch r.number % 3 {
	case 0:
		r.http("DELETE", bucket+"/run/old/"+r.shard(), nil)
	case 1:
		r.http("POST", bucket+"?delete", deletionOf("run/old/"+r.shard(), "run/old/"+r.shard()+".tmp"))
	default:
		r.call("REMOVE", func(n nfsclient.Client) error { return errorOf(n.Remove(r.Context(), dir, r.shard())) }, nil)
	}
}

func (c *crowd) deleteShards() {
	dir := c.saveOld()
	c.together(func(r rank) { r.deleteOld(dir) })
	c.expectShards("run/old/", 0)
}

func (c *crowd) rotate() {
	dir := c.saveOld()
	c.together(func(r rank) {
		r.http("PUT", bucket+"/run/new/"+r.shard(), r.content(shardSize))
		r.deleteOld(dir)
	})
	c.expectShards("run/old/", 0)
	c.expectShards("run/new/", shardSize)
}
