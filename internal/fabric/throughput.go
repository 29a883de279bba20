package fabric

import (
	"sync"
	"time"
)

// A Throughput is the work that was taken on in the last second, in bytes.
// It tells an enclosure that has much to do from one that gets little done.
type Throughput struct{ Read, Written int64 }

// Plus returns the sum of two.
func (t Throughput) Plus(o Throughput) Throughput {
	return Throughput{t.Read + o.Read, t.Written + o.Written}
}

const (
	throughputSlices = 16
	// opCost is what serving an Op is worth, beside its bytes.
	opCost = 4 << 10
)

// A ThroughputMeter keeps a Throughput. Its zero value is ready.
type ThroughputMeter struct {
	mu     sync.Mutex
	slices [throughputSlices]throughputSlice // a ring
}

type throughputSlice struct {
	number uint64
	Throughput
}

func currentSlice() uint64 {
	return uint64(time.Now().UnixNano()) / uint64(time.Second/throughputSlices)
}

// Count adds an Op that has room for so many bytes, and brings so many.
func (m *ThroughputMeter) Count(verb Verb, room, brought int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := currentSlice()
	slice := &m.slices[now%throughputSlices]
	if slice.number != now {
		*slice = throughputSlice{number: now}
	}
	switch {
	case verb == Read:
		slice.Read += opCost + int64(room)
	case brought == 0: // a conditional read, which seldom needs its room
		slice.Read += opCost
	default:
		slice.Written += opCost + int64(brought)
	}
}

// Read returns the Throughput up to now.
func (m *ThroughputMeter) Read() (sum Throughput) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := currentSlice()
	for _, slice := range m.slices {
		if now-slice.number < throughputSlices {
			sum = sum.Plus(slice.Throughput)
		}
	}
	return sum
}
