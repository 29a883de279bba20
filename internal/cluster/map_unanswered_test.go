package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAMapCoversEveryDeathOfTheLastDayWithFewPeriods(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := &Map{Features: []Feature{LateResends}, Sessions: []SessionInfo{{ID: 1}}}
	now := time.Unix(1<<30, 0)
	var deaths []time.Time
	for range 500 {
		now = now.Add(time.Duration(random.Int64N(int64(time.Second) << random.IntN(15))))
		deaths = append(deaths, now.Add(-time.Duration(random.IntN(100))*time.Second))
		m.noteDeaths([]SessionID{1}, deaths[len(deaths)-1], now)
		if len(m.Unanswered) > maxUnanswered || now.Sub(m.Unanswered[0].To) > ResendLimit {
			t.Fatalf("at %v the periods are %v", now, m.Unanswered)
		}
		for _, death := range deaths {
			covers := func(p Period) bool { return !p.From.After(death.Add(-unansweredFor)) && p.To.After(death) }
			if now.Sub(death) < ResendLimit && !slices.ContainsFunc(m.Unanswered, covers) {
				t.Fatalf("a death at %v is not among %v", death, m.Unanswered)
			}
		}
	}
}

func TestOnlyAFrontendsDeathIsRecordedAndOnlyWithTheFeature(t *testing.T) {
	for _, m := range []*Map{
		{Features: []Feature{LateResends}, Sessions: []SessionInfo{{ID: 1, Tool: true}, {ID: 2}}},
		{Sessions: []SessionInfo{{ID: 1}}},
	} {
		if m.noteDeaths([]SessionID{1}, time.Time{}, time.Unix(1<<30, 0)); m.Unanswered != nil {
			t.Errorf("%+v has a period", m)
		}
	}
}
