package shed

import (
	"math"
	"sync/atomic"
	"time"
)

// rateMemory is the time over which a rate is averaged.
const rateMemory = 500 * time.Millisecond

// A meter turns a count of bytes into a rate.
type meter struct {
	count atomic.Int64 // since the last reading
	rate  float64
}

// read returns the bytes a second. It is told how long ago it was last called.
func (m *meter) read(elapsed time.Duration) float64 {
	latest := float64(m.count.Swap(0)) / elapsed.Seconds()
	m.rate = latest + (m.rate-latest)*fade(elapsed, rateMemory)
	return m.rate
}

// fade returns how much is left of a figure that is remembered for about the given time.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(memory))
}

// CountTransfer is told of the bytes that go to the enclosures, or come from them.
//
// A front-end takes in a second or two of work at once, and serves it side by side. So no byte goes to a client
// at the start of a restore, and none comes from one at the end of a save. By those alone it would seem to stand still.
func (s *Shedder) CountTransfer(bytes int, isWrite bool) {
	if isWrite {
		s.sent.count.Add(int64(bytes))
	} else {
		s.received.count.Add(int64(bytes))
	}
}
