package relay

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/bench/usage"
	"shoal/internal/pace"
)

const (
	// Calls of up to smallCall bytes have links of their own, so that they do not queue behind bulk.
	smallCall = 256 << 10
	// redialPause is the time between attempts to reach a sink.
	redialPause = 200 * time.Millisecond
	// pingInterval is the time from one ping to the next, which is of the next sink.
	pingInterval = 100 * time.Millisecond
)

var errNoSink = errors.New("no sink can be reached")

// Sinks are a relay's links to the sinks. One that cannot be reached is left out until it can.
type Sinks struct {
	addresses    []string
	small, large []atomic.Pointer[Link]
}

// Connect returns once it has reached every sink. It keeps the links up until ctx ends.
func Connect(ctx context.Context, addresses []string) (*Sinks, error) {
	s := &Sinks{
		addresses: addresses,
		small:     make([]atomic.Pointer[Link], len(addresses)),
		large:     make([]atomic.Pointer[Link], len(addresses)),
	}
	var unreached sync.WaitGroup
	for i, address := range addresses {
		for _, link := range []*atomic.Pointer[Link]{&s.small[i], &s.large[i]} {
			unreached.Add(1)
			go keepLinked(ctx, address, link, sync.OnceFunc(unreached.Done))
		}
	}
	unreached.Wait()
	return s, context.Cause(ctx)
}

func keepLinked(ctx context.Context, address string, current *atomic.Pointer[Link], reached func()) {
	defer reached()
	for pause := time.Duration(0); pace.Sleep(ctx, pause) == nil; pause = redialPause {
		link, err := Dial(ctx, address)
		if err != nil {
			continue
		}
		current.Store(link)
		reached()
		select {
		case <-link.alive.Done():
		case <-ctx.Done():
			link.Close()
			return
		}
	}
}

// forward makes a call's calls to the sinks, and waits for their answers.
func (s *Sinks) forward(ctx context.Context, c Call) (err error) {
	links := s.large
	if c.Forward+c.Reply <= smallCall {
		links = s.small
	}
	chosen, waits := make([]*Link, 0, maxSinks), make([]func() error, 0, maxSinks)
	for range c.Sinks {
		if link := idlest(links, chosen); link != nil {
			chosen = append(chosen, link)
			waits = append(waits, link.start(ctx, Call{Size: c.Forward, Reply: c.Reply}))
		}
	}
	if len(chosen) == 0 {
		return errNoSink
	}
	for _, wait := range waits {
		err = cmp.Or(err, wait())
	}
	return err
}

// idlest returns the live link with the least backlog, apart from those that are taken, or nil.
func idlest(links []atomic.Pointer[Link], taken []*Link) (best *Link) {
	least, first := int64(math.MaxInt64), rand.N(len(links))
	for i := range links {
		link := links[(first+i)%len(links)].Load()
		if backlog := link.backlog.Load(); backlog < least && link.alive.Err() == nil && !slices.Contains(taken, link) {
			best, least = link, backlog
		}
	}
	return best
}

// Ping times round trips to each sink in turn, until ctx ends, and adds them to node 0 of a recorder.
// They show a machine or a link that is slow, whatever the reason.
func (s *Sinks) Ping(ctx context.Context, recorder *usage.Recorder) {
	isAwaited := make([]atomic.Bool, len(s.addresses))
	for turn := rand.N(len(s.addresses)); pace.Sleep(ctx, pingInterval) == nil; turn++ {
		i := turn % len(s.addresses)
		if isAwaited[i].Swap(true) {
			continue
		}
		go func() {
			defer isAwaited[i].Store(false)
			sent := time.Now()
			if s.small[i].Load().Call(ctx, Call{}) == nil {
				recorder.Add(0, sent, map[string]float64{
					usage.TripsPrefix + s.addresses[i]:       1,
					usage.TripSecondsPrefix + s.addresses[i]: time.Since(sent).Seconds(),
				})
			}
		}()
	}
}
