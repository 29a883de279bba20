package fs_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestAPutThatTheStickyBitForbidsGivesWayToNobody(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.making("tmp", fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o1777))}}))
		replace := s.put("tmp/k", "1")
		s.Must(replace(s.b, alice))
		var isDone atomic.Bool
		var owners sync.WaitGroup
		for range 3 {
			f := s.Start()
			owners.Go(func() {
				for !isDone.Load() {
					if err := replace(f, alice); err != nil {
						s.Errorf("the owner got %v", err)
					}
				}
			})
		}
		stranger := fs.Caller{UID: alice.UID + 1, GID: alice.GID + 1}
		for range 100 {
			if err := replace(s.a, stranger); !errors.Is(err, fs.ErrNotOwner) {
				s.Errorf("another user got %v", err)
				break
			}
		}
		isDone.Store(true)
		owners.Wait()
	})
}

// A lull is an empty reader that takes its time.
type lull time.Duration

func (l lull) Read([]byte) (int, error) {
	time.Sleep(time.Duration(l))
	return 0, io.EOF
}

// The body is slow, so its draft has an empty inode. There is no room for the real one and its
// metadata. While the put makes sure of its refusal, rivals replace the key, and it could give way.
func TestAPutThatCouldNotWriteItsInodeGivesWayToNobody(t *testing.T) {
	t.Parallel()
	// In one turn the put makes a few round trips, and then a rival overtakes it.
	for _, turn := range []time.Duration{800 * time.Microsecond, 1200 * time.Microsecond} {
		stageOn(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(s *scene) {
			_, err := s.b.AddProject(s.Context(), "/"+bucket, func(p *project.Settings) { p.Trash = time.Hour })
			s.Must(err)
			rival := s.put("k", "")
			s.do(rival)
			const size = 4 << 20
			body := io.MultiReader(bytes.NewReader(make([]byte, size)), lull(6*time.Second))
			draft, err := s.a.Stage(s.Context(), body, -1, nil)
			s.Must(err)
			defer draft.Discard()
			s.scatter()
			s.Must(s.a.UseEveryCell(s.Context()))

			done := make(chan error, 1)
			go func() {
				_, err := s.a.Put(s.Context(), s.caller(), bucket, "k", draft, fs.Label{Meta: make([]byte, fs.MaxMeta)}, nil)
				done <- err
			}()
			for turns := 0; turns < 100 && len(done) == 0; turns++ {
				time.Sleep(turn)
				s.a.Host.Pause()
				// With no cell left, a refusal that cannot leave its trace is "try again".
				s.either(rival(s.b, root), fs.ErrNoSpace, fs.ErrTooOld)
				s.a.Host.Resume()
			}
			if !s.either(<-done, fs.ErrNoSpace, fs.ErrTooOld) {
				return
			}
			trash, err := s.b.Trash(s.Context(), "/"+bucket)
			s.Must(err)
			if !slices.ContainsFunc(trash, func(item fs.TrashItem) bool { return item.Size == size }) {
				s.Errorf("the put was acked, and is not among the %d items of the trash", len(trash))
			}
		})
	}
}

// Conditional puts keep overtaking a put of d/k, so it looks for a rival. The only unconditional one
// is of e/k, while the directory has that name. Every version is looked at before it is replaced.
func TestAPutGivesWayToNoPutOfAnotherKey(t *testing.T) {
	t.Parallel()
	const mine = "the slow put"
	for turns := range 12 {
		stage(t, func(s *scene) {
			s.build("d/ d/k=old")
			s.Must(put(s.a, root, "other", nil)) // Its first swaps are for numbers.
			s.scatter()
			wasSeen := false
			look := func(o *fs.Object) error {
				wasSeen = wasSeen || o.Size == int64(len(mine))
				return nil
			}
			lookAt := func(key string) {
				o, err := s.b.Head(s.Context(), root, bucket, key)
				s.Must(errors.Join(err, look(&o)))
			}
			done := make(chan error, 1)
			go func() { done <- put(s.a, root, "d/k", []byte(mine)) }()
			for range turns {
				s.a.Host.Resume()
				time.Sleep(800 * time.Microsecond)
				s.a.Host.Pause()
				s.Must(putIf(s.b, root, "d/k", look))
			}
			s.a.Host.Pause()
			s.Must(s.rename("d", "e")(s.b, root))
			lookAt("e/k")
			s.Must(put(s.b, root, "e/k", []byte("rival")))
			s.Must(s.rename("e", "d")(s.b, root))
			s.a.Host.Resume()
			s.Must(<-done)
			lookAt("d/k")
			if !wasSeen {
				s.Errorf("after %d turns the put was acked, and its key never held it", turns)
			}
		})
	}
}

