package bench

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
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
	return &Creates{Kinds: []string{ByRank}, Spreads: []string{OneDir}, Writers: 7, Files: 50, Duration: moment, FileSize: 100}
}

func TestAgainstShoal(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	for _, protocol := range []string{NFS, S3} {
		o := DefaultOptions()
		o.Cluster, o.Protocol, o.PartSize = cluster.File, protocol, minPartSize

		t.Run(protocol+" in a team", func(t *testing.T) {
			for _, workload := range []func() Workload{oneStorm, tinyOverwrite} {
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
				if got := results[0].Summary; workload().name() == "creates" && (got["rank_nfs_page_ms"] == 0 || got["rank_s3_page_ms"] == 0) {
					t.Errorf("not listed over both protocols: %v", got)
				}
			}
		})

		t.Run(protocol+" while a front-end dies", func(t *testing.T) {
			victim, w := cluster.Frontends[0], DefaultTrain()
			w.Corpus, w.SampleRate, w.StreamRate = tinyCorpus(), 50, 30_000
			w.Writers, w.Size, w.Rounds, w.Interval = 4, 40<<20, 2, moment
			var killer sync.WaitGroup
			o.Log = tripwire{"checkpoint 1 of 2 started", func() {
				killer.Go(func() { time.Sleep(moment); victim.Kill() })
			}}
			result, err := Run(t.Context(), o, w)
			killer.Wait()
			if err := errors.Join(err, victim.Start(t.Context())); err != nil {
				t.Fatal(err)
			}
			if result.Retries == 0 {
				t.Error("no client met the dead front-end")
			}
		})
	}
}
