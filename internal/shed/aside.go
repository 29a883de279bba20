package shed

import (
	"log/slog"
	"math"
	"slices"
	"time"
)

// A verdict on the load comes a second or two into a checkpoint, and some clients can no longer leave by then.
// But a front-end can measure directly that it is short of processor time, and mostly is so long before.
//
// One that gets far less than its fellows stands aside. It asks its balancer for no new clients, and lets go of those that
// it has, however little they do. Its fellows do not count on it either. See journal/design/standing-aside.md.
const (
	// It stands aside at asideBelow times what the median fellow gets of the time that it wants, and returns at backAbove.
	asideBelow, backAbove = 0.5, 0.65
	// Only the worst one in asideOneIn may, to the nearest whole number. The others may be short of something else, such as links.
	asideOneIn = 8
	// In that ranking, one that stands aside already counts as getting only asideHandicap of what it does.
	// Otherwise two that are alike would take turns, and each turn would move all their clients.
	asideHandicap = 0.6

	// It lets nobody go for noticeTime. By then its balancer knows, and so do any fellows that had the same idea at once.
	noticeTime = 1500 * time.Millisecond
	// A connection is let go once it is settleAge old, since Linux would wait that long before it made another.
	// One that comes over settleAge after the front-end has stood aside evidently has nowhere else to go, and stays.
	settleAge = 3 * time.Second
)

// standing is lowest for the front-end that most needs to stand aside.
func (l Load) standing() float64 {
	if l.IsAside {
		return asideHandicap * (1 - l.Withheld)
	}
	return 1 - l.Withheld
}

// shouldStandAside is given the reports that are fresh.
func shouldStandAside(own Load, fellows []Report) bool {
	if len(fellows) == 0 {
		return false
	}
	withheld := make([]float64, len(fellows))
	worse := 0
	for i, f := range fellows {
		withheld[i] = f.Withheld
		if f.standing() < own.standing() {
			worse++
		}
	}
	slices.Sort(withheld)
	bar := asideBelow
	if own.IsAside {
		bar = backAbove
	}
	isAmongTheWorst := worse < (len(fellows)+1+asideOneIn/2)/asideOneIn
	return isAmongTheWorst && 1-own.Withheld < bar*(1-withheld[len(withheld)/2])
}

// chooseSide stands aside, or returns.
func (s *Shedder) chooseSide(own Load, fellows []Report) {
	wasAside, isAside := own.IsAside, shouldStandAside(own, fellows)
	if isAside && s.Addresses != nil {
		s.Addresses.KeepAway()
	}
	switch percent := math.Round(100 * own.Withheld); {
	case isAside && !wasAside:
		slog.Info("standing aside, since this front-end gets far less processor time than the others", "withheld_percent", percent)
		s.setAside(new(time.Now()))
	case wasAside && !isAside:
		slog.Info("no longer standing aside", "withheld_percent", percent)
		s.setAside(nil)
	}
}

func (s *Shedder) setAside(since *time.Time) {
	s.asideSince.Store(since)
	if since == nil {
		asideGauge.Set(0)
	} else {
		asideGauge.Set(1)
	}
}

// IsAside reports whether the front-end stands aside.
func (s *Shedder) IsAside() bool { return s.asideSince.Load() != nil }

// IsUnwelcome reports whether the connection should end, because the front-end stands aside. Its protocol asks at each
// request, and calls Dismiss if the client's next connection may reach another.
func (c *Conn) IsUnwelcome() bool {
	if c == nil {
		return false
	}
	since := c.shedder.asideSince.Load()
	if since == nil || time.Since(*since) < noticeTime {
		return false
	}
	return time.Since(c.opened) >= settleAge && c.opened.Sub(*since) <= settleAge
}

// Dismiss makes IsLeaving true.
func (c *Conn) Dismiss() {
	if !c.isLeaving.Swap(true) {
		shedTotal.Inc()
	}
}