// No third put comes, so the first must have looked at the key before the second has replaced it.
func TestAPutThatHasBegunGivesWayToASingleRival(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
		stage(t, func(s *scene) {
			s.do(s.put("k", "old"))
			s.Must(s.put("k", "old")(s.a, s.caller()))
			sleeper := s.interrupt(pause, s.put("k", "slow"), s.receivedCaller())
			time.Sleep(20 * time.Millisecond)
			s.do(s.put("k", "new"))
			s.Must(sleeper.Wake())
			s.expect("k=new")
		})
	}
}

func TestAPutThatHasNotBegunIsNotRefusedForALaterPut(t *testing.T) {
	openbug.Certain(t, "RIVAL1", "request is older")
	play(t, func(s *scene) {
		slow := s.receivedCaller()
		time.Sleep(5 * time.Millisecond)
		s.do(s.put("k", "new"))
		s.Must(s.put("k", "slow")(s.a, slow))
		s.expect("k=new")
	})
}

func TestAPutThatHasNotBegunGivesWayToNoPutOfAnotherKey(t *testing.T) {
	play(t, func(s *scene) {
		s.build("e/")
		slow := s.receivedCaller()
		time.Sleep(5 * time.Millisecond)
		s.do(s.put("e/k", "rival"), s.rename("e", "d"))
		if err := s.put("d/k", "slow")(s.a, slow); !errors.Is(err, fs.ErrTooOld) {
			s.Errorf("got %v", err)
		}
	})
}

// The clocks are set at about the time of one put. Another follows its ack, and may look the older.
func TestAPutThatFollowsAnotherNeverGivesWayToItWhateverTheClocksDo(t *testing.T) {
	t.Parallel()
	steps := []time.Duration{-3000, -400, -150, -40, -10, 10, 40, 150, 400}
	for seed := range uint64(90) {
		stage(t, func(s *scene) {
			random := rand.New(rand.NewPCG(seed, 0))
			step := steps[seed%uint64(len(steps))] * time.Millisecond
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			setClocks := func() {
				s.skewClocks(step)
				// Whichever notices first is the one that makes the second put look the older.
				first := s.a
				if step > 0 {
					first = s.b
				}
				s.Must(first.Session.CheckClock(s.Context(), time.Now()))
				if step < 0 && random.IntN(3) == 0 {
					s.a = s.Start()
				}
			}
			time.Sleep(time.Second + time.Duration(seed%2)*20*time.Second)
			events := []func(){setClocks, func() { s.Must(insisting(s.put("k", "first"))(s.b, s.caller())) }}
			for _, i := range random.Perm(len(events)) {
				time.Sleep(upTo(3 * step.Abs()))
				events[i]()
			}
			time.Sleep(upTo(step.Abs()))
			second := s.receivedCaller()
			time.Sleep(upTo(2 * step.Abs()))
			if s.either(s.put("k", "second")(s.a, second), fs.ErrTooOld) && s.picture() != "k=second" {
				s.Errorf("seed %d: after a step of %v, an acked put was lost", seed, step)
			}
		})
	}
}

// Only b sees the enclosures' clocks go forward and back, by less than status would notice. It would be
// as far ahead if its own clock had run fast. To a, the second put then looks like one that was held up.
func TestAPutThatFollowsAnotherNeverGivesWayToAFrontendThatIsAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 90 * time.Millisecond} {
		t.Run(ahead.String(), func(t *testing.T) {
			stage(t, func(s *scene) {
				for range 8 {
					time.Sleep(time.Second)
					s.skewClocks(ahead)
					s.Must(s.b.Session.CheckClock(s.Context(), time.Now()))
					s.skewClocks(0)
					time.Sleep(time.Millisecond)
					s.do(s.put("k", "first"))
					if s.either(s.put("k", "second")(s.a, s.receivedCaller()), fs.ErrTooOld) && s.picture() != "k=second" {
						s.Errorf("an acked put was lost: the bucket holds %q", s.picture())
					}
				}
			})
		})
	}
}

func (s *scene) skewClocks(by time.Duration) {
	for e := range 3 {
		s.Enclosure(e).SkewClock(by)
	}
}
