package fs_test

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/arrival"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func TestABrieflyStoppedFrontendOverwritesNothing(t *testing.T) {
	for name, conflict := range map[string]func(*scene) (held, newer request, want string){
		"put":    func(s *scene) (_, _ request, _ string) { return s.put("f", "stale"), s.put("f", "new"), "f=new" },
		"remove": func(s *scene) (_, _ request, _ string) { return s.remove("f"), s.write("f", 0, "new"), "f=new" },
		"write": func(s *scene) (_, _ request, _ string) {
			return s.write("f", 0, "bad"), s.write("f", 0, "new"), "f=new"
		},
		"truncate": func(s *scene) (_, _ request, _ string) { return s.write("f", 0, "bad"), s.truncate("f", 1), "f=o" },
		"rename":   func(s *scene) (_, _ request, _ string) { return s.rename("f", "g"), s.put("f", "new"), "f=new" },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("f=old")
				held, newer, want := conflict(s)
				time.Sleep(time.Second)
				s.either(s.stopWith(held, arrival.ShortestHold, func() {
					time.Sleep(3 * time.Millisecond)
					s.do(newer)
				}), fs.ErrTooOld)
				s.expect(want)
			})
		})
	}
}

// The other front-end's clock is behind, so the newer put's stamp is the earlier.
func TestAStoppedFrontendOverwritesNothingThoughTheClocksDiffer(t *testing.T) {
	play(t, func(s *scene) {
		const later, behind = 10 * time.Millisecond, 300 * time.Millisecond
		s.build("f=old")
		time.Sleep(time.Second)
		s.either(s.stopWith(s.put("f", "stale"), 250*time.Millisecond, func() {
			time.Sleep(later)
			s.Must(s.put("f", "new")(s.b, fs.Caller{Received: time.Now().Add(-behind)}))
		}), fs.ErrTooOld)
		s.expect("f=new")
	})
}

// The second delete finds the key absent already, and the first one's stamp is older than the put.
func TestAPutThatIsHeldBetweenTwoDeletesUndoesNeither(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		s.do(s.delete("f"))
		s.either(s.stopWith(s.put("f", "stale"), patience, func() {
			time.Sleep(5 * time.Millisecond)
			s.do(s.delete("f"))
		}), fs.ErrTooOld)
		s.expect("")
	})
}

// A connection's date is from before its last request was received, and that one's stamp is unsigned.
func TestARequestThatFollowsAnotherIntoAStopIsNotRefusedForIt(t *testing.T) {
	play(t, func(s *scene) {
		var stops stack.Stops
		s.a.DB.Watch(&stops)
		next := s.caller()
		time.Sleep(20 * time.Millisecond)
		s.Must(s.put("f", "first")(s.a, s.caller()))
		time.Sleep(arrival.ShortestHold)
		stops.Add(arrival.ShortestHold)
		s.Must(s.put("f", "second")(s.a, next))
	})
}

// Its front-end is throttled, so every try is held while the other writes the file again.
func TestARequestThatIsAlwaysHeldBrieflyGetsThroughAtItsSecondTry(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		write, truncate := s.write("f", 0, "new"), s.truncate("f", 0)
		try := func(heldFor time.Duration) error {
			defer time.Sleep(5 * time.Second) // as Linux does after a refusal
			return s.stopWith(truncate, heldFor, func() {
				time.Sleep(10 * time.Millisecond)
				s.do(write)
			})
		}
		if err := try(2 * arrival.ShortestHold); !errors.Is(err, fs.ErrTooOld) {
			s.Fatalf("the first try got: %v", err)
		}
		s.Must(try(2 * arrival.ShortestHold))
		if err := try(arrival.SureHold); !errors.Is(err, fs.ErrTooOld) {
			s.Errorf("a request that was surely held got: %v", err)
		}
	})
}
