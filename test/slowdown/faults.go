package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/local"
	"shoal/internal/pace"
)

// A fault lasts until ctx ends, unless it is for good.
type fault func(ctx context.Context, t *trial) error

// victim is the enclosure or the front-end that is struck.
const victim = 2

func theEnclosure(t *trial) *local.Node { return t.Enclosures[victim] }
func theServer(t *trial) *local.Node    { return t.Servers[victim][0] }
func theFrontend(t *trial) *local.Node  { return t.Frontends[victim%len(t.Frontends)] }

var faults = map[string]fault{
	"none":                        func(context.Context, *trial) error { return nil },
	"cuts":                        makeCuts,
	"enclosure-killed":            kill(theEnclosure),
	"enclosure-frozen":            stutter(theEnclosure, time.Hour, 0),
	"enclosure-stutters":          stutter(theEnclosure, 450*time.Millisecond, 50*time.Millisecond),
	"enclosure-starved":           stutter(theEnclosure, 90*time.Millisecond, 10*time.Millisecond),
	"enclosure-flaps":             stutter(theEnclosure, 1500*time.Millisecond, 500*time.Millisecond),
	"enclosure-throttled":         throttle(2, "100mbit", inbound, outbound),
	"enclosure-throttled-inbound": throttle(2, "100mbit", inbound),
	"disk-crawls":                 delaySyncs(800 * time.Millisecond),
	"disk-nearly-hangs":           delaySyncs(3 * time.Second),
	"outage":                      outage,
	"server-frozen":               stutter(theServer, time.Hour, 0),
	"server-throttled":            throttle(1, "20mbit", inbound, outbound),
	"frontend-stutters":           stutter(theFrontend, 450*time.Millisecond, 50*time.Millisecond),
}

func kill(node func(*trial) *local.Node) fault {
	return func(_ context.Context, t *trial) error {
		node(t).Kill()
		return nil
	}
}

// outage kills every enclosure, and starts them again after a second.
func outage(ctx context.Context, t *trial) error {
	var all errgroup.Group
	for _, e := range t.Enclosures {
		all.Go(func() error {
			e.Kill()
			time.Sleep(time.Second)
			return e.Start(ctx)
		})
	}
	return all.Wait()
}

func stutter(node func(*trial) *local.Node, stopped, running time.Duration) fault {
	return func(ctx context.Context, t *trial) error {
		node(t).Stutter(ctx, stopped, running)
		return nil
	}
}

// delaySyncs holds back each sync of the enclosure's drives. It needs strace.
func delaySyncs(delay time.Duration) fault {
	return func(ctx context.Context, t *trial) error {
		strace := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(theEnclosure(t).PID()),
			"-e", "trace=fdatasync", "-e", fmt.Sprint("inject=fdatasync:delay_enter=", delay.Microseconds()))
		if out, err := strace.CombinedOutput(); ctx.Err() == nil {
			return fmt.Errorf("strace has ended: %v: %s", err, out)
		}
		return nil
	}
}

// The directions of a server's link, as tc matches them.
const (
	inbound  = "dport"
	outbound = "sport"
)

// throttle has some of the enclosure's servers share a slow link, which loses nothing.
func throttle(servers int, rate string, directions ...string) fault {
	return func(ctx context.Context, t *trial) error {
		_ = trafficControl("qdisc del dev lo root") // There is none, unless an earlier trial has left it.
		limit := []string{"qdisc add dev lo root handle 1: htb direct_qlen 100000"}
		var lift []string
		for i, direction := range directions {
			class := fmt.Sprint("1:", i+1)
			limit = append(limit,
				"class add dev lo parent 1: classid "+class+" htb rate 20gbit burst 4mb cburst 4mb quantum 65536",
				"qdisc add dev lo parent "+class+" tbf rate "+rate+" burst 256kb limit 64mb")
			for _, server := range t.File.Enclosures[victim].Servers[:servers] {
				port := netip.MustParseAddrPort(server.Addr).Port()
				limit = append(limit, fmt.Sprintf("filter add dev lo parent 1: protocol ip u32 match ip %s %d 0xffff flowid %s", direction, port, class))
			}
			lift = append(lift, "qdisc change dev lo parent "+class+" tbf rate 20gbit burst 16mb limit 64mb")
		}
		if err := trafficControl(limit...); err != nil {
			return err
		}
		<-ctx.Done()
		return trafficControl(lift...)
	}
}

func trafficControl(commands ...string) error {
	tc := exec.Command("tc", "-batch", "-")
	tc.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := tc.CombinedOutput(); err != nil {
		return fmt.Errorf("tc: %w: %s", err, out)
	}
	return nil
}

// makeCuts is no fault: it makes the cut of a snapshot twice a second.
func makeCuts(ctx context.Context, t *trial) error {
	key, err := clusterfile.ReadKey(t.File.KeyFile)
	if err != nil {
		return err
	}
	o := cluster.Options{Seeds: t.File.Seeds, Observer: true, Logger: slog.New(slog.DiscardHandler)}
	s, err := cluster.Join(ctx, tcp.New(tcp.Options{Key: key}), o)
	if err != nil {
		return err
	}
	defer s.Close()
	var took []time.Duration
	for ctx.Err() == nil {
		began := time.Now()
		if _, err := s.MakeCut(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		took = append(took, time.Since(began).Round(time.Millisecond))
		slices.Sort(took)
		t.remark = fmt.Sprintf("(%d cuts, median %v, slowest %v) ", len(took), took[len(took)/2], took[len(took)-1])
		_ = pace.Sleep(ctx, 500*time.Millisecond)
	}
	return nil
}
