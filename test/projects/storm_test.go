package projects

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var seeds = flag.Uint64("seeds", 16, "how many storms to run")

// TestStorm has clients race for a few names, in every way that bears on the accounts,
// while their front-ends are paused and killed. One of the projects is added meanwhile.
// In the end the accounts must agree with a walk, and fsck must find nothing.
func TestStorm(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if testtier.Quick() && seed%4 > 0 {
				t.Skip()
			}
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 3}, func(w *stack.World) { storm(w, seed) })
		})
	}
}

func storm(w *stack.World, seed uint64) {
	const frontends, clientsEach, steps = 3, 3, 60
	l := &lab{World: w, b: user{w.Start().WithUpkeep(), root}}
	l.Must(l.b.addProject("/p", withTrash))
	l.Must(l.b.build("/", "q/ q/a/ q/a/a=1 q/b/ q/b/b/ q/b/b/c=2 out/"))

	r := newReferee(l)
	var running sync.WaitGroup
	running.Go(func() {
		time.Sleep(time.Duration(seed%8) * 50 * time.Millisecond)
		if err := l.b.addProject("/q", project.Settings{}); err != nil {
			w.Error(err)
		}
	})
	for i := range uint64(frontends) {
		f := user{w.Start().WithUpkeep(), root}
		running.Go(func() { r.strike(f.Host, rand.New(rand.NewPCG(seed, i))) })
		for j := range uint64(clientsEach) {
			random := rand.New(rand.NewPCG(seed, 100+i*clientsEach+j))
			running.Go(func() {
				for range steps {
					time.Sleep(time.Duration(random.ExpFloat64() * float64(50*time.Millisecond)))
					r.step(func() {
						what, err := r.act(f, random)
						if !isExpected(err) && f.Session.Context().Err() == nil {
							w.Errorf("%s: %v", what, err)
						}
					})
				}
			})
		}
	}
	running.Wait()

	l.Within(2*time.Minute, l.b.Swept)
	time.Sleep(maxAge)
	for _, top := range []string{"/p", "/q"} {
		want := l.trueUsage(top)
		bucket, _ := bucketAndKey(top)
		l.Must(l.b.Uploads(l.Context(), root, bucket, nil, func(u fs.Upload) {
			// An upload that began before its project is not counted until it is complete.
			if attr, err := l.b.GetAttr(l.Context(), u.ID); err == nil && attr.Project != 0 {
				parts, err := l.b.Parts(l.Context(), root, bucket, u.Key, u.ID)
				l.Must(err)
				for _, part := range parts {
					want.Bytes += part.Size
				}
			}
		}))
		want.TrashBytes += l.namelessCorrection(top)
		l.expectUsage(top, want)
	}
	l.expectClean()
}

// namelessCorrection is for the files that only the names in a trash hold. A listing shows
// their bytes with the first such name, but they count where their last name was deleted.
func (l *lab) namelessCorrection(top string) (bytes int64) {
	id := l.attr(top).Ino
	inodes := map[fs.Ino]schema.Inode{}
	isListed := map[fs.Ino]bool{}
	prefix := []byte{keyspace.Inodes}
	l.Must(l.b.DB.Scan(l.Context(), prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if ino, kind, _ := schema.ParseKey(key); kind == 0 {
			n := schema.DecodeInode(ino, value)
			inodes[ino] = n
			isListed[n.StandsFor] = isListed[n.StandsFor] || n.Project == id
		}
		return true
	}))
	for ino, n := range inodes {
		if n.Is(schema.Nameless) && isListed[ino] {
			bytes -= l.heldSize(n.Attr)
		}
		if n.Is(schema.Nameless) && n.Project == id {
			bytes += l.heldSize(n.Attr)
		}
	}
	return bytes
}

// strike pauses a host at a random Op, for a moment or until it has been evicted, or kills it.
func (r *referee) strike(host *sim.Host, random *rand.Rand) {
	time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
	r.step(func() {}) // No strike is spent on a storm that is being held.
	select {
	case <-host.PauseAfter(sim.Nth(1 + random.IntN(50))):
	case <-time.After(time.Second):
	}
	host.Disarm()
	pauses := []time.Duration{0, 300 * time.Millisecond, 3 * time.Second, 8 * time.Second}
	if pause := pauses[random.IntN(len(pauses))]; pause > 0 {
		time.Sleep(pause)
		host.Resume()
	} else {
		host.Kill()
	}
}

func (r *referee) act(u user, random *rand.Rand) (what string, _ error) {
	below := func(top string) string {
		for range 1 + random.IntN(3) {
			top += "/" + string(rune('a'+random.IntN(3)))
		}
		return top
	}
	tops := []string{"/p", "/p", "/q", "/q", "/out"}
	top := tops[random.IntN(len(tops))]
	p, near, far := below(top), below(top), below(tops[random.IntN(len(tops))])
	data := strings.Repeat("x", random.IntN(2000))
	switch random.IntN(14) {
	case 0, 1:
		return "mkdir " + p, u.mkdir(p, 0o755)
	case 2, 3:
		return "write " + p, u.write(p, data)
	case 4:
		return "put " + p, u.put(p, data)
	case 5:
		return "truncate " + p, u.change(p, fs.Change{Size: new(int64(len(data)))})
	case 6:
		return "remove " + p, u.remove(p)
	case 7:
		return "delete " + p, u.deleteKey(p)
	case 8:
		return "remove the tree " + p, u.removeTree(p)
	case 9:
		return "rename " + p + " to " + near, u.rename(p, near)
	case 10:
		return "rename " + p + " to " + far, u.rename(p, far)
	case 11:
		// A file that has names in two trees when one becomes a project is counted only once.
		return "link " + p, u.link(below("/p"), below("/p"))
	case 12:
		return "restore " + p, r.restore(u, p)
	}
	started, err := u.startUpload(p)
	if err == nil {
		err = started.putPart(1, data)
	}
	if err == nil {
		err = started.complete()
	}
	return "upload " + p, err
}

func isExpected(err error) bool {
	for _, refusal := range []error{
		fs.ErrNotFound, fs.ErrExists, fs.ErrStale, fs.ErrNotDir, fs.ErrIsDir, fs.ErrNotEmpty,
		fs.ErrInvalid, fs.ErrNotOwner, fs.ErrCrossProject, fs.ErrTooOld,
	} {
		if errors.Is(err, refusal) {
			return true
		}
	}
	return err == nil
}
