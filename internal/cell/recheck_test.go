package cell_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
)

// A bulkReader reads the scene's cell among so many others that it rechecks them.
type bulkReader struct {
	*cell.Store
	addrs []cell.Addr
}

func (s *scene) readInBulk(session *cluster.Session) bulkReader {
	r := bulkReader{cell.Open(session, 8<<20), []cell.Addr{s.addr}}
	for range 200 {
		r.addrs = append(r.addrs, s.a.claim())
	}
	time.Sleep(notesTime)
	s.expectInBulk(r)
	return r
}

func (s *scene) expectInBulk(r bulkReader, want ...uint32) {
	s.Helper()
	pages, err := r.ReadAll(s.Context(), r.addrs)
	s.Must(err)
	if got := entries(pages[0]); !slices.Equal(got, want) {
		s.Fatalf("the cell holds %v, want %v", got, want)
	}
}

func TestARecheckTakesAnOpForEachCellAndSeesEveryUpdate(t *testing.T) {
	playOnMany(t, func(s *scene) {
		r := s.readInBulk(s.b.session)
		before := s.b.host.Stats().Ops
		s.expectInBulk(r)
		if ops := float64(s.b.host.Stats().Ops-before) / float64(len(r.addrs)); ops > 1.3 {
			s.Errorf("a cell takes %.2f ops", ops)
		}
		s.add(s.a, 1)
		s.expectInBulk(r, 1)
	})
}

// The reader reaches only the member that was replaced, which the writer cannot reach, and knows nothing of the new map.
func TestARecheckIsNotDeceivedByAMemberThatWasReplaced(t *testing.T) {
	forEachMember(t, func(s *scene, x member) {
		r := s.readInBulk(s.b.session)
		r.addrs = slices.Repeat(r.addrs[:1], len(r.addrs))
		for _, writer := range []*frontend{s.a, join(s.World), join(s.World)} { // a majority
			writer.host.Cut(x.enclosure)
		}
		s.Must(refresh(s.b))
		s.expectInBulk(r)
		for e := range s.Enclosures() {
			if e != x.enclosure {
				s.b.host.Cut(e)
			}
		}
		s.add(s.a, 1)
		r.PretendLargeRead(s.addr)

		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		time.AfterFunc(time.Minute/2, s.b.host.Heal)
		if pages, err := r.ReadAll(ctx, r.addrs); err == nil && len(entries(pages[0])) == 0 {
			s.Error("a front-end with the old map has missed an update")
		}
	})
}

func TestARecheckDoesNotBelieveAnEnclosureOfAnEarlierReleaseAlone(t *testing.T) {
	forEachMember(t, func(s *scene, x member) {
		host := s.NewHost()
		session, err := cluster.Join(s.Context(), earlierRelease{host}, cluster.Options{Seeds: s.Seeds(), Logger: s.a.session.Logger()})
		s.Must(err)
		s.Cleanup(session.Close)
		r := s.readInBulk(session)
		old := x.page()
		s.add(s.a, 1)
		x.hold(old) // Such a drive does not notice that it has lost a write.
		s.cutFromOthers(host, x)
		time.AfterFunc(100*time.Millisecond, host.Heal)
		s.expectInBulk(r, 1)
	})
}
