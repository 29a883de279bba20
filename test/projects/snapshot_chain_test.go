package projects

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A chain makes one change after another, each through any front-end. So a snapshot must show one of its states.
type chain struct {
	suffix string // of its names
	random *rand.Rand
	files  map[string]*string
	// states has one more than there have been changes.
	states       []string
	begun, acked atomic.Int64
}

var chainDirs = []string{"a", "b", "wide"}

func (c *chain) pickPath() string {
	return fmt.Sprint(chainDirs[c.random.IntN(len(chainDirs))], "/", c.random.IntN(3), c.suffix)
}

// next changes the model, and returns the request that does the same to the cluster.
func (c *chain) next() func(user) error {
	name, other := c.pickPath(), c.pickPath()
	p, file := "/p/"+name, c.files[name]
	data := noise(c.random.Uint64(), 2+c.random.IntN([]int{400, 9000, 90_000}[c.random.IntN(3)]))
	switch kind := c.random.IntN(12); {
	case kind == 0:
		c.files[name] = &data
		return func(u user) error { return u.upload(p, data[:len(data)/2], data[len(data)/2:]) }
	case kind == 1 || file == nil:
		c.files[name] = &data
		return func(u user) error { return u.put(p, data) }
	case kind < 6:
		at := c.random.IntN(2) * c.random.IntN(280_000)
		padded := *file + strings.Repeat("\x00", max(0, at+len(data)-len(*file)))
		*file = padded[:at] + data + padded[at+len(data):]
		return func(u user) error { return u.writeAt(p, at, data) }
	case kind < 7:
		*file = (*file)[:c.random.IntN(len(*file)+1)]
		return func(u user) error { return u.change(p, fs.Change{Size: new(int64(len(*file)))}) }
	case kind < 10 && c.files[other] != file:
		c.files[other] = file
		delete(c.files, name)
		return func(u user) error { return u.rename(p, "/p/"+other) }
	case kind < 11 && c.files[other] == nil:
		c.files[other] = file
		return func(u user) error { return u.link(p, "/p/"+other) }
	}
	delete(c.files, name)
	return func(u user) error { return u.remove(p) }
}

func (c *chain) step(frontends []user) error {
	request := c.next()
	state := contents{}
	for name, data := range c.files {
		state[name] = *data
	}
	c.states = append(c.states, state.String())
	c.begun.Add(1)
	defer c.acked.Add(1)
	for {
		if err := request(frontends[c.random.IntN(len(frontends))]); !errors.Is(err, fs.ErrTooOld) {
			return err
		}
	}
}

// A takenSnapshot knows, for each chain, how many changes were acked before it, and begun by its end.
type takenSnapshot struct {
	name         string
	acked, begun []int64
	firstRead    contents
}

func TestEverySnapshotShowsOneStateOfEveryChainAndNeverChanges(t *testing.T) {
	t.Parallel()
	seeds := uint64(6)
	if testtier.Quick() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed + 1}, func(w *stack.World) { snapshotChains(w, seed) })
		})
	}
}

func snapshotChains(w *stack.World, seed uint64) {
	var frontends []user
	for range 3 {
		frontends = append(frontends, user{w.Start().WithUpkeep(), root})
	}
	l := &lab{w, frontends[0], frontends[1]}
	l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "a/ b/ wide/")))
	l.Must(l.b.Widen(l.Context(), l.attr("/p/wide").Ino))

	var chains []*chain
	var isOver atomic.Bool
	var writers sync.WaitGroup
	for i := range uint64(3) {
		c := &chain{suffix: fmt.Sprint(".", i), random: rand.New(rand.NewPCG(seed, i)), files: map[string]*string{}, states: []string{""}}
		chains = append(chains, c)
		writers.Go(func() {
			for !isOver.Load() {
				if err := c.step(frontends); err != nil {
					l.Errorf("change %d of chain %d: %v", c.begun.Load(), i, err)
					return
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(seed, 100))
	var taken []takenSnapshot
	for i := range 8 {
		time.Sleep(time.Duration(random.IntN(40_000)) * time.Microsecond)
		if seed%2 == 0 {
			l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return random.IntN(8) == 0 }))
		}
		if i%2 == 1 {
			l.a.Host.Pause()
		}
		taken = append(taken, l.takeSnapshot(fmt.Sprint(i), chains))
		l.a.Host.Resume()
	}
	isOver.Store(true)
	writers.Wait()

	for _, s := range taken {
		for i, c := range chains {
			own := maps.Clone(s.firstRead)
			maps.DeleteFunc(own, func(name, _ string) bool { return !strings.HasSuffix(name, c.suffix) })
			if allowed := c.states[s.acked[i] : s.begun[i]+1]; !slices.Contains(allowed, own.String()) {
				l.Fatalf("snapshot %s shows %q of chain %d, want one of %q", s.name, own, i, allowed)
			}
		}
	}
	random.Shuffle(len(taken), func(i, j int) { taken[i], taken[j] = taken[j], taken[i] })
	l.outlive(taken[:len(taken)/2], taken[len(taken)/2:])
}

func (l *lab) takeSnapshot(name string, chains []*chain) takenSnapshot {
	s := takenSnapshot{name: name}
	for _, c := range chains {
		s.acked = append(s.acked, c.acked.Load())
	}
	l.Must(l.b.snapshot("/p", name))
	for _, c := range chains {
		s.begun = append(s.begun, c.begun.Load())
	}
	var err error
	s.firstRead, err = l.b.readTree("/p/.snapshot/" + name)
	l.Must(err)
	return s
}

// outlive has some snapshots outlive the others, the live files, and two drives.
func (l *lab) outlive(kept, others []takenSnapshot) {
	for _, s := range others {
		l.Must(l.b.deleteSnapshot("/p", s.name))
	}
	for _, dir := range chainDirs {
		l.Must(l.b.removeTree("/p/" + dir))
	}
	time.Sleep(100 * time.Second)
	for _, id := range []cluster.DriveID{1, 5} {
		l.Drive(l.b.Session.Map(), id).Empty()
	}
	time.Sleep(30 * time.Second)
	l.Within(5*time.Minute, l.b.Swept)
	for _, s := range kept {
		l.expectContents(l.b, "/p/.snapshot/"+s.name, s.firstRead)
		l.expectContents(l.a, "/p/.snapshot/"+s.name, s.firstRead)
		l.Must(l.b.deleteSnapshot("/p", s.name))
	}
	l.awaitNothingLeftOfSnapshots()
}
