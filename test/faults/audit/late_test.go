package audit

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

const (
	// shortGap is twice what the clocks may differ by.
	shortGap = 200 * time.Millisecond
	// settleTime lets a request that has been let go do its harm.
	settleTime = 2 * time.Second
)

// A conflict is a request that gets stuck, and a newer one that it must not undo.
type conflict struct {
	name  string
	stage func(scene) (held, newer call)
}

var conflicts = []conflict{
	{"PUT, then PUT", func(s scene) (call, call) { return s.put("f"), s.put("f") }},
	{"PUT, then DELETE", func(s scene) (call, call) { return s.put("f"), s.delete("f") }},
	{"PUT, then WRITE", func(s scene) (call, call) { return s.put("f"), s.write() }},
	{"DELETE, then PUT", func(s scene) (call, call) { return s.delete("f"), s.put("f") }},
	{"REMOVE, then PUT", func(s scene) (call, call) { return s.remove("f"), s.put("f") }},
	{"WRITE, then WRITE", func(s scene) (call, call) { return s.write(), s.write() }},
	{"WRITE, then truncate", func(s scene) (call, call) { return s.write(), s.truncate() }},
	{"truncate, then WRITE", func(s scene) (call, call) { return s.truncate(), s.write() }},
	{"RENAME over a key, then PUT", func(s scene) (call, call) {
		s.send(s.put("g"))
		return s.rename("g", "f"), s.put("f")
	}},
	{"PUT, then RENAME of its directory", func(s scene) (call, call) {
		s.send(s.put("d/f"))
		return s.put("d/f"), s.rename("d", "moved")
	}},
}

// A holdUp is a fault that keeps the requests to the first front-end from taking effect.
type holdUp struct {
	link       func() *rig.Link
	begin, end func()
}

func freezing(r *rig.Rig) holdUp {
	return holdUp{
		link:  func() *rig.Link { return r.Link(0) },
		begin: func() { r.Freeze(r.Frontends[0]) },
		end:   func() { r.Thaw(r.Frontends[0]) },
	}
}

func cuttingFromEnclosures(r *rig.Rig) holdUp {
	network := r.Interpose()
	return holdUp{
		link:  func() *rig.Link { return r.Link(0) },
		begin: func() { network.Cut(0, 0, 1, 2, 3) },
		end:   network.Heal,
	}
}

func cuttingFromClients(r *rig.Rig) holdUp {
	wires := r.Wires(0)
	return holdUp{link: wires.Link, begin: wires.Cut, end: wires.Heal}
}

// The clients leave their connections open, and never send the held requests again.
func TestLateRequestsUndoNothing(t *testing.T) {
	for name, c := range map[string]struct {
		fault      func(*rig.Rig) holdUp
		gap, lasts time.Duration
	}{
		"frozen, long gap":             {freezing, time.Second, rig.BriefPause},
		"frozen":                       {freezing, shortGap, rig.BriefPause},
		"frozen until evicted":         {freezing, shortGap, rig.LongPause},
		"cut off from the enclosures":  {cuttingFromEnclosures, shortGap, time.Second},
		"cut off from clients briefly": {cuttingFromClients, 1500 * time.Millisecond, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, local.Options{})
			playConflicts(t, r, c.fault(r), c.gap, c.lasts)
			r.Finish()
		})
	}
}

// playConflicts sends every held request into the fault, and the newer ones elsewhere after a gap.
func playConflicts(t *testing.T, r *rig.Rig, fault holdUp, gap, lasts time.Duration) {
	type play struct {
		scene
		stuckAt     *rig.Link
		held, newer call
		want        string
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	plays := make([]play, len(conflicts))
	for i, c := range conflicts {
		p := &plays[i]
		p.scene, p.stuckAt = newScene(r), fault.link()
		p.held, p.newer = c.stage(p.scene)
		_, err := p.stuckAt.S3.Buckets(ctx)
		p.Must("connect", errors.Join(err, p.stuckAt.NFS.Null(ctx)))
	}
	r.Sleep(time.Second) // so that nothing in the scenes themselves looks new

	r.Phase("requests are held", rig.Dropped)
	fault.begin()
	began := time.Now()
	var stuck sync.WaitGroup
	for i, p := range plays {
		stuck.Go(func() {
			if err := p.held(ctx, p.stuckAt); time.Since(began) < gap {
				t.Errorf("%s: the fault did not hold the request, which got %v", conflicts[i].name, err)
			}
		})
	}
	r.Sleep(gap)
	r.Together(len(plays), func(i int, _ *rig.Client) {
		p := &plays[i]
		p.send(p.newer)
		p.want = p.Describe(p.dir)
	})
	r.Sleep(lasts - time.Since(began))

	r.Phase("requests are let go")
	fault.end()
	stuck.Wait()
	r.Sleep(settleTime)
	for i, p := range plays {
		if got := p.Describe(p.dir); got != p.want {
			t.Errorf("%s: the held request changed\n%sinto\n%s", conflicts[i].name, p.want, got)
		}
	}
}

// A WRITE takes effect, but its reply is lost. Another client sees it, and changes the file.
func TestLateCopiesOfAWriteUndoNothing(t *testing.T) {
	r := rig.Start(t, local.Options{})
	for name, newer := range map[string]func(scene) call{"WRITE": scene.write, "truncation": scene.truncate} {
		for frontend := range r.Frontends {
			s := newScene(r)
			resent := s.write()
			s.Must("WRITE", r.Client(0).Send(resent))
			r.Sleep(time.Second)
			s.send(newer(s))
			want := s.Describe(s.dir)
			s.Must("the resent WRITE", r.Client(frontend).Send(resent))
			if got := s.Describe(s.dir); got != want {
				t.Errorf("a WRITE that was resent to fe%d after a newer %s changed\n%sinto\n%s", frontend, name, want, got)
			}
		}
	}
	r.Finish()
}

// One copy of a REMOVE waits at a frozen front-end, and the other is refused. Its client has
// been told that the file stays, so it must, even once the obstacle has gone.
func TestLateCopiesOfARefusedCallChangeNothing(t *testing.T) {
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	export := func(rules ...string) {
		command(t, r, append([]string{"export", "add", "/", "--replace", "--network", "127.0.0.0/8", "--any-port", "--no-root-squash"}, rules...)...)
		r.Sleep(3 * time.Second) // until it holds everywhere
	}
	export("--read-only")
	remove := s.remove("f")
	want := s.Describe(s.dir)

	r.Phase("frozen", rig.Dropped)
	r.Freeze(r.Frontends[0])
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var stuck sync.WaitGroup
	stuck.Go(func() { remove(ctx, r.Link(0)) })
	r.Sleep(time.Second)
	if err := s.Send(remove); !errors.Is(err, nfsclient.ErrROFS) {
		t.Errorf("the REMOVE was not refused, but got %v", err)
	}
	export()
	r.Thaw(r.Frontends[0])
	stuck.Wait()
	r.Sleep(settleTime)
	if got := s.Describe(s.dir); got != want {
		t.Errorf("the REMOVE that was refused changed\n%sinto\n%s", want, got)
	}
	r.Finish()
}
