package cluster

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheTimeIsKnownOnlyFromPromptAnswersOfMostEnclosures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClock()
		ask := func(e EnclosureID, roundTrip time.Duration) {
			asked := c.uptime()
			time.Sleep(roundTrip)
			c.sample(e, time.Now().Add(-roundTrip/2), asked, c.uptime())
		}
		expect := func(when string, want error) {
			if err := c.adjust(4); err != want {
				t.Errorf("%s: got %v, want %v", when, err, want)
			}
		}
		ask(0, time.Millisecond)
		ask(1, time.Millisecond)
		expect("two of four", errClockUnknown)
		ask(2, 3*maxClockError)
		expect("a slow third", errClockUnknown)
		ask(2, time.Millisecond)
		expect("a prompt third", nil)
		time.Sleep(maxClockError * driftRatio)
		expect("once its own clock may have strayed", errClockUnknown)
	})
}

func TestASlowAnswerIsNotTakenForAClockThatIsOff(t *testing.T) {
	const slow = 400 * time.Millisecond
	for name, roundTrips := range map[string][]time.Duration{
		"one is slow":  {slow, time.Millisecond, time.Millisecond, time.Millisecond},
		"all are slow": {slow, slow, 2 * slow, slow},
	} {
		synctest.Test(t, func(t *testing.T) {
			const wrong = 3 // whose clock really is off
			c := newClock()
			for e, roundTrip := range roundTrips {
				asked, reading := c.uptime(), time.Now() // All the delay is on the way back.
				if e == wrong {
					reading = reading.Add(-time.Second)
				}
				time.Sleep(roundTrip)
				c.sample(EnclosureID(e), reading, asked, c.uptime())
			}
			_ = c.adjust(len(roundTrips))
			for e := range EnclosureID(len(roundTrips)) {
				if skew := c.skew(e); (skew.Abs() > MaxClockSkew) != (e == wrong) {
					t.Errorf("%s: the clock of %s seems %v ahead", name, e.Name(), skew)
				}
			}
		})
	}
}

func TestTimeAtRemembersWhatItSaidBeforeACorrection(t *testing.T) {
	s := &Session{clock: newClock()}
	s.clock.agreed = true
	received := time.Now()
	said, _ := s.TimeAt(received)
	for range 2 {
		s.clock.setOffset(s.clock.offset.Load() - int64(time.Millisecond))
	}
	if present, latest := s.TimeAt(received); said.Sub(present) != 2*time.Millisecond || !latest.Equal(said) {
		t.Errorf("it said %v, and now says from %v to %v", said, present, latest)
	}
	if present, latest := s.TimeAt(time.Now().Add(1)); !latest.Equal(present) {
		t.Errorf("a time after the corrections is in doubt by %v", latest.Sub(present))
	}
}
