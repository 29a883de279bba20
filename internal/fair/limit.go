package fair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"shoal/internal/project"
)

// A project's limit holds over all front-ends, so each keeps to a part of it. That is an
// even part at first. Every ExchangeInterval, each tells the others its demand, and works out
// its part again: those that want little get it, and the others divide the rest evenly.
const ExchangeInterval = 2 * time.Second

const (
	// An allowance that is not used builds up for at most burstTime.
	burstTime = 250 * time.Millisecond
	// A front-end that has let no more than this much of its part lapse is taken to want more.
	leastLapsed = 0.05
)

// Unbounded is the demand of a front-end that has used all of its part.
const Unbounded = math.MaxInt64

// A Demand is what a project would use on one front-end in a second.
type Demand struct{ Bytes, Operations int64 }

// Demands are those of the projects that have limits, and are using a front-end.
type Demands map[project.ID]Demand

// MaxDemands bounds what a front-end tells the others. Any further projects get an even part of their limits.
const MaxDemands = 200

// An allowance is what a job may still spend, of bytes or of operations. A request
// goes on unless the balance is negative, however much it then spends.
type allowance struct {
	limit   float64   // for a second, over all front-ends; 0 means none
	part    float64   // this front-end's fraction of it; 0 means an even one
	balance float64   // as of asOf
	asOf    time.Time // the zero time if the limit is new

	// These count since the last exchange.
	earned, lapsed, spent float64
	span                  time.Duration
	// exchanges is how many in a row have found it in use, and demand is what the last was told.
	exchanges int
	demand    int64
}

func (a *allowance) setLimit(limit float64, now time.Time) {
	if a.limit == 0 || limit == 0 {
		*a = allowance{asOf: now}
	}
	a.limit = limit
}

func (a *allowance) spend(amount float64) {
	a.balance -= amount
	a.spent += amount
}

func (a *allowance) perSecond(frontends int) float64 {
	return a.limit * cmp.Or(a.part, 1/float64(frontends))
}

// timeInDebt brings the balance up to date, and returns for how long it will stay negative.
func (a *allowance) timeInDebt(frontends int, now time.Time) time.Duration {
	if a.limit == 0 {
		return 0
	}
	perSecond := a.perSecond(frontends)
	if elapsed := now.Sub(a.asOf); elapsed > 0 {
		a.asOf = now
		earned := perSecond * elapsed.Seconds()
		lapsed := max(a.balance+earned-perSecond*burstTime.Seconds(), 0)
		a.balance += earned - lapsed
		if a.spent > 0 || a.exchanges > 0 { // The time before its first use says nothing of its demand.
			a.earned += earned
			a.lapsed += lapsed
			a.span += elapsed
		}
	}
	return time.Duration(math.Ceil(max(-a.balance, 0) / perSecond * float64(time.Second)))
}

// endInterval returns the demand since it was last called. The balance must be up to date.
func (a *allowance) endInterval() int64 {
	switch {
	case a.limit == 0 || (a.spent <= 0 && a.balance >= 0):
		a.forgetPart()
	case a.lapsed <= leastLapsed*a.earned || a.spent <= 0:
		a.demand = Unbounded
		a.exchanges++
	default:
		a.demand = int64(math.Ceil(a.spent / a.span.Seconds()))
		a.exchanges++
	}
	a.earned, a.lapsed, a.spent, a.span = 0, 0, 0, 0
	return a.demand
}

func (a *allowance) forgetPart() { a.demand, a.exchanges, a.part = 0, 0, 0 }

// divide works out this front-end's part, from the others' demands, which it may reorder.
func (a *allowance) divide(others []int64) {
	if a.exchanges < 2 {
		return // Others that have begun at the same time may not have said so yet.
	}
	others = slices.DeleteFunc(others, func(demand int64) bool { return demand == 0 })
	slices.Sort(others)
	left, takers := a.limit, float64(len(others)+1)
	even := left / takers
	for _, demand := range others {
		if float64(demand) >= left/takers {
			break
		}
		left -= float64(demand)
		takers--
	}
	// One that wants little may grow, but not so far that many of them together would overshoot.
	a.part = min(left/takers, max(even, 2*float64(a.demand))) / a.limit
}

// Demands returns what to tell the other front-ends. It must be called every ExchangeInterval.
func (s *Scheduler) Demands(frontends int) Demands {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	demands := Demands{}
	for _, j := range s.jobs {
		j.heldFor(s.frontends, now)
		demand := Demand{j.bytes.endInterval(), j.operations.endInterval()}
		if len(demands) == MaxDemands {
			j.bytes.forgetPart()
			j.operations.forgetPart()
		} else if demand != (Demand{}) {
			demands[j.id.project] = demand
		}
	}
	s.frontends = max(frontends, 1)
	return demands
}

// Divide gives this front-end its part of each limit, by what the others have last told.
func (s *Scheduler) Divide(others []Demands) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, j := range s.jobs {
		if !j.share.HasLimit() {
			continue
		}
		var bytes, operations []int64
		for _, demands := range others {
			bytes = append(bytes, demands[j.id.project].Bytes)
			operations = append(operations, demands[j.id.project].Operations)
		}
		j.heldFor(s.frontends, now)
		j.bytes.divide(bytes)
		j.operations.divide(operations)
		s.contend(j, now)
	}
	s.dispatch(now)
}
