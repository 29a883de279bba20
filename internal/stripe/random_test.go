package stripe

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
)

const defaultSeeds = 4

var seeds = flag.Int("seeds", defaultSeeds, "how many random histories to run")

// TestRandomFaults writes, overwrites, reads and deletes through front-ends that
// die and freeze, on drives that fail two at a time. No call on a live session
// may fail, every byte must match the model, and redundancy must come back after
// each round. The subtest's name is the seed.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario(t, clustertest.Options{Seed: seed, Enclosures: 4 + int(seed%2)}, func(r *rig) {
				h := &history{rig: r, random: rand.New(rand.NewPCG(seed, 0))}
				h.run()
			})
		})
	}
}

type history struct {
	*rig
	random *rand.Rand
	judge  *frontEnd // spared, so that somebody can always look
	old    []sim.Snapshot
}

func (h *history) run() {
	h.judge = h.join().skipping().tending()
	others := []*frontEnd{h.join().skipping().tending(), h.join().skipping().tending()}
	metMasks := false
	for round := range 4 {
		ctx, cancel := context.WithCancel(h.ctx)
		var clients sync.WaitGroup
		for i, f := range []*frontEnd{h.judge, others[0], others[0], others[1], others[1]} {
			random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
			clients.Go(func() { h.client(ctx, f, random, uint64(i+round)%5) })
		}
		h.nap()
		for d := range h.judge.session.Map().Drives[len(h.old):] {
			h.old = append(h.old, h.judge.drive(cluster.DriveID(d)).Snapshot())
		}
		h.nap()
		wake := h.hurtFrontEnd(others[h.random.IntN(len(others))])
		mend := h.hurtDrives()
		time.Sleep([]time.Duration{time.Second, 5 * time.Second, 40 * time.Second}[h.random.IntN(3)])
		wake()
		mend()
		h.nap()
		cancel()
		clients.Wait()

		letMapSettle()
		for i, f := range others {
			if f.admitted() != nil {
				f.host.Kill()
				others[i] = h.join().skipping().tending()
			}
		}
		metMasks = metMasks || h.model.hasMasks()
		h.judge.verifyAll()
		h.within(90*time.Second, h.judge.sound)
	}
	if !metMasks {
		h.Error("no stripe has skipped a column")
	}
	for _, file := range h.model.files() {
		for _, p := range h.model.pieces(file) {
			if err := h.judge.CheckPiece(h.ctx, p); err != nil && slices.Contains(h.model.pieces(file), p) {
				h.Errorf("%+v: %v", p, err)
			}
		}
		h.judge.remove(file)
	}
	h.within(2*time.Minute, h.judge.vacant)
}

func (h *history) nap() { time.Sleep(time.Duration(h.random.Int64N(int64(2 * time.Second)))) }

// client works on files of its own, in bursts.
func (h *history) client(stop context.Context, f *frontEnd, random *rand.Rand, name uint64) {
	for stop.Err() == nil {
		file := name<<8 | random.Uint64N(6)
		var err error
		switch random.IntN(12) {
		case 0:
			f.remove(file)
		case 1, 2:
			err = f.verify(h.ctx, file)
		case 3:
			_ = pace.Sleep(stop, time.Duration(random.Int64N(int64(5*time.Second))))
		default:
			size := 1 + random.IntN(1<<(8+random.IntN(12)))
			err = f.writeAt(h.ctx, file, random.Int64N(256*kib), noise(random.Uint64(), size))
		}
		if err != nil {
			if f.admitted() == nil || errors.Is(err, errWrongBytes) || h.ctx.Err() != nil {
				h.Errorf("session %d, file %x: %v", f.session.ID(), file, err)
			}
			return
		}
	}
}

// hurtFrontEnd stops f at one of its next ops, and returns what lets it go on.
func (h *history) hurtFrontEnd(f *frontEnd) (undo func()) {
	paused := f.host.PauseAfter(sim.Nth(1 + h.random.IntN(200)))
	select {
	case <-paused:
	case <-time.After(2 * time.Second):
	}
	f.host.Disarm()
	if h.random.IntN(3) == 0 {
		h.Logf("kill session %d", f.session.ID())
		f.host.Kill()
	}
	return f.host.Resume
}

// hurtDrives spends the whole budget, and returns what brings the hardware back.
func (h *history) hurtDrives() (undo func()) {
	e := h.Enclosure(h.random.IntN(len(h.Enclosures())))
	switch h.random.IntN(7) {
	case 0:
		h.Log("kill an enclosure")
		e.Kill()
		return e.Restart
	case 1:
		h.Log("freeze an enclosure")
		e.Freeze()
		return e.Thaw
	case 2:
		h.Log("cut the power")
		for _, e := range h.Enclosures() {
			e.Restart()
		}
		return func() {}
	}
	var lost []*sim.Drive
	for _, d := range h.random.Perm(len(h.old))[:2] {
		drive, kind := h.judge.drive(cluster.DriveID(d)), h.random.IntN(4)
		h.Logf("%s drive %d", []string{"empty", "roll back", "rot", "lose"}[kind], d)
		switch kind {
		case 0:
			drive.Empty()
		case 1:
			drive.RollBack(h.old[d])
		case 2:
			drive.Rot(fabric.Bulk, 50)
		case 3:
			drive.Lose()
			lost = append(lost, drive)
		}
	}
	return func() {
		for _, drive := range lost {
			drive.Recover()
		}
	}
}

// TestRandomFaultsWhileEpochsPass has many strips land late. It runs a quarter of the seeds.
// Epochs keep coming for as long as a stripe is in flight, and each lasts only about four round trips.
func TestRandomFaultsWhileEpochsPass(t *testing.T) {
	const flight = 20 * time.Millisecond
	for seed := range uint64(*seeds / defaultSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario(t, clustertest.Options{Seed: seed, Enclosures: 4 + int(seed%2)}, func(r *rig) {
				renewer := r.join().session
				r.upkeep.Go(func() {
					for pace.Sleep(r.ctx, flight/2) == nil {
						for _, f := range r.all()[1:] {
							f.host.Delay(flight, 0)
							if f.hasStripesInFlight() && renewer.Random()%8 == 0 {
								_ = renewer.Renew(renewer.Map()) // A fault may prevent it.
							}
						}
					}
				})
				h := &history{rig: r, random: rand.New(rand.NewPCG(seed, 1))}
				h.run()
			})
		})
	}
}

func (f *frontEnd) hasStripesInFlight() bool {
	f.large.mu.Lock()
	defer f.large.mu.Unlock()
	return len(f.large.inFlight) > 0 && f.admitted() == nil
}
