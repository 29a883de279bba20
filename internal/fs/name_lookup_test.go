package fs_test

// A lookup checks less than it reads: see resolve. Here it is
// paused at every read, while a change that is paused too gets to finish.

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// settling is long enough for a change to be taken for an old one.
const settling = 2 * time.Second

// A question asks for the size of a file, which tells the files apart.
type question func(*stack.Frontend) (size int64, _ error)

const absent = -1

func (s *scene) head(key string) question {
	return func(f *stack.Frontend) (int64, error) {
		o, err := f.Head(s.Context(), root, bucket, key)
		return o.Size, err
	}
}

func (s *scene) lookup(p string) question {
	dir, name := s.place(p)
	return func(f *stack.Frontend) (int64, error) {
		attr, _, err := f.Lookup(s.Context(), root, dir, name)
		return attr.Size, err
	}
}

func (q question) ask(f *stack.Frontend) (int64, error) {
	size, err := q(f)
	if errors.Is(err, fs.ErrNotFound) {
		return absent, nil
	}
	return size, err
}

// atEveryPairOfSteps plays a script for each swap at which a change can be paused,
// and each page at which a reader can, with every record in a leaf of its own.
func atEveryPairOfSteps(t *testing.T, picture string, script func(s *scene, changing, reading stack.Pause)) {
	t.Parallel()
	swaps := 0
	firstOfSwap := func(op *fabric.Op) bool {
		if len(op.Patches) == 0 {
			return false
		}
		swaps++
		return swaps%cluster.Copies == 1
	}
	for i, changing := range pausesBefore(firstOfSwap) {
		for j, reading := range pausesBefore(func(op *fabric.Op) bool { return len(op.Into) == cell.Size }) {
			t.Run(fmt.Sprint(i, "/", j), func(t *testing.T) {
				stage(t, func(s *scene) {
					swaps = 0
					s.build(picture)
					s.scatter()
					s.Must(s.b.DB.Cut(s.Context(), codec.Writer{keyspace.Inodes}.Word(uint64(s.a.Session.ID())<<40))) // and a's new inodes too
					time.Sleep(settling)
					script(s, changing, reading)
				})
			})
		}
	}
}

// pausesBefore is PausesAt, but only before each Op.
func pausesBefore(counts func(*fabric.Op) bool) iter.Seq2[int, stack.Pause] {
	return stack.MustCatch(pausesBeforeAny(counts))
}

// pausesBeforeAny is for the inner of two sweeps, whose call the outer pause may leave with nothing to do.
func pausesBeforeAny(counts func(*fabric.Op) bool) iter.Seq2[int, stack.Pause] {
	return func(yield func(int, stack.Pause) bool) {
		for n, caught := 1, true; caught; n++ {
			caught = false
			if !yield(n, func(host *sim.Host, call func() error) *stack.Sleeper {
				nth := sim.Nth(n)
				s := stack.Interrupt(host, host.PauseBefore(func(e int, op *fabric.Op) bool { return counts(op) && nth(e, op) }), call)
				caught = s.Caught
				return s
			}) {
				return
			}
		}
	}
}

func TestALookupAgainstASlowChange(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		change func(*scene) request
		after  int64
	}{
		"delete":      {func(s *scene) request { return s.delete("d/f") }, absent},
		"rename away": {func(s *scene) request { return s.rename("d/f", "d/h") }, absent},
		"rename onto": {func(s *scene) request { return s.rename("d/g", "d/f") }, 2},
		"put":         {func(s *scene) request { return s.put("d/f", "333") }, 3},
	} {
		for verb, ask := range map[string]func(*scene, string) question{
			"head": (*scene).head, "cold head": (*scene).head, "cold lookup": (*scene).lookup,
		} {
			if verb != "cold head" && name != "rename away" && !*everyOp || testtier.Quick() && name != "delete" {
				continue
			}
			t.Run(name+"/"+verb, func(t *testing.T) {
				atEveryPairOfSteps(t, "d/f=1 d/g=22", func(s *scene, changing, reading stack.Pause) {
					q := ask(s, "d/f")
					changer := s.interrupt(changing, story.change(s), root)
					time.Sleep(settling)
					if strings.HasPrefix(verb, "cold") {
						s.b.DB.Cells().ForgetHints()
					}
					var size int64
					reader := reading(s.b.Host, func() (err error) { size, err = q.ask(s.b); return err })
					s.Must(changer.Wake())
					if s.Must(reader.Wake()); !slices.Contains([]int64{1, story.after}, size) {
						s.Fatalf("during the change the size is %d", size)
					}
					if size, err := q.ask(s.b); size != story.after || err != nil {
						s.Fatalf("after the change the size is %d: %v", size, err)
					}
				})
			})
		}
	}
}

// The file's times are old when it gets its name, in a directory that has moved.
func TestHeadFindsNoKeyThatNeverExisted(t *testing.T) {
	atEveryPairOfSteps(t, "d/g=", func(s *scene, changing, reading stack.Pause) {
		s.busyElsewhere("d")
		time.Sleep(settling)
		cold, move := s.Start(), s.rename("d", "e")
		creator := s.interrupt(changing, s.create("d/f"), root)
		time.Sleep(settling)
		var size int64
		reader := reading(cold.Host, func() (err error) { size, err = s.head("d/f").ask(cold); return err })
		s.do(move)
		afterTheMove, err := s.head("e/f").ask(s.b)
		s.Must(errors.Join(err, creator.Wake(), reader.Wake()))
		if afterTheMove == absent && size != absent {
			s.Fatal("d/f was found, though f came only after d had gone")
		}
	})
}
