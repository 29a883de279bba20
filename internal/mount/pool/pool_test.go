package pool_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/pool/pooltest"
	"shoal/internal/nfsclient"
	"shoal/internal/txn"
)

func write(ctx context.Context, p *pool.Pool, affinity pool.Affinity) error {
	_, err := p.Client(nfsclient.Cred{}, affinity).Write(ctx, p.Root(), 0, []byte("x"), nfsclient.FileSync)
	return err
}

func TestPatienceIsTheClusters(t *testing.T) {
	if pool.Patience < txn.Patience {
		t.Errorf("the mount waits %v, and the cluster needs %v", pool.Patience, txn.Patience)
	}
	if pool.ClockError < txn.ClockError {
		t.Errorf("the mount allows for clocks that differ by %v, and the cluster for %v", pool.ClockError, txn.ClockError)
	}
	if pool.ResendLimit >= txn.StampLifetime {
		t.Errorf("the mount sends again for %v, and the cluster forgets after %v", pool.ResendLimit, txn.StampLifetime)
	}
}

func TestCallsSpreadOverFrontendsThatJoin(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 2)
	p := c.Open()
	c.Add()
	used := map[*pooltest.Frontend]bool{}
	var affinity pool.Affinity
	pooltest.Await(t, "every front-end has had a call", func() bool {
		affinity++
		if err := write(t.Context(), p, affinity); err != nil {
			t.Fatal(err)
		}
		writes := c.Writes()
		used[writes[len(writes)-1].Frontend] = true
		return len(used) == 3
	})
}

// A front-end that froze, hung up or is stopping may yet carry out the copy that it holds.
func TestAChangeGoesElsewhereWithItsXIDAndOnlyAfterAWait(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*pooltest.Frontend){
		"frozen":  (*pooltest.Frontend).Freeze,
		"hung up": (*pooltest.Frontend).HangUp,
		// A balancer that is restarted looks so, whatever has become of the front-end behind it.
		"port closed": func(f *pooltest.Frontend) { f.Kill() },
		// The mount's pings and other calls find it gone, while it still holds the write.
		"draining": func(f *pooltest.Frontend) { f.Drain() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := pooltest.New(t, 2)
			p := c.Open()
			for _, f := range c.Frontends() {
				f.Delay(time.Hour)
			}
			done := make(chan error)
			go func() { done <- write(t.Context(), p, 0) }()
			pooltest.Await(t, "the write arrives", func() bool { return len(c.Writes()) > 0 })
			for _, f := range c.Frontends() {
				f.Delay(0)
			}
			fault(c.Writes()[0].Frontend)
			p.Client(nfsclient.Cred{}, 0).Null(t.Context())
			if err := <-done; err != nil {
				t.Fatal(err)
			}
			first, second := c.Writes()[0], c.Writes()[1]
			if gap := second.Arrived.Sub(first.Arrived); gap < txn.Patience || first.XID != second.XID {
				t.Errorf("xid %#x was sent again after %v as %#x", first.XID, gap, second.XID)
			}
		})
	}
}

func TestAMountOutlivesTheFrontendThatItWasMadeThrough(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 2)
	p := c.Open()
	c.Frontends()[0].Kill()
	for affinity := range pool.Affinity(32) {
		if err := write(t.Context(), p, affinity); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(c.Durable(), []byte("x")) {
		t.Error("nothing was written")
	}
}

// It answers pings and small probes, as one behind a wrong MTU does.
func TestWritesLeaveAFrontendThatGetsNoLargePackets(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 2)
	p := c.Open()
	lossy := c.Frontends()[1]
	lossy.LimitPackets(1400)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for affinity := range pool.Affinity(32) {
		written := make(chan error, 1) // A change outlasts its context.
		go func() {
			_, err := p.Client(nfsclient.Cred{}, affinity).Write(ctx, p.Root(), 0, make([]byte, 8000), nfsclient.FileSync)
			written <- err
		}()
		select {
		case err := <-written:
			if err != nil {
				t.Fatal(err)
			}
		case <-ctx.Done():
			t.Fatal("a write hangs, although the other front-end is sound")
		}
	}

	lossy.LimitPackets(math.MaxUint32)
	pooltest.Await(t, "it is used again", func() bool { return slices.Contains(p.Addresses(), lossy.Address) })
}

func TestAFrontendThatGetsNoLargePacketsIsBetterThanNone(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	p := c.Open()
	only := c.Frontends()[0]
	only.LimitPackets(1400)
	only.Delay(time.Hour)
	go write(t.Context(), p, 0)
	pooltest.Await(t, "a small write arrives", func() bool { return len(c.Writes()) > 0 })
	only.Delay(0)
	only.HangUp()
	pooltest.Await(t, "it arrives again, on a new link", func() bool { return len(c.Writes()) > 1 })
}

func TestACallWaitsForAFrontendUntilItsCallerGivesUp(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	p := c.Open()
	c.Frontends()[0].Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := write(ctx, p, 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the caller's own time-out", err)
	}
}

