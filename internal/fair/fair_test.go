package fair

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/project"
)

// A rig is some front-ends in virtual time. Each has one processor, which serves in the order of arrival.
type rig struct {
	ctx       context.Context
	tasks     sync.WaitGroup
	frontends []*frontend
	shares    sync.Map // of project.Share, by project.ID
	// done is the work of each project, by its ID.
	done [8]struct{ cost, operations, bytes, held atomic.Int64 }
}

type frontend struct {
	*Scheduler
	processor chan struct{}
	backlog   atomic.Int64 // the time that the work which waits for the processor will take
}

// A processor does this much work in a second.
const processorSpeed = 1 << 30

func withRig(t *testing.T, frontends int, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := &rig{ctx: ctx}
		for range frontends {
			f := &frontend{processor: make(chan struct{}, 1)}
			isBusy := func() bool { return time.Duration(f.backlog.Load()) > busyWait }
			f.Scheduler = NewScheduler(Options{ShareOf: r.shareOf, Processors: 1, IsBusy: isBusy})
			f.Demands(frontends)
			r.frontends = append(r.frontends, f)
		}
		r.tasks.Go(r.exchangeDemands)
		test(t, r)
		stop()
		r.tasks.Wait()
		time.Sleep(2 * sharedFor)
		for _, f := range r.frontends {
			f.mu.Lock()
			if f.window.inProgress != 0 || f.window.size != 0 {
				t.Errorf("with no request left, the window is %+v", f.window)
			}
			f.mu.Unlock()
		}
	})
}

func (r *rig) shareOf(id project.ID) project.Share {
	stored, _ := r.shares.Load(id)
	share, _ := stored.(project.Share)
	return share
}

// exchangeDemands has the front-ends take turns, since theirs are not in step.
func (r *rig) exchangeDemands() {
	n := len(r.frontends)
	told := make([]Demands, n)
	for i := 0; r.ctx.Err() == nil; i = (i + 1) % n {
		time.Sleep(ExchangeInterval / time.Duration(n))
		told[i] = nil
		own := r.frontends[i].Demands(n)
		r.frontends[i].Divide(told)
		told[i] = own
	}
}

// load starts clients of a project, each of which asks for the same work again and again, with a pause.
func (r *rig) load(frontend int, id project.ID, clients int, work Work, pause time.Duration) {
	f := r.frontends[frontend]
	r.serve(f, id, Work{}) // Now it knows the clients' habit.
	for range clients {
		r.tasks.Go(func() {
			for r.ctx.Err() == nil {
				r.serve(f, id, work)
				time.Sleep(pause)
			}
		})
	}
}

func (r *rig) serve(f *frontend, id project.ID, work Work) {
	ticket := f.Queue(Request{Clues: Clues{Object: rand.Uint64(), Habit: uint64(id)}, Work: work})
	defer ticket.Cancel()
	if ticket.Wait(r.ctx) != nil {
		return
	}
	took := time.Duration(work.cost()) * time.Second / processorSpeed
	f.backlog.Add(int64(took))
	f.processor <- struct{}{}
	f.backlog.Add(-int64(took))
	time.Sleep(took)
	<-f.processor
	r.done[id].held.Add(int64(ticket.End(id, work.Bytes)))
	r.done[id].cost.Add(work.cost())
	r.done[id].operations.Add(work.Operations)
	r.done[id].bytes.Add(work.Bytes)
}

// measure lets the load settle, forgets what has been done, and runs for a span of time.
func (r *rig) measure(settling, span time.Duration) {
	time.Sleep(settling)
	for id := range r.done {
		r.done[id].cost.Store(0)
		r.done[id].operations.Store(0)
		r.done[id].bytes.Store(0)
		r.done[id].held.Store(0)
	}
	time.Sleep(span)
}

func isNear(got, want, tolerance float64) bool { return math.Abs(got-want) <= tolerance*want }

var (
	lookup = Work{Operations: 1}
	create = Work{Operations: 1, Changes: 1}
	write  = Work{Operations: 1, Changes: 1, Bytes: 1 << 20}
)

func TestGreedyJobsShareByWeightHoweverManyClientsTheyHave(t *testing.T) {
	for seed := range uint64(5) {
		withRig(t, 1, func(t *testing.T, r *rig) {
			rng := rand.New(rand.NewPCG(seed, 0))
			jobs := project.ID(2 + rng.IntN(4))
			var allWeights int64
			for id := project.ID(1); id <= jobs; id++ {
				r.shares.Store(id, project.Share{Weight: 100 + rng.Int64N(200)})
				allWeights += r.shareOf(id).Weight
				r.load(0, id, 200+rng.IntN(600), []Work{lookup, create, write}[rng.IntN(3)], 0)
			}
			r.measure(4*time.Second, time.Second)
			for id := project.ID(1); id <= jobs; id++ {
				got, want := r.done[id].cost.Load(), processorSpeed*r.shareOf(id).Weight/allWeights
				if !isNear(float64(got), float64(want), 0.05) {
					t.Errorf("seed %d: job %d of %d got %d, and its share is %d", seed, id, jobs, got, want)
				}
			}
		})
	}
}

