package cell_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/test/openbug"
)

// The third member is behind and suspect. If it lacks one update, the power may have
// failed during that, and its version must serve when nothing better can be had. If it
// lacks two it is an old disk, and taking its version would lose an acked one.
func TestTwoRottenCopiesOfTheNewestVersionArePiecedTogether(t *testing.T) {
	const entry = cell.Size - cell.BodySize // where the versions differ
	for name, c := range map[string]struct {
		flips  [2][]int64
		lacked []uint32
		want   []uint32
		err    error
	}{
		"in different places":            {[2][]int64{{30, entry, entry + 8, 5000}, {entry + 2, entry + 4, 6000, cell.Size - 1}}, []uint32{2}, []uint32{1, 2}, nil},
		"side by side":                   {[2][]int64{{5000}, {5001}}, []uint32{2}, []uint32{1, 2}, nil},
		"side by side, an old disk":      {[2][]int64{{5000}, {5001}}, []uint32{2, 3}, []uint32{1, 2, 3}, nil},
		"in the same place":              {[2][]int64{{5000}, {5000}}, []uint32{2}, []uint32{1}, nil},
		"in the same place, an old disk": {[2][]int64{{5000}, {5000}}, []uint32{2, 3}, nil, cell.ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.add(s.a, 1)
				old := s.members[2].Snapshot()
				for _, entry := range c.lacked {
					s.add(s.a, entry)
				}
				for i, flips := range c.flips {
					for _, at := range flips {
						s.members[i].Flip(fabric.Fast, s.members[i].offset+at)
					}
				}
				s.members[2].RollBack(old)
				letTheMapNotice()

				reader := join(s.World)
				if _, bad, err := reader.Audit(s.Context(), s.addr); !errors.Is(err, c.err) || err == nil && bad != 2 {
					s.Errorf("the audit finds %d bad copies: %v", bad, err)
				}
				if _, err := reader.Read(s.Context(), s.addr); !errors.Is(err, c.err) {
					s.Fatalf("got %v", err)
				} else if err != nil {
					return
				}
				s.expect(reader, c.want...)
				if _, bad, err := reader.Audit(s.Context(), s.addr); bad > 0 || err != nil {
					s.Errorf("after a read, %d copies are bad: %v", bad, err)
				}
			})
		})
	}
}

// An errorCounter is a log that counts its lines of level Error.
type errorCounter struct{ atomic.Int32 }

func (c *errorCounter) Write(line []byte) (int, error) {
	c.Add(int32(bytes.Count(line, []byte("level=ERROR"))))
	return len(line), nil
}

// With an old disk as a third fault, the last acked update can be lost.
// Nothing tells that from two faults, so the log must say it.
func TestFallingBackToAnOlderCopyIsLogged(t *testing.T) {
	play(t, func(s *scene) {
		s.rotAlikeBesideAnOldDisk(2)

		var logged errorCounter
		options := cluster.Options{Logger: slog.New(slog.NewTextHandler(&logged, nil))}
		session, err := s.JoinFrom(s.Context(), s.T, s.NewHost(), options)
		s.Must(err)
		page, err := cell.Open(session, 0).Read(s.Context(), s.addr)
		if err == nil && logged.Load() == 0 {
			s.Errorf("the page went back to %v without a word", entries(page))
		}
	})
}

// rotAlikeBesideAnOldDisk acks the entry 1 and then the others, and leaves only a copy that has the first.
func (s *scene) rotAlikeBesideAnOldDisk(lacked ...uint32) {
	s.reissueBesideAnOldDisk(lacked...)
	s.rotAlike(5000)
}

func (s *scene) rotAlike(at int64) {
	for _, m := range s.members[:2] {
		m.Flip(fabric.Fast, m.offset+at)
	}
}

func (s *scene) reissueBesideAnOldDisk(lacked ...uint32) {
	s.add(s.a, 1)
	old := s.members[2].Snapshot()
	for _, entry := range lacked {
		s.add(s.a, entry)
	}
	s.members[0].RollBack(s.members[0].Snapshot()) // a restart, after which the page is reissued
	letTheMapNotice()
	s.Rebuild(s.b.session, s.b.Store)
	s.members[2].RollBack(old)
	letTheMapNotice()
}

func TestTheReceiptsOfARottenReissueGiveAnOldDiskAway(t *testing.T) {
	play(t, func(s *scene) {
		s.rotAlikeBesideAnOldDisk(2, 3)
		if _, err := join(s.World).Read(s.Context(), s.addr); !errors.Is(err, cell.ErrDamaged) {
			s.Errorf("got %v", err)
		}
	})
}

func TestAPageNeverGoesBackWithThreeDrivesAtFault(t *testing.T) {
	openbug.Certain(t, "LIMIT11", "the page went back")
	play(t, func(s *scene) {
		s.rotAlikeBesideAnOldDisk(2)
		if page, err := join(s.World).Read(s.Context(), s.addr); err == nil && len(entries(page)) < 2 {
			s.Errorf("the page went back to %v", entries(page))
		}
	})
}

func TestAnAuditExcusesOnlyTheUpdateThatACrashMayHaveCutShort(t *testing.T) {
	for lacked, want := range map[uint32]int{1: 0, 2: 1} {
		t.Run(fmt.Sprint(lacked), func(t *testing.T) {
			play(t, func(s *scene) {
				s.add(s.a, 1)
				old := s.members[2].Snapshot()
				for entry := range lacked {
					s.add(s.a, 2+entry)
				}
				s.members[2].RollBack(old)
				letTheMapNotice()
				if _, bad, err := join(s.World).Audit(s.Context(), s.addr); err != nil || bad != want {
					s.Errorf("with %d updates lacking, the audit finds %d bad copies: %v", lacked, bad, err)
				}
			})
		})
	}
}
