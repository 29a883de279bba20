package cluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/fabric"
)

// links holds one link to each enclosure. They are known by address and not by
// EnclosureID, which only a chosen map fixes.
type links struct {
	fabric fabric.Fabric

	mu     sync.Mutex
	open   map[string]fabric.Link
	closed bool
}

func newLinks(f fabric.Fabric) *links {
	return &links{fabric: f, open: make(map[string]fabric.Link)}
}

func linkKey(servers []string) string { return strings.Join(servers, ",") }

func (l *links) to(servers []string) fabric.Link {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || len(servers) == 0 {
		return deadLink{}
	}
	key := linkKey(servers)
	if l.open[key] == nil {
		l.open[key] = l.fabric.Dial(servers)
	}
	return l.open[key]
}

// keepOnly closes the links to all but the given enclosures.
func (l *links) keepOnly(enclosures []Enclosure) {
	var keys []string
	for _, e := range enclosures {
		keys = append(keys, linkKey(e.Servers))
	}
	var unwanted []fabric.Link
	l.mu.Lock()
	for key, link := range l.open {
		if !slices.Contains(keys, key) {
			unwanted = append(unwanted, link)
			delete(l.open, key)
		}
	}
	l.mu.Unlock()
	for _, link := range unwanted {
		link.Close()
	}
}

// close fails every Op, in flight or to come.
func (l *links) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.keepOnly(nil)
}

type deadLink struct{}

func (deadLink) Probe() (fabric.Report, error) { return fabric.Report{}, fabric.ErrUnreachable }
func (deadLink) Close()                        {}

func (deadLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	op.Err = fabric.ErrUnreachable
	done.Done()
}

// A port is the way to one drive's reserved space.
type port struct {
	link      fabric.Link
	cluster   uint64
	enclosure EnclosureID
	slot      uint8
}

func (l *links) port(m *Map, id DriveID) port {
	d := m.Drives[id]
	return port{l.to(m.Enclosures[d.Enclosure].Servers), m.ID, d.Enclosure, d.Slot}
}

// do runs op as an urgent one: the map must be able to change under overload.
func (p port) do(op fabric.Op) error {
	op.Slot, op.Urgent = p.slot, true
	var done sync.WaitGroup
	done.Add(1)
	p.link.Start(&op, &done)
	done.Wait()
	return op.Err
}

func (p port) read(offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	return data, p.do(fabric.Op{Verb: fabric.Read, Offset: offset, Into: data})
}

func (p port) write(patches ...fabric.Patch) error {
	return p.do(fabric.Op{Verb: fabric.Write, Patches: patches})
}

// gather asks about every key at once. It returns as soon as the answers are
// enough, so that a frozen enclosure delays nobody; otherwise when all are in,
// with the last failure, if there was one. A nil enough waits for all.
func gather[K comparable, V any](ctx context.Context, keys []K, ask func(K) (V, error), enough func(map[K]V) bool) (map[K]V, error) {
	type answer struct {
		key   K
		value V
		err   error
	}
	answered := make(chan answer, len(keys))
	for _, key := range keys {
		go func() {
			value, err := ask(key)
			answered <- answer{key, value, err}
		}()
	}
	answers := make(map[K]V, len(keys))
	var failure error
	for range keys {
		select {
		case <-ctx.Done():
			return answers, context.Cause(ctx)
		case a := <-answered:
			if a.err != nil {
				failure = a.err
				continue
			}
			answers[a.key] = a.value
		}
		if enough != nil && enough(answers) {
			return answers, nil
		}
	}
	return answers, failure
}

// sleep waits for d, unless ctx ends first.
func sleep(ctx context.Context, d time.Duration) error { return signal(nil).wait(ctx, d) }

// A signal wakes a goroutine. Raising it many times is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait returns when the signal is raised or d has passed; with an error, if ctx has ended.
func (s signal) wait(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-s:
	case <-timer.C:
	}
	return context.Cause(ctx)
}

// dice are a source of random numbers that goroutines can share.
type dice struct {
	mu     sync.Mutex
	source *rand.Rand
}

// newDice returns dice that repeat if seed is not 0.
func newDice(seed uint64) *dice {
	if seed == 0 {
		seed = rand.Uint64()
	}
	return &dice{source: rand.New(rand.NewPCG(seed, 0))}
}

func (d *dice) roll() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.source.Uint64()
}

func (d *dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.roll() % uint64(limit))
}

// around returns a time within a tenth of the given one.
func (d *dice) around(t time.Duration) time.Duration { return t - t/10 + d.upTo(t/5) }

const (
	minBackoff = 4 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
)

// backoff returns a random wait whose bound doubles with each attempt.
func (d *dice) backoff(attempt int) time.Duration {
	return d.upTo(min(minBackoff<<min(attempt, 16), maxBackoff))
}
