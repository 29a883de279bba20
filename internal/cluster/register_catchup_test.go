package cluster

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
)

// catchUpAll plays the audit, and returns how many late witnesses it has gone to.
func catchUpAll(ctx context.Context, r *register, m *Map) (late int64) {
	for _, id := range m.Witnesses {
		h, err := r.links.port(m, id).readHeader()
		if h = r.judge(id, h); err == nil && !h.blank && !h.past(m.Epoch) && r.catchUp(ctx, m, id, h) == nil {
			late++
		}
	}
	return late
}

func TestAWitnessThatIsCaughtUpKeepsItsPromise(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		const late = 0
		first, _ := b.register(late)
		m := b.must(first, sign("first"))
		rival, _ := b.register()
		before, err := rival.apply(rival.links.port(m, late), late, nil, promise(ballot{round: 100, nonce: 1}, m.Epoch+1))
		if err != nil || before.past(m.Epoch) {
			b.Fatalf("the witness is not both late and bound: %+v, %v", before, err)
		}
		auditor, _ := b.register()
		catchUpAll(b.Context(), auditor, m)
		if after := b.header(late); !after.past(m.Epoch) || after.promised != before.promised {
			b.Errorf("its header has gone from %+v to %+v", before, after)
		}
	})
}

func TestCatchingUpUndoesNothingThatAWitnessHasAcceptedMeanwhile(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		const late = 0
		first, _ := b.register(late)
		m := b.must(first, sign("first"))
		auditor, host := b.register()
		paused := host.PauseBefore(carriesMap)
		var auditing sync.WaitGroup
		auditing.Go(func() { catchUpAll(b.Context(), auditor, m) })
		<-paused
		b.halfAccept(sign("dead"), late)
		before := b.header(late)
		host.Resume()
		auditing.Wait()
		if after := b.header(late); before.epoch != m.Epoch+1 || after != before {
			b.Errorf("its header has gone from %+v to %+v", before, after)
		}
	})
}

// This is TestRegisterAgainstModel, with two auditors in the place of two proposers.
func TestCatchingUpAgainstModel(t *testing.T) {
	var late atomic.Int64
	for seed := range *registerSeeds {
		onBench(t, seed, func(b *bench) {
			ctx, stop := context.WithTimeout(b.Context(), 3*time.Second)
			defer stop()
			var running sync.WaitGroup
			var hosts []*sim.Host
			for i := range uint64(2) {
				proposer, proposerHost := b.register()
				auditor, auditorHost := b.register()
				hosts = append(hosts, proposerHost, auditorHost)
				running.Go(func() { b.compete(ctx, proposer, i, rand.New(rand.NewPCG(seed, i))) })
				running.Go(func() {
					for pace.Sleep(ctx, 5*time.Millisecond) == nil {
						if m, err := auditor.change(ctx, nil); err == nil {
							late.Add(catchUpAll(ctx, auditor, m))
						}
					}
				})
			}
			b.makeTrouble(ctx, hosts, rand.New(rand.NewPCG(seed, 99)))
			running.Wait()

			before := b.epoch()
			r, _ := b.register()
			r.guide = b.maps[before]
			if m := b.must(r, sign("last")); m.Epoch <= before {
				b.Errorf("went back from epoch %d to %d", before, m.Epoch)
			}
		})
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if t.Logf("%d witnesses were late", late.Load()); late.Load() == 0 {
		t.Error("no witness was late")
	}
}
