package fs_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A fullScene is a cluster with little room for metadata, and names that fill it.
type fullScene struct {
	*scene
	dir   fs.Ino
	names []string
	inos  []fs.Ino
	calls int
}

// call sends a request to a, which measures its space now and then as upkeep would.
func (s *fullScene) call(do func(c fs.Caller) error) (accepted bool) {
	s.Helper()
	s.calls++
	if s.calls%20 == 0 {
		_, err := s.a.Usage(s.Context())
		s.Must(err)
	}
	return s.either(do(s.caller()), fs.ErrNoSpace)
}

// fill adds names until one is refused.
func (s *fullScene) fill(add func(c fs.Caller, name string) (fs.Attr, error)) {
	for {
		name := fmt.Sprint("name-", len(s.names))
		var attr fs.Attr
		if !s.call(func(c fs.Caller) (err error) { attr, err = add(c, name); return err }) {
			return
		}
		s.names = append(s.names, name)
		s.inos = append(s.inos, attr.Ino)
	}
}

func (s *fullScene) fillWith(spec fs.Spec) {
	s.fill(func(c fs.Caller, name string) (fs.Attr, error) {
		attr, _, err := s.a.Create(s.Context(), c, s.dir, name, spec)
		return attr, err
	})
}

// forEach sends a request for every name, whether or not earlier ones were refused.
func (s *fullScene) forEach(do func(c fs.Caller, i int) error) {
	for i := range s.names {
		s.call(func(c fs.Caller) error { return do(c, i) })
	}
}

func (s *fullScene) changeEach(change fs.Change) {
	s.forEach(func(c fs.Caller, i int) error {
		_, err := s.a.SetAttr(s.Context(), c, s.inos[i], change)
		return err
	})
}

// deleteAll deletes in random order, through several front-ends and both protocols.
func (s *fullScene) deleteAll(kind fs.Kind) {
	frontends := []*stack.Frontend{s.a, s.b, s.Start(), s.Start()}
	for _, f := range frontends {
		f.WithUpkeep()
	}
	var deletes errgroup.Group
	deletes.SetLimit(64)
	for n, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(s.names)) {
		f := frontends[n%len(frontends)]
		c := s.caller()
		remove := insisting(func(f *stack.Frontend, c fs.Caller) (err error) {
			switch {
			case kind == fs.Directory:
				_, err = f.Rmdir(s.Context(), c, s.dir, s.names[i])
			case n%3 == 0:
				_, err = f.Remove(s.Context(), c, s.dir, s.names[i])
			default:
				err = f.Delete(s.Context(), root, bucket, s.names[i], nil)
			}
			return err
		})
		deletes.Go(func() error { return remove(f, c) })
	}
	s.Must(deletes.Wait())
}

func TestNothingButDeletesSpendsTheReserve(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	const sparse = 1 << 20
	files := fs.Spec{Kind: fs.Regular, Attrs: fs.Change{Size: new(int64(sparse))}}
	directories := fs.Spec{Kind: fs.Directory}
	widest := fs.Change{
		UID: new(uint32(math.MaxUint32)), GID: new(uint32(math.MaxUint32)),
		Atime: new(fs.Time(1)), Mtime: new(fs.Time(1)),
	}
	cases := map[string]struct {
		kind  fs.Kind
		abuse func(*fullScene)
	}{
		"renames": {fs.Regular, func(s *fullScene) {
			s.fillWith(files)
			s.forEach(func(c fs.Caller, i int) error {
				longer := s.names[i] + strings.Repeat("x", 200)
				_, _, err := s.a.Rename(s.Context(), c, s.dir, s.names[i], s.dir, longer)
				if err == nil {
					s.names[i] = longer
				}
				return err
			})
		}},
		"deletes of absent keys": {fs.Regular, func(s *fullScene) {
			s.fillWith(files)
			ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
			defer cancel()
			s.forEach(func(c fs.Caller, i int) error {
				err := s.a.Delete(ctx, c, bucket, s.names[i]+strings.Repeat("x", 200), nil)
				if ctx.Err() != nil {
					return fs.ErrNoSpace // It was still waiting for room.
				}
				return err
			})
		}},
		"links": {fs.Regular, func(s *fullScene) {
			s.do(s.create("target"))
			target := s.ino("target")
			s.fill(func(c fs.Caller, name string) (fs.Attr, error) {
				attr, _, err := s.a.Link(s.Context(), c, target, s.dir, name)
				return attr, err
			})
		}},
		"creates that find their file": {fs.Regular, func(s *fullScene) {
			s.fillWith(files)
			again := fs.Spec{Kind: fs.Regular, Reuse: true, Attrs: fs.Change{Size: new(int64(0))}}
			for range 2 {
				s.forEach(func(c fs.Caller, _ int) error {
					_, _, err := s.a.Create(s.Context(), c, s.dir, s.names[0], again)
					return err
				})
			}
		}},
		"owners and times": {fs.Regular, func(s *fullScene) {
			s.fillWith(files)
			s.changeEach(widest)
		}},
		"truncation": {fs.Regular, func(s *fullScene) {
			s.fillWith(files)
			time.Sleep(time.Minute)
			s.changeEach(fs.Change{Size: new(int64(sparse - 1))})
			s.changeEach(fs.Change{Size: new(int64(0))})
		}},
		"modes of directories": {fs.Directory, func(s *fullScene) {
			s.fillWith(directories)
			time.Sleep(time.Minute)
			s.changeEach(fs.Change{Mode: new(uint32(0o700))})
		}},
		"directories that become keys": {fs.Directory, func(s *fullScene) {
			s.fillWith(directories)
			s.forEach(func(c fs.Caller, i int) error {
				return withDraft(s.a, nil, func(d *fs.Draft) error {
					_, err := s.a.Put(s.Context(), c, bucket, s.names[i]+"/", d, fs.Label{Meta: make([]byte, 700)}, nil)
					return err
				})
			})
		}},
	}
	for i, name := range slices.Sorted(maps.Keys(cases)) {
		if !testtier.Plays(i) {
			continue
		}
		c := cases[name]
		t.Run(name, func(t *testing.T) {
			playFull(t, func(s *fullScene) {
				c.abuse(s)
				used, total, err := s.a.DB.Cells().Usage(s.Context())
				s.Must(err)
				if used > total*93/100 {
					s.Fatalf("%d cells of %d are in use", used, total)
				}
				s.deleteAll(c.kind)
			})
		})
	}
}

