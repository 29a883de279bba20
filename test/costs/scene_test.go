package costs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/parallel"
	"shoal/test/stack"
)

const (
	kib, mib = 1 << 10, 1 << 20

	bucket = "bucket"
	// population makes a directory span many leaves, and the tree two levels.
	population = 3000
	pageSize   = 1000
	// storm is more changes in a row than it takes to make a directory busy.
	storm = 100
)

var content = make([]byte, mib)

// A scene is a cluster with one large directory, bucket/large.
type scene struct {
	*stack.World
	frontends     []*client
	bucket, large fs.Ino
	serial        atomic.Uint64
}

func withScene(t *testing.T, o clustertest.Options, frontends int, test func(*scene)) {
	o.DriveSize, o.Instant = 16<<30, true
	stack.Run(t, o, func(w *stack.World) {
		s := &scene{World: w}
		for range frontends {
			f := s.start()
			defer f.Close()
			s.frontends = append(s.frontends, f)
		}
		first := s.frontends[0]
		s.bucket = first.make(fs.Root, bucket, fs.Directory)
		s.large = first.make(s.bucket, "large", fs.Directory)
		for i := range population {
			s.frontends[i%frontends].create(s.large)
		}
		test(s)
	})
}

// A client calls one front-end as NFS or S3 would.
type client struct {
	*scene
	*frontend.Stack
	meter *meter
}

func (s *scene) start() *client {
	m := &meter{Fabric: s.NewHost()}
	options := cluster.Options{Name: s.newName(), Seeds: s.Seeds(), Seed: s.serial.Add(1), Logger: slog.New(slog.DiscardHandler)}
	layers, err := frontend.Open(s.Context(), m, options, 64*mib)
	s.Must(err)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bufferStart = layers.Session.Map().Layout.ZoneOffset(0)
	return &client{s, layers, m}
}

func (c *client) Close() { c.Stack.Close() }

func (s *scene) newName() string { return fmt.Sprintf("file-%08d", s.serial.Add(1)) }

func (s *scene) caller() fs.Caller { return fs.Caller{OpID: s.serial.Add(1)} }

func (c *client) make(dir fs.Ino, name string, kind fs.Kind) fs.Ino {
	attr, _, err := c.FS.Create(c.Context(), c.caller(), dir, name, fs.Spec{Kind: kind})
	c.Must(err)
	return attr.Ino
}

func (c *client) create(dir fs.Ino) (string, fs.Ino) {
	name := c.newName()
	return name, c.make(dir, name, fs.Regular)
}

func (c *client) smallDir() fs.Ino { return c.make(c.bucket, c.newName(), fs.Directory) }

// busyDir returns the large directory, in the middle of a storm.
func (c *client) busyDir() fs.Ino {
	var writers sync.WaitGroup
	for range storm {
		writers.Go(func() { c.create(c.large) })
	}
	writers.Wait()
	c.create(c.large)
	return c.large
}

func (c *client) write(ino fs.Ino, offset int64, size int) {
	_, err := c.FS.Write(c.Context(), fs.Caller{}, ino, offset, content[:size])
	c.Must(err)
}

func (c *client) put(key string, size int) {
	draft, err := c.FS.Stage(c.Context(), bytes.NewReader(content[:size]), int64(size), nil)
	c.Must(err)
	defer draft.Discard()
	_, err = c.FS.Put(c.Context(), fs.Caller{}, bucket, key, draft, fs.Label{Tag: content[:16]}, nil)
	c.Must(err)
}

func (c *client) get(key string) {
	_, body, err := c.FS.Get(c.Context(), fs.Caller{}, bucket, key, func(o fs.Object) (_, _ int64, _ error) { return 0, o.Size, nil })
	c.Must(err)
	_, err = body.WriteTo(io.Discard)
	c.Must(err)
}

// withLoneClient is withScene for one front-end, and no files.
func withLoneClient(t *testing.T, test func(*client)) {
	stack.Run(t, clustertest.Options{DriveSize: 64 << 30, Instant: true}, func(w *stack.World) {
		c := (&scene{World: w}).start()
		defer c.Close()
		c.bucket = c.make(fs.Root, bucket, fs.Directory)
		test(c)
	})
}

func (c *client) fill(dir fs.Ino, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("file-%08d", i))
	}
	c.Must(parallel.Each(names, 256, func(name string) error {
		_, _, err := c.FS.Create(c.Context(), c.caller(), dir, name, fs.Spec{Kind: fs.Regular})
		return err
	}))
	return names
}
