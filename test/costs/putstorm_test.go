package costs

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"shoal/internal/cluster/clustertest"
)

// inCrowd has so many writers on each front-end take some turns, and returns the ops that a turn has cost on average.
func (s *scene) inCrowd(writersEach, turns int, turn func(c *client, writer, turn int)) (ops float64) {
	for _, c := range s.frontends {
		c.meter.take()
	}
	var writers sync.WaitGroup
	for writer := range writersEach * len(s.frontends) {
		writers.Go(func() {
			for i := range turns {
				turn(s.frontends[writer%len(s.frontends)], writer, i)
			}
		})
	}
	writers.Wait()
	all := float64(writersEach * len(s.frontends) * turns)
	for _, c := range s.frontends {
		ops += float64(c.meter.take().ops) / all
	}
	return ops
}

// The first puts fill the directory's leaf with claims. It must become wide all the same, and the later ones must claim nothing.
func TestAStormOfPutsIntoANewDirectory(t *testing.T) {
	const maxOps = 60 // They take about 30.
	withScene(t, clustertest.Options{Enclosures: 4}, 24, func(s *scene) {
		s.inCrowd(1, 1, func(c *client, _, _ int) { c.Must(c.FS.MakeBoundaries(c.Context())) })
		put := func(c *client, _, _ int) { c.put(fmt.Sprint("new/", c.newName()), 0) }
		if ops := s.inCrowd(16, 2, put); ops > maxOps {
			s.Errorf("the first puts took %.1f ops each; the limit is %d", ops, maxOps)
		}
		s.inCrowd(1, 1, put) // Every front-end has now seen the listing.
		before := claims(s)
		s.inCrowd(4, 4, put)
		if claimed := claims(s) - before; claimed > 0 {
			s.Errorf("%.0f of the later puts have claimed their records", claimed)
		}
	})
}

func claims(s *scene) float64 {
	families, err := prometheus.DefaultGatherer.Gather()
	s.Must(err)
	i := slices.IndexFunc(families, func(f *dto.MetricFamily) bool { return f.GetName() == "shoal_txn_claims_total" })
	return families[i].Metric[0].GetCounter().GetValue()
}
