package bench

import (
	"encoding/json"
	"errors"
	"io"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"shoal/internal/bench/table"
	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/test/testtier"
)

func tabledTrain() *Train {
	w := tinyTrain().(*Train)
	w.Table, w.RelayTime, w.Rounds = true, 20*moment, 1
	return w
}

func TestTableOfAnotherServerSaysWhatItLacks(t *testing.T) {
	result, errs := runTeam(t, newMemoryStore(lies{}), 3, func() Workload { return tabledTrain() })
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	got := result.Table
	if got.Limit != nil || len(got.Missing) != 1 || !strings.Contains(got.Missing[0], "names no relays") || len(got.Phases) != 2 {
		t.Fatalf("got %+v", got)
	}
	if save := got.Phases[0]; save.Name != "save 1" || save.Clients.Last != save.Workers.Last || save.Workers.Half <= 0 {
		t.Errorf("got %+v", save)
	}
	if _, err := json.Marshal(result); err != nil || result.Print(io.Discard) != nil {
		t.Errorf("unusable result %+v: %v", result, err)
	}
}

func TestTableNamesAFrozenFrontend(t *testing.T) {
	testtier.Long(t)
	cluster := localtest.Start(t, local.Options{})
	victim := cluster.File.Frontends[1]
	for _, protocol := range []string{NFS, S3} {
		t.Run(protocol, func(t *testing.T) {
			o, w := DefaultOptions(), tabledTrain()
			o.Cluster, o.Protocol, o.Timeout = cluster.File, protocol, time.Minute
			w.Writers, w.Size, w.Readers, w.RelayTime = 12, 12<<20, 0, time.Second
			var thaw sync.WaitGroup
			defer thaw.Wait()
			o.Log = tripwire{"started", func() {
				syscall.Kill(victim.PID, syscall.SIGSTOP)
				thaw.Go(func() { time.Sleep(3 * time.Second); syscall.Kill(victim.PID, syscall.SIGCONT) })
			}}
			result, err := Run(t.Context(), o, w)
			if err != nil {
				t.Fatal(err)
			}
			save := result.Table.Phases[0]
			if v := save.Verdict; v.Cause != table.Fault || v.Nodes[0] != victim.Name {
				t.Errorf("got the verdict %+v", v)
			}
			if len(save.Machines) != 3 || save.Requests[0].Kind != "transfers" || result.Table.Limit == nil || save.Limit <= 0 {
				t.Errorf("something is missing from %+v", result.Table)
			}
			var megabytes float64
			for _, rate := range save.Throughput.MBPerSecond {
				megabytes += rate * save.Throughput.StepSeconds
			}
			if want := float64(result.Rounds[0].Bytes) / 1e6; math.Abs(megabytes-want) > 1e-6 {
				t.Errorf("the drawing has %v MB of %v", megabytes, want)
			}
		})
	}
}
