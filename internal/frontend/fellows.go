package frontend

import (
	"net"

	"shoal/internal/cluster"
	"shoal/internal/floating"
	"shoal/internal/flow"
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

// isSparedMoves reports whether a connection keeps its floating address from being handed over.
func (f *frontend) isSparedMoves(c floating.Conn) bool {
	if c.LocalAddr().(*net.TCPAddr).Port == f.S3.Addr().(*net.TCPAddr).Port {
		return true
	}
	listed, isListed := c.(*flow.Conn)
	return !f.ShedsForcibly && !(isListed && listed.Shed.SurvivesMove())
}
