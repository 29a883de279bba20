package failover

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	checkInterval = time.Second
	checkTimeout  = 3 * time.Second
)

// A Balancer does for the clients of a benchmark what docs/deploying.md asks of a real one, and no more. It checks each front-end's
// /healthz, sends new connections only to those that say 200, and resets those of one that does not answer.
//
// It knows a front-end by each of its addresses, as host:port.
type Balancer struct {
	byAddress map[string]*target
}

type target struct {
	mu           sync.Mutex
	takesClients bool
	conns        context.Context // ends when they are to be reset
	reset        context.CancelFunc
}

// NewBalancer checks front-ends until ctx ends. It is given the URL of each one's admin port, with its other addresses.
func NewBalancer(ctx context.Context, frontends map[string][]string) *Balancer {
	b := &Balancer{byAddress: map[string]*target{}}
	client := &http.Client{Transport: new(http.Transport), Timeout: checkTimeout}
	context.AfterFunc(ctx, client.CloseIdleConnections)
	var firstChecks sync.WaitGroup
	defer firstChecks.Wait()
	for admin, addresses := range frontends {
		t := new(target)
		t.conns, t.reset = context.WithCancel(context.Background())
		for _, address := range addresses {
			b.byAddress[address] = t
		}
		firstChecks.Go(func() {
			t.check(ctx, client, admin)
			go t.watch(ctx, client, admin)
		})
	}
	return b
}

func (t *target) watch(ctx context.Context, client *http.Client, admin string) {
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			t.check(ctx, client, admin)
		}
	}
}

func (t *target) check(ctx context.Context, client *http.Client, admin string) {
	answer, err := client.Get(admin + "/healthz")
	if err == nil {
		io.Copy(io.Discard, answer.Body) // Only the status counts.
		answer.Body.Close()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takesClients = err == nil && answer.StatusCode == http.StatusOK
	if err != nil && ctx.Err() == nil {
		t.reset()
		t.conns, t.reset = context.WithCancel(context.Background())
	}
}

// TakesClients reports whether a front-end's last check was good.
func (b *Balancer) TakesClients(address string) bool {
	t := b.byAddress[address]
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.takesClients
}

// Choose returns the position of the address for a new connection. A client's first goes to the first address, if it may,
// so that a benchmark can deal out its clients. Any other goes to one at random, and so perhaps to the one that it has just left.
func (b *Balancer) Choose(addresses []string, isFirst bool) int {
	if isFirst && b.TakesClients(addresses[0]) {
		return 0
	}
	order := rand.Perm(len(addresses))
	return order[max(slices.IndexFunc(order, func(i int) bool { return b.TakesClients(addresses[i]) }), 0)]
}

// Track has a connection closed if its front-end stops answering, until stop is called.
func (b *Balancer) Track(address string, conn io.Closer) (stop func() bool) {
	t := b.byAddress[address]
	t.mu.Lock()
	defer t.mu.Unlock()
	return context.AfterFunc(t.conns, func() { conn.Close() })
}
