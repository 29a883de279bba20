package snapshots

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// sourceSize is the least that clients' copies clone. The source is sparse.
const sourceSize = 256 << 20

// patchSizes has the length of what is written at each offset. Those bytes lie in the tree, in the buffer and in a stripe.
var patchSizes = map[int]int{0: 100, sourceSize/2 - 4000: 9000, sourceSize - 200_000: 200_000}

// patches are the bytes of a file at those offsets.
type patches map[int]string

// A cloner overwrites one file again and again, and clones it in every way after each time.
type cloner struct {
	*rig.Rig
	client *rig.Client
	dir    rig.Dir
	source nfsclient.Handle
	rounds atomic.Int64
	// clones has what each must hold, by name.
	clones map[string]patches
}

func (c *cloner) path(name string) string { return "/" + rig.Bucket + "/" + c.dir.Prefix + name }

func (c *cloner) handle(name string) nfsclient.Handle {
	found, err := c.client.Lookup(c.dir, name)
	c.client.Must("look up "+name, err)
	return found.Handle
}

func (c *cloner) patch(file nfsclient.Handle, into patches, offset int, word string) {
	size := patchSizes[offset]
	into[offset] = strings.Repeat(fmt.Sprintln(word, offset), size)[:size]
	c.client.Must("write", c.client.WriteAt(file, offset, []byte(into[offset])))
}

func (c *cloner) round() {
	round := fmt.Sprint(c.rounds.Load())
	written := patches{}
	for offset := range patchSizes {
		c.patch(c.source, written, offset, round)
	}
	if name := "cp-" + round; c.cloneAsCpDoes(name) {
		c.clones[name] = maps.Clone(written)
		c.patch(c.handle(name), c.clones[name], 0, name)
	}
	c.client.Must("clone", c.Tool("clone", c.path("source"), c.path("tool-"+round)))
	c.clones["tool-"+round] = written
	_, err := rig.S3(c.client, func(ctx context.Context, s3 *s3client.Client) (string, error) {
		return s3.Copy(ctx, rig.Bucket, c.dir.Prefix+"source", rig.Bucket, c.dir.Prefix+"s3-"+round)
	})
	c.client.Must("copy", err)
	c.clones["s3-"+round] = written
	c.rounds.Add(1)
}

// cloneAsCpDoes reports false if the cluster declines, as it does when a fault holds up its cut.
func (c *cloner) cloneAsCpDoes(name string) bool {
	target, err := c.client.Create(c.dir, name)
	c.client.Must("create", err)
	for offset := uint64(0); offset < sourceSize; {
		cloned, err := rig.NFS(c.client, func(ctx context.Context, n nfsclient.Client) (uint64, error) {
			cloned, _, err := n.Clone(ctx, c.source, target.Handle, offset, sourceSize/2)
			return cloned, err
		})
		if errors.Is(err, nfsclient.ErrNotSupp) {
			return false
		}
		c.client.Must("CLONE", err)
		offset += cloned
	}
	return true
}

// run clones in the background, so that faults strike in the middle of a call.
func (c *cloner) run() (stop func()) {
	var isOver atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !isOver.Load() {
			c.round()
		}
	})
	return func() {
		isOver.Store(true)
		running.Wait()
	}
}

func (c *cloner) awaitRound() {
	for before := c.rounds.Load(); c.rounds.Load() == before; {
		c.Sleep(70 * time.Millisecond)
	}
}

func (c *cloner) expectClones(t *testing.T) {
	for name, want := range c.clones {
		file := c.handle(name)
		for offset, patch := range want {
			got, err := c.client.ReadAt(file, offset, len(patch))
			if c.client.Must("read "+name, err); string(got) != patch {
				t.Errorf("%s has %.24q at %d, want %.24q", name, got, offset, patch)
			}
		}
	}
}

func TestClonesHaveEveryAckedWriteAndOutliveFaults(t *testing.T) {
	r := rig.Start(t, local.Options{})
	network := r.Interpose()
	r.Phase("relayed", rig.Dropped)
	c := &cloner{Rig: r, client: r.Client(), clones: map[string]patches{}}
	c.dir = c.client.Dir("clones")
	source, err := c.client.Create(c.dir, "source")
	c.client.Must("create", err)
	c.source = source.Handle
	stop := c.run()
	defer stop()
	amidFaults(r, network, c.awaitRound)
	stop()
	if len(c.clones) == 2*int(c.rounds.Load()) {
		t.Error("every CLONE has been declined")
	}
	c.client.Must("truncate", c.client.Truncate(c.source, 0))
	r.AwaitHealth()
	if usage := c.client.Usage(); usage.TotalBytes-usage.FreeBytes >= sourceSize {
		t.Errorf("the bytes have been copied: %+v", usage)
	}

	r.Phase("two drives are emptied")
	r.Drive(0, 0).Empty()
	r.Drive(2, 1).Empty()
	c.expectClones(t)
	r.Fsck()
}
