package frontend

import (
	"shoal/internal/cluster"
	"shoal/internal/shed"
)

// fellows exchanges loads with the other front-ends, by a session's heartbeats.
type fellows struct{ session *cluster.Session }

func (f fellows) Tell(l shed.Load) { f.session.SetLoad(cluster.Load(l)) }

func (f fellows) Reports() (reports []shed.Report) {
	for _, p := range f.session.PeerLoads() {
		reports = append(reports, shed.Report{Load: shed.Load(p.Load), Age: p.Age})
	}
	return reports
}
