package cluster

import (
	"math/rand/v2"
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

func TestCorrectionsNeitherAlterThePastNorTurnTheTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		s := &Session{clock: newClock()}
		s.clock.agreed = true
		truth := s.clock.offset.Load()
		said := map[time.Time]time.Time{}
		var last time.Time
		for range maxCorrections / 2 {
			time.Sleep(time.Microsecond + time.Duration(random.Int64N(int64(maxClockError))))
			now := s.Now()
			if !now.After(last) || now.Before(time.Now().Add(-harmlessDoubt)) {
				t.Fatalf("it says %v after %v, at %v", now, last, time.Now())
			}
			if passed := time.Now().Add(s.UntilPast(now) + harmlessDoubt); passed.Before(now) {
				t.Fatalf("it takes %v to have passed at %v", now, passed)
			}
			said[time.Now()], last = now, now

			doubt := 1 + random.Int64N(int64(maxClockError))
			offset := truth - doubt + random.Int64N(2*doubt)
			s.clock.set(offset-doubt, offset, offset+doubt)
		}
		for local, was := range said {
			if is := s.TimeAt(local); !is.Equal(was) {
				t.Fatalf("it said %v, and now says %v", was, is)
			}
		}
	})
}
