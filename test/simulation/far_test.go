package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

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
