package fair

import (
	"container/heap"
	"fmt"
	"maps"
	"sync"
	"time"

	"shoal/internal/project"
)

const (
	// A job that has left its share unused may make up for this much of it. So the
	// steps of a light job do not wait for the cost of their predecessors.
	maxCredit = 4 << 20
	// An idle job is forgotten after at least this long.
	jobMemory = 10 * time.Second
)

// Options configure a scheduler.
type Options struct {
	// ShareOf returns a project's weight and limits. It is called for each request, and must not wait.
	ShareOf func(project.ID) project.Share
	// Processors is how many the front-end has.
	Processors int
	// IsBusy reports whether work has queued for the processors since it was last called.
	IsBusy func() bool
}

// A Scheduler decides when the requests of one front-end may go on. A nil one lets all go at once.
type Scheduler struct {
	options Options

	mu         sync.Mutex
	jobs       map[jobID]*job
	prunedAt   time.Time
	contenders contenders
	// clock is the most that a job had been served when it was let in. Newcomers start from there.
	clock float64
	// modest is the job that has last left some of its share unused. If it kept to the window
	// too, its requests would go in small batches, and cost much more.
	modest    *job
	window    window
	guesses   guesses
	frontends int // how many divide each limit
}

// NewScheduler returns a scheduler, which holds no resources while it has no requests.
func NewScheduler(o Options) *Scheduler {
	return &Scheduler{options: o, jobs: map[jobID]*job{}, frontends: 1}
}

// find returns a job, with the share that its project has now.
func (s *Scheduler) find(id jobID, now time.Time) *job {
	if now.Sub(s.prunedAt) > jobMemory {
		s.prunedAt = now
		maps.DeleteFunc(s.jobs, func(_ jobID, j *job) bool {
			return j.isIdle() && now.Sub(j.lastSeen) > jobMemory && j.heldFor(s.frontends, now) == 0
		})
	}
	j := s.jobs[id]
	if j == nil {
		j = &job{id: id, name: fmt.Sprint(id)}
		s.jobs[id] = j
	}
	if id.project != 0 {
		j.setShare(s.options.ShareOf(id.project), now)
	}
	if j.waiting.Len() == 0 && j.served < s.clock-maxCredit {
		j.served = s.clock - maxCredit
		s.modest = j
	}
	if s.modest == nil || now.Sub(s.modest.lastSeen) > sharedFor {
		s.modest = j
	}
	j.lastSeen = now
	return j
}

// enqueue lets a ticket in, or puts it at the back of its job's queue.
func (s *Scheduler) enqueue(t *Ticket, in project.ID, now time.Time) {
	j := s.find(jobOf(in, t.request.Owner), now)
	t.job = j
	s.noteArrival(j, now)
	isFirst := j.waiting.Len() == 0 && j.heldFor(s.frontends, now) == 0
	hasRoom := j.inProgress == 0 || (len(s.contenders) == 0 && s.window.hasRoom())
	if isFirst && hasRoom {
		s.letIn(t)
		return
	}
	t.place = j.waiting.PushBack(t)
	t.queuedAt = now
	t.called = make(chan struct{})
	s.contend(j, now)
	for j == s.modest && j.isContender && s.window.canStretch() {
		s.letNextIn(now)
	}
	s.dispatch(now)
}

func (s *Scheduler) letIn(t *Ticket) {
	j := t.job
	s.clock = max(s.clock, j.served)
	j.charge(t.work, 1)
	j.inProgress += t.work.room()
	s.window.inProgress += t.work.room()
}

// contend sees to it that a job which has waiting tickets will get its turn.
func (s *Scheduler) contend(j *job, now time.Time) {
	if j.isContender || j.waiting.Len() == 0 {
		return
	}
	wait := j.heldFor(s.frontends, now)
	if wait == 0 {
		j.isContender = true
		heap.Push(&s.contenders, contender{j, j.served})
		return
	}
	j.heldAt = now
	wait = min(wait, project.RefreshPeriod) // The limit may be raised.
	if j.limitTimer == nil {
		j.limitTimer = time.AfterFunc(wait, func() { s.reconsider(j) })
	} else {
		j.limitTimer.Reset(wait)
	}
}

// reconsider is for a job whose limits may now let it go on.
func (s *Scheduler) reconsider(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	j.setShare(s.options.ShareOf(j.id.project), now)
	j.served = max(j.served, s.clock-maxCredit)
	s.contend(j, now)
	s.dispatch(now)
}

// dispatch lets tickets in while the window has room.
func (s *Scheduler) dispatch(now time.Time) {
	for len(s.contenders) > 0 && s.window.hasRoom() {
		s.letNextIn(now)
	}
}

// letNextIn lets in the oldest ticket of the contender that has been served least.
func (s *Scheduler) letNextIn(now time.Time) {
	j := heap.Pop(&s.contenders).(*job)
	j.isContender = false
	if j.waiting.Len() == 0 {
		return // Its clients have given up.
	}
	t := j.waiting.Front().Value.(*Ticket)
	t.leaveQueue(now)
	s.letIn(t)
	s.contend(j, now)
}
