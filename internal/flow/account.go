package flow

// A request that waits for its project's limit keeps its memory for as long as the limit likes, and
// cannot give it back half-way. So the project is the client of the budget, however many
// addresses and keys it has. And while its limit binds, it gets only a part of each share:
//
//   - All such projects together leave a quarter of the share to everybody else.
//   - Each of them leaves as much of the rest free as it holds, for the next.
//
// That costs the project nothing, since it is its limit that sets its pace.

// A Limit tells the budget about the limit of a request's project. The zero Limit is for none.
type Limit struct {
	Project uint64
	// IsBinding says that the limit is likely to keep the request waiting.
	IsBinding bool
}

// An Account is where a holder's memory is counted. Memory must be released to an equal one.
type Account struct {
	holder *Holder
	limit  Limit
}

// Under returns the account of a request in a project with the given limit.
func (h *Holder) Under(l Limit) Account { return Account{h, l} }

// queue needs the budget's mutex.
func (a Account) queue(s Share) *queue {
	if a.limit.Project == 0 {
		return &a.holder.client.queues[s]
	}
	projects := a.holder.budget.projects
	if projects[a.limit.Project] == nil {
		projects[a.limit.Project] = &client{}
	}
	return &projects[a.limit.Project].queues[s]
}

// mayHold reports whether the client whose queue is q would leave enough of a share to the others.
func (a Account) mayHold(s *share, q *queue, bytes int64) bool {
	held := q.used + bytes
	switch {
	case q.used == 0:
		return true // Everybody can make progress.
	case held > s.clientLimit:
		return false
	case a.limit.IsBinding && held > s.limit*3/4-s.usedAtLimits-bytes:
		return false
	}
	return held <= (sparedOneIn-1)*(s.limit-s.used-bytes)
}
