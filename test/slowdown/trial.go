package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/bench"
	"shoal/internal/local"
	"shoal/internal/pace"
)

var workloads = map[string]string{
	"train":    "train --size 640MiB --writers 200 --rounds 3 --interval 500ms --files 1000 --shards 4",
	"metadata": "metadata --files 2000 --workers 128 --duration 11s",
	"creates":  "creates --writers 500 --kinds rank --spreads one --duration 11s",
}

const (
	// A fault strikes the second checkpoint, soon after it has begun.
	struckRound          = 2
	checkpointFaultAfter = 100 * time.Millisecond
	checkpointFaultLasts = 15 * time.Second

	// In a storm of small requests, it strikes once their rate has been measured.
	stormFaultAfter = 3500 * time.Millisecond
	stormFaultLasts = 7 * time.Second
	stormBaseline   = 1500 * time.Millisecond

	// statusAfter is how long into a fault status is asked.
	statusAfter = 3 * time.Second
)

// A trial is one fault under one load.
type trial struct {
	*local.Cluster
	binary string
	fault  fault

	struckAt time.Time
	problems []string // the codes that status gave meanwhile
	remark   string   // from the fault itself
}

func (t *trial) run(ctx context.Context, load *exec.Cmd) (string, error) {
	var output bytes.Buffer
	load.Stdout = &output
	progress, err := load.StderrPipe()
	if err != nil {
		return "", err
	}
	if err := load.Start(); err != nil {
		return "", err
	}
	ctx, endFault := context.WithCancel(ctx)
	defer endFault()
	var striking errgroup.Group
	if *workload != "train" {
		striking.Go(func() error { return t.strike(ctx, stormFaultAfter, stormFaultLasts) })
	}
	var lastLine string
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		lastLine = lines.Text()
		if strings.HasPrefix(lastLine, fmt.Sprint("checkpoint ", struckRound, " of")) && strings.HasSuffix(lastLine, "started") {
			striking.Go(func() error { return t.strike(ctx, checkpointFaultAfter, checkpointFaultLasts) })
		}
	}
	err = load.Wait()
	endFault()
	if err := striking.Wait(); err != nil {
		return "", err
	}
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, lastLine)
	}
	var result bench.Result
	if err := json.Unmarshal(output.Bytes(), &result); err != nil {
		return "", err
	}
	return strings.TrimSpace(fmt.Sprint(t.summarize(result), " ", t.remark, strings.Join(t.problems, ","))), nil
}

func (t *trial) strike(ctx context.Context, after, lasts time.Duration) error {
	if err := pace.Sleep(ctx, after); err != nil {
		return fmt.Errorf("the load ended before the fault: %w", err)
	}
	t.struckAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	var both errgroup.Group
	both.Go(func() error { return t.fault(ctx, t) })
	if pace.Sleep(ctx, statusAfter) == nil {
		t.askStatus()
	}
	return both.Wait()
}

func (t *trial) askStatus() {
	out, _ := exec.Command(t.binary, "status", "--json", "--cluster", t.Path).Output() // It fails unless the cluster is healthy.
	var status struct{ Problems []struct{ Code string } }
	if json.Unmarshal(out, &status) != nil {
		t.problems = []string{"no status"}
	}
	for _, p := range status.Problems {
		if p.Code != "REDUNDANCY_REDUCED" { // That follows from most of the others.
			t.problems = append(t.problems, p.Code)
		}
	}
}

func (t *trial) summarize(r bench.Result) string {
	if *workload == "train" {
		var stalls, restores, deletes []float64
		for _, round := range r.Rounds {
			stalls = append(stalls, round.Stall)
			restores = append(restores, round.Restore)
			deletes = append(deletes, round.Delete)
		}
		return fmt.Sprintf("stalls %.2f, restores %.1f, deletes %.1f", stalls, restores, deletes)
	}
	struck := t.struckAt.Sub(r.Started)
	before := meanRate(r.Timeline, struck-stormBaseline, struck)
	during := meanRate(r.Timeline, struck, struck+stormFaultLasts)
	return fmt.Sprintf("%.0f ops/s, %.0f%% of %.0f", during, 100*during/before, before)
}

func meanRate(timeline []bench.Point, from, to time.Duration) float64 {
	var sum, points float64
	for _, p := range timeline {
		if from.Seconds() < p.Seconds && p.Seconds <= to.Seconds() {
			sum += p.OpsPerSecond
			points++
		}
	}
	return sum / points
}
