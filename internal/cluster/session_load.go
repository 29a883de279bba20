package cluster

import (
	"math"
	"time"
)

// A Load is how busy a front-end is with its clients. Package shed gives it its meaning.
// A beat carries each number as the upper half of a float32, which is within 1% of it.
type Load struct {
	Busy, Rate float64
}

const loadSize = 4

func (l Load) put(data []byte) {
	le.PutUint16(data, uint16(math.Float32bits(float32(l.Busy))>>16))
	le.PutUint16(data[2:], uint16(math.Float32bits(float32(l.Rate))>>16))
}

func loadIn(data []byte) Load {
	number := func(data []byte) float64 { return float64(math.Float32frombits(uint32(le.Uint16(data)) << 16)) }
	return Load{Busy: number(data), Rate: number(data[2:])}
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
