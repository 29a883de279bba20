package audit

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// Each of two projects has clients that want several times its limit. A slow machine can only lower their rate.
func TestLimitsOfRateHoldOverAllFrontends(t *testing.T) {
	const (
		perSecond, objectSize = 20, 64 << 10
		clientsPerProject     = 12
		window, slack         = 20 * time.Second, 1.25
	)
	h := startHarassed(t, local.Options{})
	limits := map[string]int{"operations": perSecond, "bandwidth": perSecond * objectSize}
	var greedy []func(*rig.Client)
	for kind, limit := range limits {
		dir := h.random.Dir(kind)
		h.insist("", "project", "add", pathOf(dir), "--"+kind, fmt.Sprint(limit))
		for i := range clientsPerProject {
			key := rig.Key{Dir: dir, Name: fmt.Sprint(i)}
			greedy = append(greedy, func(c *rig.Client) {
				c.Must("a limit refuses nothing, but a put", c.Put(rig.OverS3, key, objectSize))
				c.Get(rig.OverS3, key)
				c.Get(rig.OverNFS, key)
			})
		}
	}
	h.Sleep(3 * time.Second) // until the limits hold everywhere
	h.StartLoad()
	stop := h.keepDoing(greedy...)
	h.harass()
	h.Sleep(window)
	stop()
	h.Finish()

	for kind := range limits {
		var answers []time.Duration
		for _, op := range h.Record.Ops() {
			if strings.HasPrefix(op.Object, kind+"/") && op.Outcome == history.Done {
				answers = append(answers, op.Return)
				if kind == "operations" && strings.HasPrefix(op.Via, string(rig.OverNFS)) {
					answers = append(answers, op.Return) // a LOOKUP and a READ
				}
			}
		}
		most, allowed := mostWithin(answers, window), perSecond*window.Seconds()
		t.Logf("reached: %.0f%% of the limit on %s, in the busiest %v", 100*float64(most)/allowed, kind, window)
		if float64(most) > slack*allowed || float64(most) < allowed/2 {
			t.Errorf("the limit on %s allows %.0f requests in %v, but the most was %d", kind, allowed, window, most)
		}
	}
}

func mostWithin(times []time.Duration, window time.Duration) (most int) {
	slices.Sort(times)
	for first, began := range times {
		beyond, _ := slices.BinarySearch(times, began+window)
		most = max(most, beyond-first)
	}
	return most
}

const hoardedFiles, hoardedSize = 4, 1 << 20

// A hoard is a project that keeps being brought to its limit on deleted data, in one of the three ways.
type hoard struct {
	harassed
	dir   rig.Dir
	hold  func(c *rig.Client, keys []rig.Key) (release func())
	turns atomic.Int64
}

func TestLimitsOnHeldBytesOutliveFaults(t *testing.T) {
	h := startHarassed(t, local.Options{})
	trash, snapshot, open := h.newHoard("trash", "--trash", "1h"), h.newHoard("snapshot"), h.newHoard("open")
	trash.hold = func(*rig.Client, []rig.Key) func() {
		return func() { h.insist("", "trash", "empty", pathOf(trash.dir)) }
	}
	snapshot.hold = func(*rig.Client, []rig.Key) func() {
		h.insist("has a snapshot of that name", "snapshot", "create", pathOf(snapshot.dir), "hoard")
		return func() { h.insist("no such snapshot", "snapshot", "delete", pathOf(snapshot.dir), "hoard") }
	}
	mount := h.PrivateMount(0)
	open.hold = func(c *rig.Client, keys []rig.Key) func() {
		var files []*rig.File
		for _, key := range keys {
			file, err := rig.OpenFile(path.Join(mount.Dir, top, key.String()), unix.O_RDONLY)
			c.Must("open", err)
			files = append(files, file)
		}
		return func() {
			for _, file := range files {
				c.Must("close", file.Close())
			}
		}
	}
	h.StartLoad()
	stop := h.keepDoing(trash.turn, snapshot.turn, open.turn)
	h.harass()
	stop()
	h.Finish()
	for _, p := range []*hoard{trash, snapshot, open} {
		wantReached(t, "times at the limit in "+p.dir.Prefix, p.turns.Load())
	}
}

func (h harassed) newHoard(name string, settings ...string) *hoard {
	p := &hoard{harassed: h, dir: h.random.Dir(name)}
	h.insist("", append([]string{"project", "add", pathOf(p.dir), "--held-limit", fmt.Sprint(hoardedFiles * hoardedSize)}, settings...)...)
	return p
}

// turn deletes exactly as much as the project may hold, and then frees it.
func (p *hoard) turn(c *rig.Client) {
	var keys []rig.Key
	for range hoardedFiles {
		key := rig.Key{Dir: p.dir, Name: p.NewValue().String()}
		// A PUT that is sent twice would put a version into the trash.
		var file nfsclient.Object
		p.Eventually("a file is made in "+p.dir.Prefix, func() (err error) {
			file, err = c.Create(p.dir, key.Name)
			return err
		})
		p.Eventually("it is written", func() error { return c.WriteAt(file.Handle, 0, make([]byte, hoardedSize)) })
		keys = append(keys, key)
	}
	release := p.hold(c, keys)
	for _, key := range keys {
		c.Must("REMOVE", c.Remove(key.Dir, key.Name))
	}
	p.awaitHeld(hoardedFiles * hoardedSize)
	for frontend := range p.Frontends {
		p.awaitRefusals(p.Client(frontend))
	}
	p.turns.Add(1)
	release()
	p.awaitHeld(0)
}

func (p *hoard) awaitHeld(want int64) {
	p.Eventually(fmt.Sprintf("%s holds %d bytes", p.dir.Prefix, want), func() error {
		var projects []struct {
			Path string
			Held int64 `json:"held_bytes"`
		}
		err := p.Report(&projects, "project", "list")
		for _, project := range projects {
			if project.Path == pathOf(p.dir) && project.Held == want {
				return nil
			}
		}
		return fmt.Errorf("the list has %+v (%v)", projects, err)
	})
}

// awaitRefusals reads each key that it tries, since a refusal must have left nothing.
func (p *hoard) awaitRefusals(c *rig.Client) {
	p.Eventually("a front-end refuses writers in "+p.dir.Prefix, func() error {
		key := rig.Key{Dir: p.dir, Name: p.NewValue().String()}
		_, createErr := c.Create(p.dir, p.NewValue().String())
		if !errors.Is(createErr, nfsclient.ErrDQuot) {
			return fmt.Errorf("a CREATE gets %v", createErr)
		}
		putErr := c.Put(rig.OverS3, key, history.MinSize)
		if c.Get(c.Either(), key); s3client.CodeOf(putErr) != "QuotaExceeded" {
			return fmt.Errorf("a PUT gets %v", putErr)
		}
		return nil
	})
}
