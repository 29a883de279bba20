package pool

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"shoal/internal/nfsclient"
	"shoal/internal/pace"
)

const (
	// listInterval is how often the list of front-ends is read again.
	listInterval = 5 * time.Second
	// probeTimeout bounds one attempt to reach a front-end that has no link.
	probeTimeout = 5 * time.Second
	// The pause between such attempts doubles from the first to the longest.
	firstProbePause   = 20 * time.Millisecond
	longestProbePause = time.Second
	// An address that has left the list is kept for this long. If every listed
	// front-end fails, it may be the way back to the cluster.
	forgetAfter = time.Hour
)

// A frontend is an address at which one is, or has been.
type frontend struct {
	address    string
	forget     context.CancelFunc
	listed     bool // in the latest list
	lastListed time.Time
	link       *Link // or nil
	// refuses says that it answered its probe with a refusal. Either the export has
	// changed, or the address now belongs to another cluster.
	refuses bool
}

// Front-ends are used in the order of their rank: a rank takes calls only while
// no better one can. The last is there so that programs get the refusal.
const (
	rankListed = iota
	rankUnlisted
	rankRefusing
	rankUnreachable
)

func (f *frontend) rank() int {
	switch {
	case f.link == nil:
		return rankUnreachable
	case f.refuses:
		return rankRefusing
	case !f.listed:
		return rankUnlisted
	}
	return rankListed
}

