package bench

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const moment = 30 * time.Millisecond

func tinyCorpus() Corpus { return Corpus{Files: 30, FileSize: 500, Shards: 2, ShardSize: 3000} }

func tinyTrain() Workload {
	return &Train{
		Corpus: tinyCorpus(), Readers: 8, SampleRate: 1000, StreamRate: 300_000,
		Writers: 7, Size: 100_000, SmallFiles: 2, Rounds: 3, Retain: 1, Interval: moment,
	}
}

func tinyCreates() Workload {
	w := DefaultCreates()
	w.Writers, w.Files = 7, 50
	w.Kinds = append(w.Kinds, Random)
	w.Spreads = append(w.Spreads, SharedDirs)
	w.Dirs = 3
	return w
}

func tinyRead() Workload {
	w := DefaultRead()
	w.Corpus, w.Readers, w.Once = tinyCorpus(), 4, true
	return w
}

func tinyMetadata() Workload {
	return &Metadata{Corpus: Corpus{Files: 1100, FileSize: 8}, Workers: 4, Duration: moment, Zipf: 0.99, Writes: 0.3, Baseline: true}
}

func tinyOverwrite() Workload {
	return &Overwrite{Layouts: []string{Separate, Shared}, Writers: 3, RangeSize: 128, BlockSize: 64, Duration: 5 * moment}
}

func tinyReplace() Workload { return &Replace{Writers: 3, FileSize: 64, Duration: moment} }

// runTeam returns the leader's result, and every machine's error.
func runTeam(t *testing.T, s *memoryStore, machines int, workload func() Workload) (*Result, []error) {
	results, errs := make([]*Result, machines), make([]error, machines)
	var team sync.WaitGroup
	for i := range machines {
		o := DefaultOptions()
		o.Clients, o.ClientIndex, o.RunID, o.Timeline = machines, i, "test", true
		team.Go(func() { results[i], errs[i] = execute(t.Context(), o, workload(), 3, s.connect) })
	}
	team.Wait()
	return results[0], errs
}

func TestWorkloadsPassAndCleanUp(t *testing.T) {
	for _, c := range []struct {
		workload func() Workload
		phase    string
		ops      int64 // in that phase, on all machines together
	}{
		{tinyTrain, "save 3", 21},
		{tinyCreates, "increasing, one: delete", 50},
		{tinyRead, "read samples", 30},
		{tinyMetadata, "write small files", 1100},
		{tinyOverwrite, "", 0},
		{tinyReplace, "", 0},
	} {
		for name, machines := range map[string]int{"alone": 1, "in a team": 3} {
			t.Run(c.workload().name()+" "+name, func(t *testing.T) {
				s := newMemoryStore(lies{})
				result, errs := runTeam(t, s, machines, c.workload)
				if err := errors.Join(errs...); err != nil {
					t.Fatal(err)
				}
				var ops int64
				for _, phase := range result.Phases {
					if phase.Name == c.phase {
						ops = phase.Ops
					}
				}
				if ops != c.ops {
					t.Errorf("phase %q has %d operations, want %d", c.phase, ops, c.ops)
				}
				if _, err := json.Marshal(result); err != nil || len(result.Summary) == 0 || result.Print(io.Discard) != nil {
					t.Errorf("unusable result %+v: %v", result, err)
				}
				if len(s.files)+len(s.dirs) > 0 {
					t.Errorf("left %d files, and the directories %v", len(s.files), s.dirs)
				}
			})
		}
	}
}

func changeData(of string, change func([]byte) []byte) lies {
	return lies{data: func(path string, data []byte) []byte {
		if strings.Contains(path, of) {
			return change(data)
		}
		return data
	}}
}

