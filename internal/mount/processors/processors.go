// Package processors lets Go use only one until the process keeps that busy, and then more in proportion.
//
// With one to spare, Go wakes another thread for each goroutine that becomes ready, and that thread then looks for
// work and sleeps again. A request of the kernel's takes less time than that. On a machine whose cores are all
// busy, it also takes them from the programs. See journal/design/cost-of-a-request.md.
package processors

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/pace"
)

const (
	// interval is how often the use of them is measured, while there is any.
	interval = 40 * time.Millisecond
	// One is enough while it is in use for less than comfortable of the time. Beyond that there are
	// perCore for each core in use, since a system call that copies a MiB keeps its processor meanwhile.
	// While there are such copies, perCore alone decides. Beside programs that compute, a thread that never rests gets less than comfortable.
	comfortable, perCore = 0.6, 4
	// patience is for how many intervals in a row there must be too many, before any are given up.
	patience = 12
	// monitorSlack is how late Go's monitor thread may wake, in nanoseconds.
	monitorSlack = "1000000"
)

// A Governor sets GOMAXPROCS, up to what that was at first. It is safe for concurrent use.
type Governor struct {
	isResting atomic.Bool
	woken     chan struct{}
	// hasCopied says that this interval has had a large transfer.
	hasCopied atomic.Bool

	mu sync.Mutex
	policy
}

// A policy decides the number.
type policy struct {
	most, count int
	// spareFor counts the intervals in a row in which fewer would have done. spareNeed is the most that one of them needed.
	spareFor, spareNeed int
}

// New returns one that changes nothing until Run.
func New() *Governor {
	most := runtime.GOMAXPROCS(0)
	return &Governor{woken: make(chan struct{}, 1), policy: policy{most: most, count: most}}
}

// Run returns when ctx ends.
func (g *Governor) Run(ctx context.Context) {
	calmMonitor()
	g.change(func(p *policy) { p.count = 1 })
	for {
		g.isResting.Store(true)
		select {
		case <-g.woken:
			g.follow(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// follow returns once the process is nearly idle, and has one processor.
func (g *Governor) follow(ctx context.Context) {
	const idle = 0.02
	for {
		began, usedBefore := time.Now(), timeUsed()
		if pace.Sleep(ctx, interval) != nil {
			return
		}
		busy := float64(timeUsed()-usedBefore) / float64(time.Since(began))
		if count := g.change(func(p *policy) { p.observe(busy, g.hasCopied.Swap(false)) }); count == 1 && busy < idle {
			return
		}
	}
}

// NoteWork says that the process may be getting busy.
func (g *Governor) NoteWork() {
	if g.isResting.Load() && g.isResting.Swap(false) {
		g.woken <- struct{}{}
	}
}

// NoteLargeTransfer says that a system call will copy many bytes.
func (g *Governor) NoteLargeTransfer() { g.hasCopied.Store(true) }

// ExpectWait comes before a system call that may wait for this process. Go takes milliseconds to notice that its processor is free.
func (g *Governor) ExpectWait() {
	g.change(func(p *policy) { p.set(p.most) })
	g.NoteWork()
}

func (g *Governor) change(edit func(*policy)) (count int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	before := g.count
	edit(&g.policy)
	if g.count != before {
		runtime.GOMAXPROCS(g.count)
	}
	return g.count
}

// observe is told how many cores the process has used in an interval, on average.
func (p *policy) observe(busy float64, hasCopied bool) {
	need := 1
	if busy >= comfortable || hasCopied {
		need = max(int(math.Ceil(perCore*busy)), 1)
	}
	if need >= p.count {
		p.set(need)
		return
	}
	p.spareFor++
	p.spareNeed = max(p.spareNeed, need)
	if p.spareFor == patience {
		p.set(p.spareNeed)
	}
}

func (p *policy) set(count int) { *p = policy{most: p.most, count: min(count, p.most)} }

func timeUsed() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Every Linux has that clock.
	return time.Duration(used.Nano())
}

// calmMonitor lets the runtime's monitor thread oversleep. Each time that the process goes from idle to busy, that starts to
// wake every 20 µs. It is the first thread that Go makes. This needs CAP_SYS_NICE, and only speed depends on it.
func calmMonitor() {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer dir.Close()
	if threads, _ := dir.Readdirnames(2); len(threads) == 2 {
		_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte(monitorSlack), 0)
	}
}
