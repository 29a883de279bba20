package fs_test

// The term of a busy directory, and what spares a crowd its first second in a wide one.

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

func (s *scene) busyUntil(dir string) time.Time {
	until, err := s.b.BusyUntil(s.Context(), s.ino(dir))
	s.Must(err)
	return until.Std()
}

// sleepUntilTerm sleeps until a directory's term has ended so long ago, which may be negative.
func (s *scene) sleepUntilTerm(dir string, ago time.Duration) {
	time.Sleep(s.busyUntil(dir).Add(ago).Sub(s.b.Session.Now()))
}

// The extension runs on a front-end whose clock is behind, by less than clocks may differ.
func TestALateExtensionOfATermKeepsAnMtimeThatHasBeenSet(t *testing.T) {
	for _, ago := range []time.Duration{-300 * time.Millisecond, 10 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(ago), func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/")
				s.makeBusy("d")
				s.sleepUntilTerm("d", ago)
				s.do(s.pinMtime("d"))
				until := s.busyUntil("d")
				s.Must(s.a.ExtendTerm(s.Context(), s.ino("d"), 90*time.Millisecond))
				if s.stat("d").Mtime != pinnedMtime {
					s.Error("the mtime is moving again")
				}
				if !s.busyUntil("d").Equal(until) {
					s.Error("the term has been extended")
				}
			})
		})
	}
}

// A term that fell would take the level of the directory's fences with it.
func TestAnExtensionNeitherShortensATermNorRevivesIt(t *testing.T) {
	for name, ago := range map[string]time.Duration{"just begun": -1450 * time.Millisecond, "ended": time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/")
				s.makeBusy("d")
				s.sleepUntilTerm("d", ago)
				until := s.busyUntil("d")
				s.Must(s.a.ExtendTerm(s.Context(), s.ino("d"), 90*time.Millisecond))
				if moved := s.busyUntil("d").Sub(until); moved != 0 {
					s.Errorf("the term has moved by %v", moved)
				}
			})
		})
	}
}

func TestATermInUseIsExtendedBeforeAChangeMustWaitForIt(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.makeBusy("d")
		until := s.busyUntil("d")
		s.sleepUntilTerm("d", -800*time.Millisecond)
		for n := 0; until.Sub(s.b.Session.Now()) > 550*time.Millisecond; n++ {
			s.do(s.create(fmt.Sprint("d/", n)))
			time.Sleep(5 * time.Millisecond)
		}
		if s.busyUntil("d").Equal(until) {
			s.Error("the term has not been extended")
		}
	})
}

// widenWithLanesApart leaves d wide and busy, with the lanes in a leaf of their own.
func (s *scene) widenWithLanesApart() {
	s.do(s.widen("d"))
	s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
	s.makeBusy("d")
}

func TestAWrongGuessThatADirectoryIsBusyIsMadeOnlyOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.widenWithLanesApart()
		s.sleepUntilTerm("d", 2*time.Second)
		began := time.Now()
		s.do(s.create("d/f"))
		if took := time.Since(began); took > 100*time.Millisecond {
			s.Errorf("the create took %v", took)
		}
	})
}

// The term is extended after the rmdir has first read the inode, and the create takes
// its level from that extension.
func TestRmdirFencesAtTheLevelOfTheInodeThatItMarked(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.widenWithLanesApart()
		s.sleepUntilTerm("d", -700*time.Millisecond)
		remover := s.Start()
		create := s.create("d/f")
		rmdir := s.rmdir("d")
		beforeMark := remover.Host.PauseBefore(func(_ int, op *fabric.Op) bool { return swapsOnly(op) })
		removing := stack.Interrupt(remover.Host, beforeMark, func() error { return rmdir(remover, root) })
		s.Must(s.b.ExtendTerm(s.Context(), s.ino("d"), 0))
		creating := s.interrupt(pause, create, root)
		removed := s.either(removing.Wake(), fs.ErrNotEmpty)
		created := s.either(creating.Wake(), fs.ErrStale)
		if removed == created {
			s.Fatalf("the rmdir's success is %v, and so is the create's", removed)
		}
	})
}

func TestANewDirectoryIsWidenedByOneSwap(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=")
		if got := s.countWrites(s.widen("d")); got != cluster.Copies {
			s.Errorf("it takes %d writes", got)
		}
	})
}

func TestFiveRecentRivalsMakeACrowd(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		expectCrowd := func(want bool, when string) {
			isCrowded, err := s.a.IsCrowded(s.Context(), s.ino("d"))
			s.Must(err)
			if isCrowded != want {
				s.Errorf("%s, the verdict is %v", when, isCrowded)
			}
		}
		var rivals []*stack.Frontend
		for range 5 {
			rivals = append(rivals, s.Start())
		}
		for n, rival := range rivals {
			expectCrowd(false, fmt.Sprint("with ", n, " rivals"))
			s.Must(s.create(fmt.Sprint("d/", n))(rival, root))
		}
		expectCrowd(true, "with five rivals")
		time.Sleep(3 * time.Second)
		expectCrowd(false, "once they have gone")
	})
}

// countOps returns how many Ops a sends in order to create a file.
func (s *scene) countOps(p string) int64 {
	create := s.create(p)
	time.Sleep(100 * time.Millisecond) // for what earlier requests left running
	before := s.a.Host.Stats().Ops
	s.Must(create(s.a, root))
	return s.a.Host.Stats().Ops - before
}

// Before each create that is counted, b makes a's hint of the lanes stale.
func TestACreateDoesNotStartAgainForTheRemovalOfAnotherDirectory(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ other/")
		s.do(s.widen("other"))
		s.widenWithLanesApart()
		s.scatter()
		s.countOps("d/first")
		s.do(s.create("d/rival"))
		usual := s.countOps("d/f")
		s.do(s.rmdir("other"))
		if got := s.countOps("d/g"); got > usual {
			s.Errorf("it takes %d Ops, and usually %d", got, usual)
		}
	})
}

func TestACreateDoesNotStartAgainForAHintOfAnEarlierTerm(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.widenWithLanesApart()
		s.scatter()
		s.countOps("d/first")
		s.do(s.create("d/rival"))
		usual := s.countOps("d/f")
		s.sleepUntilTerm("d", 100*time.Millisecond)
		s.makeBusy("d")
		if got := s.countOps("d/g"); got > usual {
			s.Errorf("it takes %d Ops, and usually %d", got, usual)
		}
	})
}