func flipLastBit(of string) lies {
	return changeData(of, func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
}

func changeListing(of string, change func([]entry) []entry) lies {
	return lies{listing: func(dir string, entries []entry) []entry {
		if strings.Contains(dir, of) {
			return change(entries)
		}
		return entries
	}}
}

func dropOne(e []entry) []entry   { return e[1:] }
func repeatOne(e []entry) []entry { return append(e, e[0]) }
func inventOne(e []entry) []entry { return append(e, entry{name: "ghost"}) }
func resizeOne(e []entry) []entry { e[0].size++; return e }

func TestLiesAreNoticed(t *testing.T) {
	ignoreChanges := func(of string) lies {
		return lies{ignore: func(path string, exists bool) bool { return exists && strings.Contains(path, of) }}
	}
	for name, c := range map[string]struct {
		workload func() Workload
		lies     lies
	}{
		"bit in a checkpoint":                 {tinyTrain, flipLastBit("checkpoint-0002/rank00006.shard")},
		"bit in a manifest":                   {tinyTrain, flipLastBit("0003/manifest")},
		"bit under the read load":             {tinyTrain, flipLastBit("sample-")},
		"bit in a sample":                     {tinyRead, flipLastBit("sample-00000017")},
		"bit in a shard":                      {tinyRead, flipLastBit("shard-00001")},
		"bit in a renamed file":               {tinyCreates, flipLastBit("rename-many/00004/rank00004-0000003")},
		"short file":                          {tinyTrain, changeData(".state1", func(d []byte) []byte { return d[:len(d)-1] })},
		"wrong size in a lookup":              {tinyMetadata, changeData("sample-", func(d []byte) []byte { return append(d, 0) })},
		"missing entry":                       {tinyCreates, changeListing("increasing-one", dropOne)},
		"missing entry among many":            {tinyCreates, changeListing("rank-many/00005", dropOne)},
		"missing entry in a shared directory": {tinyCreates, changeListing("random-shared/00002", dropOne)},
		"missing shard":                       {tinyTrain, changeListing("checkpoint-0003", dropOne)},
		"missing sample":                      {tinyMetadata, changeListing("corpus/00001", dropOne)},
		"repeated entry":                      {tinyCreates, changeListing("rank-one", repeatOne)},
		"extra entry":                         {tinyCreates, changeListing("rank-one", inventOne)},
		"wrong size in a listing":             {tinyCreates, changeListing("rename-one", resizeOne)},
		"lost create":                         {tinyCreates, lies{ignore: func(path string, _ bool) bool { return strings.HasSuffix(path, "00002-0000001") }}},
		"lost delete":                         {tinyCreates, ignoreChanges("00002-0000001")},
		"lost overwrite":                      {tinyOverwrite, ignoreChanges("/shared/")},
		"lost replacement":                    {tinyReplace, ignoreChanges("/latest")},
	} {
		t.Run(name, func(t *testing.T) {
			// Some workloads run for a fixed time. On the real clock of a busy machine,
			// that could pass before they had asked anything.
			synctest.Test(t, func(t *testing.T) {
				s := newMemoryStore(c.lies)
				s.latency = moment / 100
				if _, errs := runTeam(t, s, 1, c.workload); !errors.Is(errs[0], ErrWrongAnswer) {
					t.Errorf("got %v, want a wrong answer", errs[0])
				}
				if len(s.files) == 0 {
					t.Error("the evidence was deleted")
				}
			})
		})
	}
}

func TestOneFailureStopsTheWholeTeam(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, errs := runTeam(t, newMemoryStore(flipLastBit("rank00004.shard")), 3, tinyTrain)
		for i, err := range errs {
			if err == nil || !strings.Contains(err.Error(), "wrong answer") {
				t.Errorf("client %d: %v", i, err)
			}
		}
	})
}

func TestAbsentMachineEndsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := DefaultOptions()
		o.Clients, o.RunID, o.Wait = 2, "test", 5*time.Second
		s := newMemoryStore(lies{})
		for _, want := range []string{"client 1 did not come", "choose another --run-id"} {
			if _, err := execute(t.Context(), o, tinyRead(), 1, s.connect); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
	})
}

func TestKeptCorpusIsReused(t *testing.T) {
	s := newMemoryStore(lies{})
	for i, files := range []int{30, 5} {
		w := tinyRead().(*Read)
		w.Corpus.Name, w.Corpus.Files = "kept", files
		result, errs := runTeam(t, s, 1, func() Workload { return w })
		if errs[0] != nil {
			t.Fatal(errs[0])
		}
		if wrote := result.Phases[0].Name == "write small files"; wrote != (i == 0) || w.Corpus.Files != 30 {
			t.Errorf("run %d began with %q, on %d files", i, result.Phases[0].Name, w.Corpus.Files)
		}
	}
}

// A closed loop would show two slow reads among hundreds, and a p50 of nothing.
func TestStalledReadsCountFromWhenTheyWereDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := time.Now().Add(900 * time.Millisecond)
		s := newMemoryStore(changeData("sample-", func(data []byte) []byte {
			time.Sleep(time.Until(thaw))
			return data
		}))
		w := tinyTrain().(*Train)
		w.Readers, w.Rounds, w.Interval = 3, 1, time.Second-time.Microsecond
		result, errs := runTeam(t, s, 1, func() Workload { return w })
		if errs[0] != nil {
			t.Fatal(errs[0])
		}
		for _, phase := range result.Phases {
			if phase.Name == "reads before" && phase.Ops == 1000 && 390 < phase.Latency.P50 && phase.Latency.P50 < 410 {
				return
			}
		}
		t.Errorf("want 1000 reads with a p50 of 400 ms, in %+v", result.Phases)
	})
}

func TestATeamBeginsNoRoundAfterItsTime(t *testing.T) {
	result, errs := runTeam(t, newMemoryStore(lies{}), 3, func() Workload {
		w := tinyTrain().(*Train)
		w.RoundsFor = w.Interval / 2
		return w
	})
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	if len(result.Rounds) != 1 {
		t.Errorf("it ran %d rounds, though the first outlasted the time", len(result.Rounds))
	}
}
