package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/test/testtier"
)

// firstFarSeed is the first in which one enclosure after another is far, so that new pages
// keep away from it and busy leaves move. All the usual faults strike too.
const firstFarSeed = 23 * firstImpatientSeed

// enclosuresWithOneFar is the fewest of which a session finds one far.
const enclosuresWithOneFar = 6

func TestFarEnclosures(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstFarSeed+*firstSeed, max(4, *seeds/48))
}

// countMoves returns those of the whole process. A seed has one to itself, unless -exact is off.
func (r *run) countMoves() float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	r.Must(err)
	i := slices.IndexFunc(families, func(f *dto.MetricFamily) bool { return f.GetName() == "shoal_tree_moves_total" })
	return families[i].Metric[0].Counter.GetValue()
}

// playUntilMoved plays more rounds while no node has moved, since a short one may have no queue for a far page.
// It reports whether the run may go on.
func (r *run) playUntilMoved(before float64) bool {
	const mostRounds = 12
	for rounds := 0; r.countMoves() == before; rounds++ {
		if rounds == mostRounds {
			r.Fatal("no node has moved off a far enclosure")
		}
		r.round()
		if !r.readBackAndHeal() {
			return false
		}
	}
	r.story.tell("%v moves", r.countMoves()-before)
	return true
}

// keepOneFar returns what ends that.
func (r *run) keepOneFar() (stop func()) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	ctx, cancel := context.WithCancel(r.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			at := random.IntN(enclosuresWithOneFar)
			r.story.tell("FAULT %s is far", cluster.EnclosureID(at).Name())
			r.Enclosure(at).Detour(15*time.Millisecond, 30*time.Millisecond)
			_ = pace.Sleep(ctx, time.Duration(1+random.IntN(4))*time.Second) // The loop looks at ctx.
			r.Enclosure(at).Detour(0, 0)
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}