// mount gets the root's handle, and returns the first list of front-ends.
func (p *Pool) mount(ctx context.Context) (listed []string, err error) {
	for {
		for _, seed := range p.options.Seeds {
			listed, err = p.mountFromFixedAddress(ctx, seed)
			if !errors.Is(err, nfsclient.ErrBroken) && !errors.Is(err, context.DeadlineExceeded) {
				return listed, err
			}
		}
		select {
		case <-time.After(longestProbePause):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
	}
}

// ErrUnreachable means that no seed answered while the pool was being opened.
var ErrUnreachable = errors.New("no front-end answers")

// mountFromFixedAddress chooses the mount's source address. For a seed that this machine has
// itself, the kernel chooses that very address. If it floats, no connection could be made once
// it had moved. So the mount is made again, from another address that the exports admit.
func (p *Pool) mountFromFixedAddress(ctx context.Context, seed string) (listed []string, err error) {
	p.dialer.source = nil
	listed, reached, err := p.mountThrough(ctx, seed)
	if err != nil {
		return nil, err
	}
	own, _ := net.InterfaceAddrs() // Without them, the source stays as it is.
	for _, source := range fixedSources(p.dialer.source, reached, own, listed) {
		p.dialer.source = source
		if listed, _, err = p.mountThrough(ctx, seed); err == nil {
			break
		}
	}
	return listed, err
}

// mountThrough also returns the address at which it has reached the seed.
func (p *Pool) mountThrough(ctx context.Context, seed string) (listed []string, reached net.IP, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	socket, err := p.dialer.dialPrivileged(ctx, seed)
	if err != nil {
		return nil, nil, err
	}
	client := nfsclient.Client{Transport: nfsclient.NewDatingConn(socket, &p.clock), Cred: p.options.Cred}
	defer client.Close()
	if p.root, err = client.MountWithSecret(ctx, p.options.Path, p.options.Secret); err != nil {
		return nil, nil, err
	}
	if listed, err = client.Frontends(ctx, p.root); err != nil {
		return nil, nil, err
	}
	if err := client.Null(ctx); err != nil { // which sets the clock
		return nil, nil, err
	}
	p.dialer.source = socket.LocalAddr().(*net.TCPAddr).IP
	return listed, socket.RemoteAddr().(*net.TCPAddr).IP, nil
}

// follow reads the list of front-ends, and the time, from one of them at random, again and again.
func (p *Pool) follow() {
	for pace.Sleep(p.life, listInterval) == nil {
		ctx, cancel := context.WithTimeout(p.life, probeTimeout)
		client := p.Client(p.options.Cred, Affinity(rand.Uint64()))
		_ = client.Null(ctx) // It only sets the clock, which may wait for the next turn.
		listed, err := client.Frontends(ctx, p.root)
		cancel()
		if err == nil {
			p.adopt(listed)
		}
	}
}

// adopt takes in a list of front-ends.
func (p *Pool) adopt(listed []string) {
	p.dealLanes(listed)
	for _, address := range listed {
		p.remember(address)
	}
	p.update(func() {
		for address, f := range p.frontends {
			f.listed = slices.Contains(listed, address)
			if f.listed {
				f.lastListed = time.Now()
			}
			isSeed := slices.Contains(p.options.Seeds, address)
			isInUse := slices.Contains(p.links, f.link)
			if !isSeed && !isInUse && time.Since(f.lastListed) > forgetAfter {
				f.forget()
				delete(p.frontends, address)
			}
		}
	})
}

// remember starts to look after an address, unless it is known already.
func (p *Pool) remember(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.frontends[address] == nil {
		ctx, forget := context.WithCancel(p.life)
		f := &frontend{address: address, forget: forget, lastListed: time.Now()}
		p.frontends[address] = f
		p.workers.Go(func() { p.keepLinked(ctx, f) })
	}
}

// update makes a change to the front-ends, and chooses those that take new calls.
func (p *Pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	best := p.bestRank()
	p.links = nil
	for _, f := range p.frontends {
		if f.link != nil && f.rank() == best {
			p.links = append(p.links, f.link)
		}
	}
	close(p.changed)
	p.changed = make(chan struct{})
}

func (p *Pool) bestRank() int {
	best := rankUnreachable
	for _, f := range p.frontends {
		best = min(best, f.rank())
	}
	return best
}

// keepLinked gives a front-end a link whenever it is needed and answers a probe.
// No call is sent to an address before that, so one that is unreachable delays nobody.
//
// An address that the mount was not given, and that has only ever refused it, counts as
// unreachable. The export may admit only a balancer, and calls must then wait for that.
//
// A link may have been lost to a path that carries only small packets. The calls that it held up
// would come straight back to the next. So that one needs a large probe, unless there is no other.
func (p *Pool) keepLinked(ctx context.Context, f *frontend) {
	pause := firstProbePause
	mayRefuse := slices.Contains(p.options.Seeds, f.address)
	hasHadLink := false
	for p.awaitNeed(ctx, f) {
		err := p.probe(ctx, f.address, hasHadLink && p.hasListedLink())
		_, refuses := errors.AsType[nfsclient.Status](err)
		if err == nil || (refuses && mayRefuse) {
			p.link(ctx, f, refuses)
		}
		if err == nil {
			mayRefuse = true
			hasHadLink = true
			pause = firstProbePause
		}
		pace.Sleep(ctx, pause/2+rand.N(pause/2))
		pause = min(2*pause, longestProbePause)
	}
}

// awaitNeed waits until a front-end should be probed. It returns false if ctx ends.
func (p *Pool) awaitNeed(ctx context.Context, f *frontend) bool {
	for ctx.Err() == nil {
		p.mu.Lock()
		linked := f.link != nil && !f.refuses
		wanted := f.listed || p.bestRank() >= rankRefusing
		changed := p.changed
		p.mu.Unlock()
		if wanted && !linked {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

func (p *Pool) hasListedLink() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bestRank() == rankListed
}

// probe makes a call that only a front-end which serves this mount will answer.
func (p *Pool) probe(ctx context.Context, address string, isLarge bool) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	socket, err := p.dialer.dialPrivileged(ctx, address)
	if err != nil {
		return err
	}
	client := nfsclient.Client{Transport: nfsclient.NewDatingConn(socket, &p.clock), Cred: p.options.Cred}
	defer client.Close()
	if isLarge {
		return client.Probe(ctx, p.root)
	}
	_, err = client.Frontends(ctx, p.root)
	return err
}

// link notes that a front-end has answered its probe. Its link ends with ctx.
func (p *Pool) link(ctx context.Context, f *frontend, refuses bool) {
	p.update(func() {
		f.refuses = refuses
		if f.link != nil {
			f.link.refuses.Store(refuses)
			return
		}
		link := newLink(ctx, p, f.address)
		link.refuses.Store(refuses)
		f.link = link
		p.workers.Go(func() {
			link.watch()
			p.update(func() { f.link = nil })
			link.settle()
		})
	})
}
