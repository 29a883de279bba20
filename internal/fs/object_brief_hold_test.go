package fs_test

import (
	"testing"
	"time"

	"shoal/internal/arrival"
	"shoal/internal/fs"
	"shoal/test/openbug"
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
		next.Received = time.Now()
		s.Must(s.put("f", "second")(s.a, next))
	})
}

// No front-end can tell so short a stop from a wait for a processor.
func TestAFrontendThatIsStoppedForAMomentOverwritesNothing(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		s.either(s.stopWith(s.put("f", "stale"), 30*time.Millisecond, func() {
			time.Sleep(10 * time.Millisecond)
			s.do(s.put("f", "new"))
		}), fs.ErrTooOld)
		s.expect("f=new")
	})
}

// The front-end runs, and is only slow.
func TestASlowRequestOverwritesNothing(t *testing.T) {
	overtakeSlowPut(t, 150*time.Millisecond, 0, 200*time.Millisecond)
}

func TestARequestOverwritesNothingThatCameAMillisecondLater(t *testing.T) {
	overtakeSlowPut(t, time.Millisecond, 0, 0)
}

// The first mkdir has left its stamp just before the rmdir arrived. That must not stand for the second's.
func TestARequestThatIsHeldBetweenTwoRefusalsUndoesNeither(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.expectError(s.mkdir("d")(s.b, s.caller()), fs.ErrExists)
		remover := s.receivedCaller()
		time.Sleep(time.Millisecond)
		s.expectError(s.mkdir("d")(s.b, s.caller()), fs.ErrExists)
		s.expectError(s.rmdir("d")(s.a, remover), fs.ErrTooOld)
	})
}

// The kernel keeps only the time of the last packet that waits in a socket. So the request's own is unknown.
func TestARequestThatLayUnreadWithOthersBehindItOverwritesNothing(t *testing.T) {
	openbug.Certain(t, "KNOWN1", `the bucket holds "f=stale"`)
	overtakeSlowPut(t, 50*time.Millisecond, patience, patience)
}

// overtakeSlowPut takes three times, which count from the arrival of the slow put.
func overtakeSlowPut(t *testing.T, newerSent, receivedBy, served time.Duration) {
	play(t, func(s *scene) {
		s.build("f=old")
		time.Sleep(time.Second)
		c := s.caller()
		c.Received = c.Arrived.Add(receivedBy)
		time.Sleep(newerSent)
		s.do(s.put("f", "new"))
		time.Sleep(served - time.Since(c.Arrived))
		s.either(s.put("f", "stale")(s.a, c), fs.ErrTooOld)
		s.expect("f=new")
	})
}
