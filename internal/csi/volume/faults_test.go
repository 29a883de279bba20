package volume

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// An interruption pauses a call of another store at one of its swaps. end wakes or kills that store.
type interruption func(call func(*Store) error) (end func() error)

// atEverySwap plays a scene for each point at which its call can be paused, and each at which it can be killed.
func atEverySwap(t *testing.T, scene func(l *lab, name string, interrupt interruption)) {
	testtier.Long(t)
	t.Parallel()
	for fate, isKilled := range map[string]bool{"paused": false, "killed": true} {
		t.Run(fate, func(t *testing.T) {
			runLab(t, func(l *lab) {
				for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return op.Verb == fabric.CAS && len(op.Patches) > 0 }) {
					rival, host := l.rival()
					scene(l, fmt.Sprint("step", step), func(call func(*Store) error) func() error {
						sleeper := pause(host, func() error { return call(rival) })
						return func() error {
							if isKilled {
								rival.session.Abandon(errors.New("killed"))
							}
							return sleeper.Wake()
						}
					})
					rival.session.Close()
				}
				l.wantNothingLeft()
			})
		})
	}
}

// repeat makes a call until nobody else is in its way, as Kubernetes does.
func (l *lab) repeat(call func() error) {
	l.Helper()
	l.Within(2*time.Minute, func() error {
		err := call()
		if !errors.Is(err, ErrBusy) {
			l.Must(err)
		}
		return err
	})
}

func TestRivalsMakeOneWholeVolume(t *testing.T) {
	atEverySwap(t, func(l *lab, name string, interrupt interruption) {
		ctx := l.Context()
		var late Volume
		end := interrupt(func(s *Store) (err error) {
			late, err = s.Create(ctx, name, plain)
			return err
		})
		v := must(l.Create(ctx, name, plain))
		if err := end(); err == nil && late.ID != v.ID {
			l.Fatalf("one name has led to %s and to %s", v.ID, late.ID)
		}
		if found, err := l.Get(ctx, v.ID); err != nil || v.Quota != quota || found.Quota != quota {
			l.Fatalf("%+v has become %+v: %v", v, found, err)
		}
		l.Must(l.Delete(ctx, v.ID))
	})
}

func TestAnInterruptedCloneIsNeverSeenHalfMade(t *testing.T) {
	atEverySwap(t, func(l *lab, name string, interrupt interruption) {
		ctx := l.Context()
		source := must(l.Create(ctx, "source-"+name, plain))
		l.put(source.top.Ino, "first")
		spec := from(Origin{FromVolume: source.ID})
		end := interrupt(func(s *Store) error {
			_, err := s.Create(ctx, name, spec)
			return err
		})
		v := must(l.Create(ctx, name, spec))
		l.wantContent(v.Path, "first")
		l.put(v.top.Ino, "second")
		end()
		l.wantContent(v.Path, "second")
		l.Must(l.Delete(ctx, v.ID))
		if err := l.Delete(ctx, source.ID); !errors.Is(err, ErrBusy) { // The sweep finishes it.
			l.Must(err)
		}
	})
}

func TestLateCallsSpareTheNextVolumeOfTheirName(t *testing.T) {
	atEverySwap(t, func(l *lab, name string, interrupt interruption) {
		ctx := l.Context()
		old := must(l.Create(ctx, name, plain))
		end := interrupt(func(s *Store) error {
			_, err := s.Grow(ctx, old.ID, 2*quota)
			return errors.Join(err, s.Delete(ctx, old.ID))
		})
		l.Must(l.Delete(ctx, old.ID))
		next := must(l.Create(ctx, name, plain))
		l.put(next.top.Ino, "new")
		end()
		l.wantContent(next.Path, "new")
		if got := must(l.Get(ctx, next.ID)).Quota; got != quota {
			l.Fatalf("the new volume has a quota of %d", got)
		}
		l.Must(l.Delete(ctx, next.ID))
	})
}

func TestALateCallNeverShrinksAVolume(t *testing.T) {
	atEverySwap(t, func(l *lab, name string, interrupt interruption) {
		ctx := l.Context()
		v := must(l.Create(ctx, name, plain))
		end := interrupt(func(s *Store) error {
			_, err := s.Grow(ctx, v.ID, 2*quota)
			return err
		})
		must(l.Grow(ctx, v.ID, 3*quota))
		end()
		if got := must(l.Get(ctx, v.ID)).Quota; got != 3*quota {
			l.Fatalf("its quota is %d", got)
		}
		l.Must(l.Delete(ctx, v.ID))
	})
}

func TestRivalsMakeOneSnapshot(t *testing.T) {
	atEverySwap(t, func(l *lab, name string, interrupt interruption) {
		ctx := l.Context()
		v := must(l.Create(ctx, name, plain))
		var answers []Snapshot
		create := func(s *Store) error {
			made, err := s.CreateSnapshot(ctx, name, v.ID)
			if err == nil {
				answers = append(answers, made)
			}
			return err
		}
		end := interrupt(create)
		create(l.Store)
		end()
		l.repeat(func() error { return create(l.Store) })
		if len(slices.Compact(answers)) != 1 {
			l.Fatalf("one name has led to %v", answers)
		}
		l.Must(l.DeleteSnapshot(ctx, answers[0].ID))
		l.Must(l.Delete(ctx, v.ID))
	})
}

func TestAVolumeGoesWhicheverOfItAndItsSnapshotIsDeletedLast(t *testing.T) {
	for slow, name := range []string{"volume", "snapshot"} {
		t.Run(name, func(t *testing.T) {
			atEverySwap(t, func(l *lab, name string, interrupt interruption) {
				ctx := l.Context()
				v := must(l.Create(ctx, name, plain))
				snapshot := must(l.CreateSnapshot(ctx, name, v.ID))
				deletes := []func(*Store) error{
					func(s *Store) error { return s.Delete(ctx, v.ID) },
					func(s *Store) error { return s.DeleteSnapshot(ctx, snapshot.ID) },
				}
				var outcomes [2]error
				end := interrupt(deletes[slow])
				outcomes[1-slow] = deletes[1-slow](l.Store)
				outcomes[slow] = end()
				for _, i := range []int{1, 0} {
					if outcomes[i] != nil {
						l.repeat(func() error { return deletes[i](l.Store) })
					}
				}
				if slices.Contains(l.namesIn(l.dir), name) {
					l.Fatalf("%s is still there, after %v", v.Path, outcomes)
				}
			})
		})
	}
}
