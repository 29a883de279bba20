package cluster

// A model check of the sessions' word, on the real haveAllReached and the real roster.
// See journal/design/three-silent-enclosures.md.

import (
	"fmt"
	"slices"
	"testing"
)

// histories yields every way to continue the maps for so many epochs. In each epoch, a session
// joins, leaves, is replaced by another or takes a new series, or something else changes.
func histories(maps []*Map, epochs int, yield func([]*Map)) {
	if epochs == 0 {
		yield(maps)
		return
	}
	last := maps[len(maps)-1]
	for leaver := -1; leaver < len(last.Sessions); leaver++ {
		for _, event := range []string{"nothing", "join", "series"} {
			next := &Map{Epoch: last.Epoch + 1, NextSession: last.NextSession, Sessions: slices.Clone(last.Sessions)}
			if leaver >= 0 {
				next.Sessions = slices.Delete(next.Sessions, leaver, leaver+1)
			}
			if event == "join" {
				next.Sessions = append(next.Sessions, SessionInfo{ID: next.NextSession})
			}
			next.NextSession += SessionID(bit(event != "nothing"))
			histories(append(slices.Clip(maps), next), epochs-1, yield)
		}
	}
}

// A holder is a session that may still run, with the map that it has got to.
type holder struct {
	id SessionID
	m  *Map
}

// holdings yields every way in which the sessions from id on can have fallen behind. None adopts a map that evicts it.
func holdings(maps []*Map, id SessionID, holders []holder, yield func([]holder)) {
	if id == maps[len(maps)-1].NextSession {
		yield(holders)
		return
	}
	if !slices.ContainsFunc(maps, func(m *Map) bool { return m.Live(id) }) { // It is a series.
		holdings(maps, id+1, holders, yield)
	}
	for _, m := range maps {
		if m.Live(id) {
			holdings(maps, id+1, append(holders, holder{id, m}), yield)
		}
	}
}

// The asker has any map, has fenced those before any other, and has heard every session say how far it has got.
// To have heard less can only make it wait.
func TestTheSessionsWordFencesOnlyMapsThatNobodyHas(t *testing.T) {
	first := &Map{Epoch: 1, NextSession: 3, Sessions: []SessionInfo{{ID: 1}, {ID: 2}}}
	var asker Session
	var states, fenced int
	histories([]*Map{first}, 3, func(maps []*Map) {
		holdings(maps, 1, nil, func(holders []holder) {
			for i, m := range maps {
				asker.roster = roster{}.follow(m)
				for _, x := range holders {
					asker.roster.hear(beat{tick: tick{session: x.id, count: 1}, epoch: uint32(x.m.Epoch)})
				}
				for _, passed := range maps[:i] {
					asker.fence.passed.Store(passed)
					if states++; !asker.haveAllReached(m) {
						continue
					}
					fenced++
					for _, x := range holders {
						if passed.Epoch <= x.m.Epoch && x.m.Epoch < m.Epoch {
							t.Fatalf("with epoch %d passed, %d counts as fenced, but session %d has %d:%s", passed.Epoch, m.Epoch, x.id, x.m.Epoch, tellSessions(maps))
						}
					}
				}
			}
		})
	})
	if t.Logf("%d states, of which %d are fenced", states, fenced); fenced == 0 {
		t.Error("the word has never fenced a map")
	}
}

func tellSessions(maps []*Map) (story string) {
	for _, m := range maps {
		story += fmt.Sprintf("\nepoch %d has", m.Epoch)
		for _, x := range m.Sessions {
			story += fmt.Sprint(" ", x.ID)
		}
	}
	return story
}