func TestAJobThatIsAloneNeverWaits(t *testing.T) {
	withRig(t, 1, func(t *testing.T, r *rig) {
		r.load(0, 0, 500, create, 0)
		r.measure(0, time.Second)
		if r.done[0].operations.Load() == 0 || r.done[0].held.Load() != 0 {
			t.Errorf("%d requests were held for %v", r.done[0].operations.Load(), time.Duration(r.done[0].held.Load()))
		}
	})
}

func TestALightJobPassesAStormAndLeavesItTheRest(t *testing.T) {
	withRig(t, 1, func(t *testing.T, r *rig) {
		r.load(0, 1, 2000, create, 0) // whose queue alone would take 0.7 s
		r.load(0, 2, 1, lookup, 0)
		r.measure(2*time.Second, time.Second)
		if got := r.done[2].operations.Load(); got < 200 {
			t.Errorf("the light job made %d requests in a row", got)
		}
		rest := processorSpeed - r.done[2].cost.Load()
		if got := r.done[1].cost.Load(); !isNear(float64(got), float64(rest), 0.002) {
			t.Errorf("the storm got %d of %d", got, rest)
		}
	})
}

func TestRequestsThatUseNoProcessorKeepNobodyOut(t *testing.T) {
	withRig(t, 1, func(t *testing.T, r *rig) {
		r.load(0, 2, 50, create, 0)
		for range 200 { // as if they waited for a dead drive
			defer r.frontends[0].Queue(Request{Owner: Owner{UID: 7}, Work: write}).Cancel()
		}
		r.measure(time.Second, time.Second)
		if got := r.done[2].cost.Load(); got < processorSpeed*9/10 {
			t.Errorf("the other job got %d of %d", got, processorSpeed)
		}
	})
}

func TestALimitHoldsOverAllFrontendsHoweverTheLoadIsSpread(t *testing.T) {
	const frontends, span = 20, 5
	for seed := range uint64(12) {
		withRig(t, frontends, func(t *testing.T, r *rig) {
			rng := rand.New(rand.NewPCG(seed, 0))
			r.shares.Store(project.ID(1), project.Share{OperationsPerSecond: 500})
			r.shares.Store(project.ID(2), project.Share{BytesPerSecond: 200 << 20, OperationsPerSecond: 5000})
			greedy := 1 + rng.IntN(frontends)>>(seed%4)
			for f := range frontends {
				clients, pause := 1+rng.IntN(20), time.Duration(0)
				if f >= greedy {
					clients, pause = rng.IntN(2), time.Second/time.Duration(1+rng.IntN(20))
				}
				r.load(f, 1, clients, lookup, pause)
				r.load(f, 2, clients, write, pause)
			}
			time.Sleep(5 * time.Second)
			for _, tolerance := range []float64{0.2, 0.05} {
				r.measure(0, span*time.Second)
				operations, bytes := r.done[1].operations.Load()/span, r.done[2].bytes.Load()/span
				if !isNear(float64(operations), 500, tolerance) || !isNear(float64(bytes), 200<<20, tolerance) {
					t.Errorf("seed %d: %d operations and %d MiB a second are not within %v", seed, operations, bytes>>20, tolerance)
				}
			}
		})
	}
}

func TestALimitThatIsLiftedLetsItsWaitersGo(t *testing.T) {
	withRig(t, 1, func(t *testing.T, r *rig) {
		r.shares.Store(project.ID(1), project.Share{BytesPerSecond: 1})
		r.load(0, 1, 10, write, 0)
		r.measure(time.Second, time.Minute)
		if got := r.done[1].operations.Load(); got != 0 {
			t.Errorf("%d writes got through", got)
		}
		r.shares.Clear()
		r.measure(project.RefreshPeriod, time.Second)
		if got := r.done[1].cost.Load(); !isNear(float64(got), processorSpeed, 0.02) {
			t.Errorf("then it got %d of %d", got, processorSpeed)
		}
	})
}

// The calls for both projects come from one user of one mount, and so have one habit.
func TestACallForANewFileDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	withRig(t, 1, func(t *testing.T, r *rig) {
		const limited, free = 1, 2
		r.shares.Store(project.ID(limited), project.Share{OperationsPerSecond: 60})
		r.load(0, limited, 64, Work{Operations: 1}, 0)
		time.Sleep(5 * time.Second)
		ticket := r.frontends[0].Queue(Request{Clues: Clues{Object: 7, Habit: limited}, Work: Work{Operations: 1}})
		if ticket.IsHeldOnAGuess() {
			ticket.CheckGuess(func(context.Context) (project.ID, error) { return free, nil })
		}
		ticket.Wait(r.ctx)
		if held := ticket.End(free, 0); held > 100*time.Millisecond {
			t.Errorf("a call in a project with no limit has waited for %v", held)
		}
	})
}
