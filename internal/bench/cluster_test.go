package bench

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/test/testtier"
)

// A tripwire is a log that acts when a line contains its text.
type tripwire struct {
	text string
	act  func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.act()
	}
	return len(line), nil
}

func oneStorm() Workload {
	return &Creates{Kinds: []string{ByRank}, Spreads: []string{OneDir, SharedDirs}, Writers: 7, Dirs: 3, Files: 50, Duration: moment, FileSize: 100}
}

func TestAgainstShoal(t *testing.T) {
	testtier.Heavy(t)
	cluster := localtest.Start(t, local.Options{})
	t.Run("as a mount", func(t *testing.T) {
		o := DefaultOptions()
		o.Cluster = cluster.File
		o.AsMount = true
		for _, workload := range []Workload{oneStorm(), tinyReplace()} {
			if _, err := Run(t.Context(), o, workload); err != nil {
				t.Fatal(err)
			}
		}
	})
	for _, protocol := range []string{NFS, S3} {
		o := DefaultOptions()
		o.Cluster, o.Protocol, o.PartSize = cluster.File, protocol, minPartSize

		t.Run(protocol+" in a team", func(t *testing.T) {
			for _, workload := range []func() Workload{oneStorm, tinyOverwrite, tinyReplace} {
				var results [2]*Result
				var errs [2]error
				var team sync.WaitGroup
				for i := range results {
					o := o
					o.Clients, o.ClientIndex, o.RunID = len(results), i, protocol+"-"+workload().name()
					team.Go(func() { results[i], errs[i] = Run(t.Context(), o, workload()) })
				}
				team.Wait()
				if err := errors.Join(errs[:]...); err != nil {
					t.Fatal(err)
				}
				if workload().name() != "creates" {
					continue
				}
				for _, figure := range []string{"page_ms", "list_s", "list_emptied_s"} {
					if got := results[0].Summary; got["rank_nfs_"+figure] == 0 || got["rank_s3_"+figure] == 0 {
						t.Errorf("no %s over both protocols: %v", figure, got)
					}
				}
			}
		})

		t.Run(protocol+" from one client", func(t *testing.T) {
			o := o
			o.WriteSize = 64 << 10
			result, err := Run(t.Context(), o, &Single{Size: 6<<20 + 1})
			if err != nil {
				t.Fatal(err)
			}
			// Once a front-end has been restarted, the cluster file no longer has its id.
			if protocol != NFS {
				return
			}
			for _, node := range []string{"frontend", "server", "enclosure"} {
				if result.Summary["write_"+node+"_cpu_s_per_gb"] <= 0 {
					t.Errorf("no CPU is reported for each %s: %v", node, result.Summary)
				}
			}
		})

		t.Run(protocol+" while a front-end dies", func(t *testing.T) {
			victim, w := cluster.Frontends[0], DefaultTrain()
			w.Corpus, w.SampleRate, w.StreamRate = tinyCorpus(), 50, 30_000
			w.Writers, w.Size, w.Rounds, w.Interval = 4, 40<<20, 2, moment
			w.Settle = moment
			var killer sync.WaitGroup
			o.Log = tripwire{"checkpoint 1 of 2 started", func() {
				killer.Go(func() { time.Sleep(moment); victim.Kill() })
			}}
			result, err := Run(t.Context(), o, w)
			killer.Wait()
			if err := errors.Join(err, victim.Start(t.Context())); err != nil {
				t.Fatal(err)
			}
			if live := result.Summary["live_mb"] * 1e6; live < 40<<20 || live > 41<<20 {
				t.Errorf("%.0f bytes are said to be live, with one checkpoint of 40 MiB left", live)
			}
			if result.Retries == 0 {
				t.Error("no client met the dead front-end")
			}
		})
	}
}
