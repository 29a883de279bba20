package shed

import "time"

// Equal front-ends differ by chance, above all as a checkpoint begins and ends. And a move is not free: the client
// waits for its open calls, and sends some again. So a verdict is acted on only once it has held for a while.
const (
	// A usual connection must have moved behindBytes meanwhile. The rates of transfers that have
	// hardly begun, or that all wait for the enclosures, say nothing.
	behindBytes = 512 << 10
	// The front-end's clients must also have lost worthMoving against the usual ones, which is about what a move costs.
	worthMoving = time.Second
	// One that is weak or starved need only have been behind for leastBehind, since that is no matter of chance.
	leastBehind = 300 * time.Millisecond
	// A weak one then sheds every busy connection for weakFor, unless it recovers. Its share would be small, and whoever stayed would end last.
	weakFor = 10 * time.Second
)

// The evidence is what the latest looks have found.
type evidence struct {
	lookedAt, wellAt time.Time // wellAt is when the front-end was last not behind
	lost             time.Duration
	weakAt           time.Time
	usualRate        float64 // at weakAt
}

// confirm returns the verdict on which to act, given that of this look.
func (e *evidence) confirm(own datedLoad, v verdict) verdict {
	if v.surplus == 0 {
		e.wellAt, e.lost = own.at, 0
	} else {
		lostShare := 1 - v.usual.pace()/own.pace()
		e.lost += time.Duration(lostShare * float64(min(own.at.Sub(e.lookedAt), oldestReport)))
	}
	e.lookedAt = own.at

	behind := own.at.Sub(e.wellAt)
	// A starved one that still moves as much as its busy fellows is merely crowded.
	lacksProcessor := own.isStarved() && (!v.usual.isFull() || behindBy*own.Rate <= v.usual.Rate)
	isSure := e.lost >= worthMoving || (v.isWeak || lacksProcessor) && behind >= leastBehind
	if !isSure || behind.Seconds() < behindBytes*v.usual.pace() {
		v = verdict{}
	}
	if v.isWeak {
		e.weakAt, e.usualRate = own.at, v.usual.Rate
	}
	if hasRecovered := own.Rate >= flatOutShare*e.usualRate; hasRecovered {
		e.weakAt = time.Time{}
	}
	if e.isWeak(own) {
		v.surplus = own.Busy
	}
	return v
}

func (e *evidence) isWeak(own datedLoad) bool { return own.at.Sub(e.weakAt) < weakFor }

// isWorthMovingAddresses asks for more than confirm does, since that stops their clients for longer, and leaves the shares uneven.
func (e *evidence) isWorthMovingAddresses(v verdict) bool {
	return v.isWeak || v.isSlow && e.lost >= worthMoving+moveTime
}
