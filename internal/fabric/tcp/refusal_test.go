package tcp_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
)

func TestALinkWaitsOutNoSilenceOnceBothServersRefuse(t *testing.T) {
	for name, kill := range map[string]func(*rig){
		"the enclosure": func(r *rig) { r.enclosure.Kill() },
		"its servers": func(r *rig) {
			r.servers[0].Kill()
			r.servers[1].Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := smallRig(t, false)
			var silence atomic.Int64
			link := r.dial(tcp.Options{Key: key, OnSilence: func(length time.Duration) { silence.Store(int64(length)) }})
			defer link.Close()
			if err := fabrictest.Do(link, new(fabric.Op)); err != nil {
				t.Fatal(err)
			}
			kill(r)
			silence.Store(0)
			err := fabrictest.Do(link, new(fabric.Op))
			if waited := time.Duration(silence.Load()); !errors.Is(err, fabric.ErrUnreachable) || waited >= time.Second {
				t.Errorf("got %v, after a silence of %v", err, waited)
			}
		})
	}
}

func TestServersThatRefuseInTurnFailNoOp(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	for turn := range 4 {
		r.servers[turn%2].Kill()
		for range 30 { // until the pauses between attempts have grown
			if err := fabrictest.Do(link, new(fabric.Op)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		r.servers[turn%2].Restart()
	}
}

func TestALinkLeavesAnEnclosureTimeToRestart(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	if err := fabrictest.Do(link, new(fabric.Op)); err != nil {
		t.Fatal(err)
	}
	killed := time.Now()
	r.enclosure.Kill()
	if err := fabrictest.Do(link, new(fabric.Op)); time.Since(killed) < 300*time.Millisecond {
		t.Errorf("got %v after only %v", err, time.Since(killed))
	}
}
