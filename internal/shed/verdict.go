package shed

import (
	"cmp"
	"slices"
	"time"
)

const (
	// keep is how many busy connections a front-end does not shed, unless it is weak. So few have it almost to themselves.
	keep = 2
	// quickRate is the bytes a second at which a connection has nothing to gain elsewhere.
	quickRate = 100 << 20
	// A front-end is behind if it has behindBy times its share of the busy connections.
	behindBy = 1.4
	// It is slow if its connections also move slowBy times slower than those of most fellows, and those are busy.
	// It is weak if all its connections together do so too. It is then not merely crowded.
	slowBy = 2
)

// A Load is what a front-end tells its fellows.
type Load struct {
	Busy float64 // connections that have a large transfer under way
	Rate float64 // bytes a second that it receives or sends, whichever is more
	// Withheld is the share that it does not get of the processor time that it wants.
	Withheld float64
	IsAside  bool // see aside.go
}

// A Report is a fellow's latest Load.
type Report struct {
	Load
	Age time.Duration
}

// isFull reports whether the front-end keeps its clients waiting. Only then does its rate show what it can do.
func (l Load) isFull() bool { return l.Busy > keep && l.Rate < l.Busy*quickRate }

// pace is the seconds that a byte takes on one connection.
func (l Load) pace() float64 { return l.Busy / max(l.Rate, 1) }

// A verdict is the zero value unless the front-end is behind.
type verdict struct {
	// surplus is how many of its busy connections would be better served elsewhere.
	surplus        float64
	isSlow, isWeak bool
	usual          Load // of the fellow with the median pace
}

// judge shares out all the busy connections in proportion to what each front-end can do.
// A fellow that is not full is taken to be able to do as much as the full ones do on average.
func judge(own Load, fellows []Report) verdict {
	if !own.isFull() || len(fellows) == 0 {
		return verdict{}
	}
	busy, fullRate := own.Busy, own.Rate
	full := 1.0
	waiting := make([]Load, len(fellows)) // zero for those that are not full
	for i, f := range fellows {
		busy += f.Busy
		if f.isFull() {
			fullRate += f.Rate
			full++
			waiting[i] = f.Load
		}
	}
	capacity := fullRate
	for _, f := range fellows {
		if !f.isFull() {
			capacity += max(f.Rate, fullRate/full)
		}
	}
	// Only a front-end that is behind most of the others sheds. When the enclosures stall, all are slow alike.
	slices.SortFunc(waiting, func(a, b Load) int { return cmp.Compare(a.pace(), b.pace()) })
	usual := waiting[len(waiting)/2]
	share := max(busy*own.Rate/max(capacity, 1), keep)
	if own.Busy < behindBy*share || own.pace() < behindBy*usual.pace() {
		return verdict{}
	}
	v := verdict{surplus: own.Busy - share, usual: usual}
	v.isSlow = usual.isFull() && own.pace() >= slowBy*usual.pace()
	v.isWeak = v.isSlow && slowBy*own.Rate <= usual.Rate
	return v
}
