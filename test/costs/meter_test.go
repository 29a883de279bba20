package costs

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
)

// Every Op takes exactly one trip of virtual time, and one that writes takes an
// fsync more. So the digits of an operation's duration count its serial steps.
const (
	trip  = 100 * time.Microsecond
	fsync = 100 * time.Nanosecond
	// aftermath is long enough for what an operation leaves to do after its ack.
	aftermath = 20 * trip
)

// traffic is what a front-end has asked of the enclosures, heartbeats aside.
type traffic struct {
	// ops leaves out the reads and writes of notes, which touch no disk. Each page that is looked up has one such read.
	ops, lookups int
	// messages counts the Ops that leave together for one enclosure as one.
	messages int
	// Bytes read from stripes, and from the buffer tier.
	stripeBytes, bufferBytes int
	// stripeReads counts the Ops that read those from stripes.
	stripeReads int
}

// A meter is a fabric with steady delays, on top of one with none.
type meter struct {
	fabric.Fabric
	bufferStart int64 // in Fast

	mu sync.Mutex
	traffic
}

// take returns the traffic since it was last called.
func (m *meter) take() (t traffic) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, m.traffic = m.traffic, traffic{}
	return t
}

func (m *meter) Dial(servers []string) fabric.Link {
	return &meteredLink{Link: m.Fabric.Dial(servers), meter: m}
}

type meteredLink struct {
	fabric.Link
	*meter
	lastSent time.Time
}

func (l *meteredLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	if !op.Urgent {
		l.count(op)
	}
	time.AfterFunc(trip, func() {
		var applied sync.WaitGroup
		applied.Add(1)
		l.Link.Start(op, &applied)
		if applied.Wait(); op.Err == nil && op.WritesDurably() {
			time.Sleep(fsync)
		}
		done.Done()
	})
}

func (l *meteredLink) count(op *fabric.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if op.Space != fabric.Scratch {
		l.ops++
	} else if op.Verb == fabric.Read {
		l.lookups++
	}
	if now := time.Now(); !now.Equal(l.lastSent) {
		l.lastSent = now
		l.messages++
	}
	if op.Space == fabric.Bulk {
		l.stripeBytes += op.ReadLength()
		l.stripeReads += min(op.ReadLength(), 1)
	} else if op.Space == fabric.Fast && op.Offset >= l.bufferStart {
		l.bufferBytes += len(op.Into)
	}
}

// A cost is what one operation took. Trips and fsyncs are in series, before the
// ack. The rest includes the aftermath, and cpu the simulated enclosures too.
type cost struct {
	trips, fsyncs int
	traffic
	cpu time.Duration
	// fewestTrips is set in a median, and is that of its best sample.
	fewestTrips int
}

func (m *meter) measure(operation func()) cost {
	time.Sleep(aftermath)
	m.take()
	start, cpuStart := time.Now(), cpuTime()
	operation()
	took := time.Since(start)
	time.Sleep(aftermath)
	return cost{trips: int(took / trip), fsyncs: int(took % trip / fsync), traffic: m.take(), cpu: cpuTime() - cpuStart}
}

func cpuTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}