func TestADeleteWaitsForTheCellsThatAnotherFrontEndHasTaken(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.fillWith(fs.Spec{Kind: fs.Regular})
		const moreThanAreLeft = 1000
		s.expectError(s.Start().DB.Cells().Stock(s.Context(), moreThanAreLeft), cell.ErrFull)
		s.deleteAll(fs.Regular)
	})
}

func playFull(t *testing.T, script func(*fullScene)) {
	t.Parallel()
	options := clustertest.Options{Enclosures: 3, MetadataShare: 0.006, Instant: true}
	stack.Run(t, options, func(w *stack.World) {
		s := &fullScene{scene: &scene{World: w, a: w.Start(), b: w.Start()}}
		made, _, err := s.b.Create(w.Context(), root, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
		w.Must(err)
		s.dir = made.Ino
		script(s)
	})
}

func TestWhatAFullClusterStillAllows(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.build("d/f=data g=data")
		rename := s.rename("g", "h")
		renamer := s.caller()
		s.Must(rename(s.a, renamer))

		// This body begins while there is room, and would go on for ever.
		filling := readerFunc(func() error {
			time.Sleep(time.Minute) // for the first blocks to be published
			s.fillWith(fs.Spec{Kind: fs.Regular})
			return io.EOF
		})
		const length = 4 * mib
		body := io.MultiReader(io.LimitReader(rand.NewChaCha8([32]byte{}), length), filling, io.LimitReader(rand.NewChaCha8([32]byte{}), length))
		if d, err := s.a.Stage(s.Context(), body, -1, nil); !errors.Is(err, fs.ErrNoSpace) {
			d.Discard()
			s.Errorf("a body is still stored when the cluster has filled: %v", err)
		}

		s.Must(rename(s.a, renamer)) // A retransmission repeats its answer.
		s.Must(s.truncate("h", 0)(s.a, s.caller()))
		_, err := s.a.SetAttr(s.Context(), root, s.ino("d"), fs.Change{Mode: new(uint32(0o777))})
		s.Must(err)
		s.Must(s.delete("d/f")(s.a, s.caller()))
	})
}

// A front-end that is short of space still leaves traces on the records that exist.
func TestARefusalIsFinalInAFullCluster(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.build("d/ d/f=old")
		s.fillWith(fs.Spec{Kind: fs.Regular})
		_, err := s.b.Usage(s.Context())
		s.Must(err)
		s.expectFinal(s.rmdir("d"), fs.ErrNotEmpty, s.remove("d/f"))
	})
}

func (s *fullScene) usedCells() int64 {
	used, _, err := s.a.DB.Cells().Usage(s.Context())
	s.Must(err)
	return used
}

func TestTracesOfRequestsThatCouldChangeNothingTakeNoRoom(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.fillWith(fs.Spec{Kind: fs.Regular})
		time.Sleep(time.Second) // The stamps of the creates must not stand for the traces.
		before := s.usedCells()
		for _, name := range s.names {
			stranger := s.caller()
			stranger.UID = 1
			_, _, err := s.a.Create(s.Context(), stranger, s.dir, name, fs.Spec{Kind: fs.Directory})
			s.expectError(err, fs.ErrExists)
			s.Must(s.a.Delete(s.Context(), stranger, bucket, name+"/absent", nil))
			s.expectError(s.a.Delete(s.Context(), s.caller(), name, "f", nil), fs.ErrNoBucket)
		}
		if after := s.usedCells(); after > before {
			s.Errorf("the cells in use went from %d to %d", before, after)
		}
	})
}

func TestADeleteOfAnAbsentKeyDoesNotWaitForRoom(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.fillWith(fs.Spec{Kind: fs.Regular})
		start := time.Now()
		s.fill(func(c fs.Caller, name string) (fs.Attr, error) {
			return fs.Attr{}, s.a.Delete(s.Context(), c, bucket, name+strings.Repeat("x", 200), nil)
		})
		if waited := time.Since(start); waited > time.Second {
			s.Errorf("the refusal came after %v", waited)
		}
	})
}

func TestLocksRunOutBeforeFilesDo(t *testing.T) {
	playFull(t, func(s *fullScene) {
		for i := 0; s.a.HasRoom(); i++ {
			create := func(c fs.Caller) error {
				_, _, err := s.a.Create(s.Context(), c, s.dir, fmt.Sprint("name-", i), fs.Spec{Kind: fs.Regular})
				return err
			}
			if !s.call(create) {
				s.Fatal("files are refused while locks can still be taken")
			}
		}
	})
}