func TestAReadThatIsGivenUpDoesNotWaitForItsConnection(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	link, err := c.Open().Pick(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	c.Frontends()[0].Freeze()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = link.Client(nfsclient.Cred{}).Read(ctx, nfsclient.Handle("file"), 0, make([]byte, 1))
	if !errors.Is(err, context.DeadlineExceeded) || link.Err() != nil {
		t.Errorf("got %v, want the caller's own time-out before the link is given up", err)
	}
}

func TestARemovalIsNotSentAgainOnceTheClusterMayHaveForgottenIt(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	c.ResendLimit = pool.Patience / 2
	p := c.Open()
	_, err := p.Client(nfsclient.Cred{}, 0).Remove(t.Context(), p.Root(), "name")
	if !errors.Is(err, pool.ErrOutcomeUnknown) || c.Removals() != 1 {
		t.Errorf("got %v, after %d removals", err, c.Removals())
	}
}

func TestNoCallGoesToAnAddressThatHasPassedToAnotherCluster(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 2)
	p := c.Open()
	c.Frontends()[1].Defect()
	for affinity := range pool.Affinity(32) {
		if err := write(t.Context(), p, affinity); err != nil {
			t.Fatal(err)
		}
	}

	c.Frontends()[0].Defect()
	if err := write(t.Context(), p, 0); !errors.Is(err, nfsclient.ErrStale) {
		t.Errorf("when all refuse, a write ends with %v", err)
	}
}

// The export admits only the balancer, so the front-ends refuse what comes to them directly.
func TestNoCallGoesToAFrontendThatHasNeverAdmittedTheMount(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 2)
	balancer, direct := c.Frontends()[0], c.Frontends()[1]
	direct.Defect()
	p, err := pool.Open(t.Context(), pool.Options{Seeds: []string{balancer.Address}, Path: "/", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	balancer.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if err := write(ctx, p, 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the balancer is away, a write ends with %v", err)
	}
}

// A front-end reads no more from a connection whose calls wait, as they do for a project's limit.
func TestUpkeepDoesNotQueueBehindOtherCalls(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	p := c.Open()
	client := p.Client(nfsclient.Cred{}, 0)
	if _, err := client.GetAttr(t.Context(), p.Root()); err != nil {
		t.Fatal(err)
	}
	// Only the connections matter, and not what this front-end answers.
	client.Hold(t.Context(), p.Root(), nil)
	used := c.Frontends()[0].LastConnections()
	if used.OfHold == 0 || used.OfHold == used.OfGetAttr {
		t.Errorf("the calls came on these connections: %+v", used)
	}
}

func writeBulk(ctx context.Context, p *pool.Pool, affinity pool.Affinity) error {
	_, err := p.Client(nfsclient.Cred{}, affinity).Write(ctx, p.Root(), 0, make([]byte, 64<<10), nfsclient.FileSync)
	return err
}

func TestAShortWriteDoesNotQueueBehindBulk(t *testing.T) {
	t.Parallel()
	c := pooltest.New(t, 1)
	p := c.Open()
	if err := errors.Join(writeBulk(t.Context(), p, 0), write(t.Context(), p, 0)); err != nil {
		t.Fatal(err)
	}
	if writes := c.Writes(); writes[0].Connection == writes[1].Connection {
		t.Error("they came on one connection")
	}
}

// The front-end answers pings all the while, so it is not given up.
func TestAnOverdueWriteIsSentAgainWithItsXIDAndOnlyAfterAWait(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]func() time.Time{"dated": time.Now, "undated": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := pooltest.NewWithClock(t, 2, clock)
			p := c.Open()
			for _, f := range c.Frontends() {
				f.Delay(time.Hour)
			}
			stuck, _ := p.Pick(t.Context(), 0)
			done := make(chan error, 1)
			go func() { done <- writeBulk(t.Context(), p, 0) }()
			pooltest.Await(t, "the write arrives", func() bool { return len(c.Writes()) > 0 })
			first := c.Writes()[0]
			for _, f := range c.Frontends() {
				f.Delay(0)
			}
			pooltest.Await(t, "it is answered", func() bool {
				// Only an answer from the other front-end shows that the write is overdue.
				if other, err := p.PickForWrite(t.Context(), 0, 1<<20, stuck); err == nil && other != stuck {
					other.Client(nfsclient.Cred{}).Write(t.Context(), p.Root(), 0, make([]byte, 64<<10), nfsclient.FileSync)
				}
				return len(done) > 0
			})
			if err := <-done; err != nil {
				t.Fatal(err)
			}
			copies := slices.DeleteFunc(c.Writes(), func(w pooltest.Write) bool { return w.XID != first.XID })
			if len(copies) < 2 || copies[1].Arrived.Sub(first.Arrived) < txn.Patience {
				t.Errorf("the copies were %+v", copies)
			}
		})
	}
}
