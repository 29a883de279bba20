package cluster

import (
	"context"
	"errors"
	"slices"
)

// A Series is a number that only one session is ever given, for it to begin other
// numbers with. A session's first is its ID. Later ones come from the same counter,
// and are then no session's ID.
type Series uint32

var errNoSeries = errors.New("the cluster has used all its session numbers")

// Series returns the latest that the session has been given.
func (x SessionInfo) Series() Series { return max(Series(x.ID), x.LaterSeries) }

// Series returns the latest that the session knows it has been given.
func (s *Session) Series() Series { return s.seriesIn(s.Map()) }

func (s *Session) seriesIn(m *Map) Series {
	if i := slices.IndexFunc(m.Sessions, s.isSelf); i >= 0 {
		return m.Sessions[i].Series()
	}
	return s.self.Series()
}

func (s *Session) isSelf(x SessionInfo) bool { return x.ID == s.self.ID }

// NextSeries gives the session a series later than any that it knew of. It costs an
// epoch, and must not be called twice at once.
func (s *Session) NextSeries(ctx context.Context) (Series, error) {
	known := s.Series()
	m, err := s.change(ctx, func(base *Map) (*Map, error) {
		i := slices.IndexFunc(base.Sessions, s.isSelf)
		switch {
		case i < 0:
			return nil, ErrEvicted
		case base.Sessions[i].Series() > known:
			return nil, nil // Another session has finished this one's proposal.
		case base.NextSession > MaxSessionID:
			return nil, errNoSeries
		}
		next := base.nextEpoch()
		next.Sessions[i].LaterSeries = Series(next.NextSession)
		next.NextSession++
		return next, nil
	})
	if err != nil {
		return 0, err
	}
	if series := s.seriesIn(m); series > known {
		return series, nil
	}
	return 0, ErrEvicted
}
