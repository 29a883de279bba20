package projects

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A family is files that are cloned from each other and from snapshots, and their slow and obvious twin.
type family struct {
	*lab
	random    *rand.Rand
	files     int
	live      contents
	snapshots map[string]contents
}

func (f *family) pickSource(name string) (p, data string) {
	snapshot := fmt.Sprint(f.random.IntN(3))
	if data := f.snapshots[snapshot][name]; data != "" {
		return "/p/.snapshot/" + snapshot + "/" + name, data
	}
	return "/p/" + name, f.live[name]
}

func (f *family) step() {
	u := []user{f.a, f.b}[f.random.IntN(2)]
	name, other, snapshot := fmt.Sprint("d/", f.random.IntN(f.files)), fmt.Sprint("d/", f.random.IntN(f.files)), fmt.Sprint(f.random.IntN(3))
	own := f.live[name]
	from, source := f.pickSource(other)
	noteCopy := func(err error, data string) {
		if !errors.Is(err, errNotCloned) {
			f.Must(err)
			f.live[name] = data
		}
	}
	switch kind := f.random.IntN(12); {
	case kind < 2 && source != "":
		noteCopy(u.clone(from, "/p/"+name, true), source)
	case kind < 3 && source != "":
		noteCopy(u.copyFile(from, "/p/"+name), source)
	case kind < 4 && source != "":
		noteCopy(u.copyObject(from, "/p/"+name), source)
	case kind < 5 && len(source) > 1:
		at := 1 + f.random.IntN(len(source)-1)
		noteCopy(u.copySwapped(from, "/p/"+name, int64(at)), source[at:]+source[:at])
	case own == "":
		f.live[name] = noise(f.random.Uint64(), 5000+f.random.IntN(400_000))
		f.Must(u.upload("/p/"+name, f.live[name][:3000], f.live[name][3000:]))
	case kind < 7:
		data, at := noise(f.random.Uint64(), 1+f.random.IntN(80_000)), f.random.IntN(300_000)
		own += strings.Repeat("\x00", max(0, at+len(data)-len(own)))
		f.live[name] = own[:at] + data + own[at+len(data):]
		f.Must(u.writeAt("/p/"+name, at, data))
	case kind < 8:
		f.live[name] = own[:f.random.IntN(2)*f.random.IntN(len(own))]
		f.Must(u.change("/p/"+name, fs.Change{Size: new(int64(len(f.live[name])))}))
	case kind < 9:
		delete(f.live, name)
		f.Must(u.remove("/p/" + name))
	case kind < 10:
		time.Sleep(time.Duration(f.random.IntN(20)) * time.Second)
	case f.snapshots[snapshot] == nil:
		f.snapshots[snapshot] = maps.Clone(f.live)
		f.Must(u.snapshot("/p", snapshot))
	default:
		f.expectContents(u, "/p/.snapshot/"+snapshot, f.snapshots[snapshot])
		delete(f.snapshots, snapshot)
		f.Must(u.deleteSnapshot("/p", snapshot))
	}
}

func TestClonesAndSnapshotsAgainstAModel(t *testing.T) {
	t.Parallel()
	seeds := uint64(4)
	if testtier.Quick() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed + 1, Enclosures: 3}, func(w *stack.World) {
				l := &lab{w, user{w.Start().WithUpkeep(), root}, user{w.Start().WithUpkeep(), root}}
				f := &family{l, rand.New(rand.NewPCG(seed, 0)), 4, contents{}, map[string]contents{}}
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/")))
				for i := range 200 {
					f.step()
					if names := slices.Sorted(maps.Keys(f.live)); i%4 == 0 && len(names) > 0 {
						ino := l.attr("/p/" + names[i/8%len(names)]).Ino
						l.abortChangeOf([][]byte{ino.Key(), ino.ChunkKey(0)}[i/4%2])
					}
					if i%5 == 0 {
						l.expectContents(l.b, "/p", f.live)
					}
				}
				for name := range f.snapshots {
					l.Must(l.b.deleteSnapshot("/p", name))
				}
				time.Sleep(90 * time.Second)
				l.expectContents(l.a, "/p", f.live)
				l.expectClean()
				l.awaitNothingLeftOf("/p/d")
			})
		})
	}
}
