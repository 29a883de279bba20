package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fs"
	"shoal/internal/replica"
	"shoal/internal/txn"
)

func readReplicas(ctx context.Context, db *txn.DB) []replica.Replica {
	// Damage to these records must not hide the state of the data.
	replicas, _ := replica.Schedules(ctx, db)
	return replicas
}

// A ReplicaReport is a schedule of copies, and how it is going. It has no secrets.
type ReplicaReport struct {
	Project      string  `json:"project"`
	URL          string  `json:"url"`
	Endpoint     string  `json:"endpoint"`
	EverySeconds float64 `json:"every_seconds"`
	Keep         int     `json:"keep"`
	// Newest is when the snapshot of the newest copy was made.
	Newest time.Time `json:"newest,omitzero"`
	// State is ok, copying, failing or behind.
	State   string `json:"state"`
	Failure string `json:"failure,omitempty"`
}

const replicaIsBehind, replicaIsFailing = "behind", "failing"

// ReportReplicas describes replicas to an operator. It leaves out those whose projects have gone.
func ReportReplicas(replicas []replica.Replica, projects []fs.Project, now time.Time) (reports []ReplicaReport) {
	for _, r := range replicas {
		i := slices.IndexFunc(projects, func(p fs.Project) bool { return fs.Ino(p.ID) == r.Top })
		if i < 0 {
			continue
		}
		state := "ok"
		switch {
		case r.IsBehind(now):
			state = replicaIsBehind
		case r.Failure != "":
			state = replicaIsFailing
		case r.Runner != 0:
			state = "copying"
		}
		reports = append(reports, ReplicaReport{projects[i].Path, r.URL, r.Endpoint, r.Every.Seconds(), r.Keep, r.Newest, state, r.Failure})
	}
	return reports
}

func (a *assessment) judgeReplicas() {
	if a.contents == nil {
		return
	}
	a.Replicas = ReportReplicas(a.contents.replicas, a.contents.projects, a.Now)
	inState := map[string][]string{}
	for _, r := range a.Replicas {
		inState[r.State] = append(inState[r.State], fmt.Sprintf("%q at %q", r.Project, r.URL))
	}
	a.reportAll(ReplicaBehind, Notice, "scheduled copies are more than a period late: %s", inState[replicaIsBehind])
	a.reportAll(ReplicaFailing, Notice, "the last run of a schedule of copies has failed: %s", inState[replicaIsFailing])
}
