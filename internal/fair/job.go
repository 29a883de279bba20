package fair

import (
	"cmp"
	"container/list"
	"time"

	"shoal/internal/flow"
	"shoal/internal/project"
)

// An Owner is the job of a request outside projects: its access key if it has one, or else its uid.
type Owner struct {
	Key string
	UID uint32
}

// A jobID has a project or an owner, and not both.
type jobID struct {
	project project.ID
	owner   Owner
}

func jobOf(in project.ID, owner Owner) jobID {
	if in != 0 {
		return jobID{project: in}
	}
	return jobID{owner: owner}
}

// Work is what a request asks of the cluster.
type Work struct {
	Operations int64
	Changes    int64 // those of the operations that change something
	Bytes      int64 // of files, read or written
}

// Work is weighed by the bytes of a long transfer that would slow other jobs as much.
const (
	operationCost = 128 << 10
	changeCost    = 2 * operationCost // besides
)

func (w Work) cost() int64 { return w.Operations*operationCost + max(w.Changes*changeCost, w.Bytes) }

// room is what work takes of the window. Small requests are served in batches, and so
// a job that has many in progress gets more than their cost would say.
func (w Work) room() int64 { return max(w.cost(), leastRoom) }

const leastRoom = operationCost + changeCost

// A job is all that a scheduler knows of one that has lately sent requests.
type job struct {
	id    jobID
	name  string // id, as text
	share project.Share
	// served is the cost of the work that it has been let in for, divided by its weight against the default.
	served     float64
	inProgress int64     // the room of its tickets that have been let in, and have not ended
	waiting    list.List // of *Ticket, the oldest first
	lastSeen   time.Time

	// A job with waiting tickets is either in Scheduler.contenders, or has this timer, which
	// runs until its limits let it go on.
	isContender bool
	limitTimer  *time.Timer
	// heldAt is when its limits were last found to keep a ticket waiting.
	heldAt time.Time

	bytes, operations allowance
}

func (j *job) setShare(share project.Share, now time.Time) {
	j.share = share
	j.bytes.setLimit(float64(share.BytesPerSecond), now)
	j.operations.setLimit(float64(share.OperationsPerSecond), now)
}

// charge counts work against the job, or takes it back if sign is -1.
func (j *job) charge(w Work, sign float64) {
	j.served += sign * float64(w.cost()) * project.DefaultWeight / float64(cmp.Or(j.share.Weight, project.DefaultWeight))
	j.bytes.spend(sign * float64(w.Bytes))
	j.operations.spend(sign * float64(w.Operations))
}

// heldFor returns how long the job's limits will keep its next request waiting.
func (j *job) heldFor(frontends int, now time.Time) time.Duration {
	return max(j.bytes.timeInDebt(frontends, now), j.operations.timeInDebt(frontends, now))
}

// A limit binds while it has lately held a request back. One of under lowBandwidth on this front-end always
// counts as binding, since a crowd of long transfers can take their memory before the first of them is held.
const (
	heldLately   = 2 * project.RefreshPeriod
	lowBandwidth = 128 << 20
)

func (j *job) limit(frontends int, now time.Time) flow.Limit {
	if !j.share.HasLimit() {
		return flow.Limit{}
	}
	isLow := j.bytes.limit != 0 && j.bytes.perSecond(frontends) < lowBandwidth
	return flow.Limit{Project: uint64(j.id.project), IsBinding: isLow || now.Sub(j.heldAt) < heldLately}
}

func (j *job) isIdle() bool { return j.inProgress == 0 && j.waiting.Len() == 0 }

// A contender is a job that waits for room in the window. It keeps its place if the job's charges are corrected.
type contender struct {
	job    *job
	served float64
}

// contenders is a heap, with the least served on top.
type contenders []contender

func (c contenders) Len() int           { return len(c) }
func (c contenders) Less(i, k int) bool { return c[i].served < c[k].served }
func (c contenders) Swap(i, k int)      { c[i], c[k] = c[k], c[i] }
func (c *contenders) Push(x any)        { *c = append(*c, x.(contender)) }

func (c *contenders) Pop() any {
	last := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	return last.job
}
