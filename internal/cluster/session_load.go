package cluster

import (
	"math"
	"time"
)

// A Load is how busy a front-end is with its clients. Package shed gives it its meaning.
// A beat carries it in one word. Busy and Rate go as logarithms, which are within 1% of them.
//
//	31      30         24     12     0
//	| IsAside | Withheld | Rate | Busy |
type Load struct {
	Busy, Rate float64
	Withheld   float64 // from 0 to 1
	IsAside    bool
}

const (
	loadSize = 4

	rateShift, withheldShift, asideShift = 12, 24, 31
	largestLogarithm                     = 1<<rateShift - 1
	stepsToDouble                        = 100
	wholeShare                           = 1<<(asideShift-withheldShift) - 1
)

func (l Load) put(data []byte) {
	logarithm := func(x float64) uint32 { return uint32(min(math.Round(stepsToDouble*math.Log2(1+x)), largestLogarithm)) }
	withheld := uint32(math.Round(min(l.Withheld, 1) * wholeShare))
	le.PutUint32(data, logarithm(l.Busy)|logarithm(l.Rate)<<rateShift|withheld<<withheldShift|uint32(bit(l.IsAside))<<asideShift)
}

func loadIn(data []byte) Load {
	word := le.Uint32(data)
	number := func(bits uint32) float64 {
		return math.Round(math.Exp2(float64(bits&largestLogarithm)/stepsToDouble) - 1)
	}
	return Load{
		Busy: number(word), Rate: number(word >> rateShift),
		Withheld: float64(word>>withheldShift&wholeShare) / wholeShare, IsAside: word>>asideShift == 1,
	}
}

// SetLoad sets the load that the session's heartbeats carry.
func (s *Session) SetLoad(l Load) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heart.load = &l
}

// A PeerLoad is the load in another front-end's latest heartbeat.
type PeerLoad struct {
	Load
	Age time.Duration
}

// PeerLoads returns those of the other front-ends that serve. Earlier builds have none.
func (s *Session) PeerLoads() (loads []PeerLoad) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.estimate()
	for _, e := range s.roster {
		if e.ID != s.self.ID && e.serving() && e.last.load != nil {
			loads = append(loads, PeerLoad{*e.last.load, now.Sub(e.last.time)})
		}
	}
	return loads
}
