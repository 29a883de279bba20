package cluster_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

func (s *scene) drive(id DriveID) *sim.Drive {
	d := s.latest().Drives[id]
	return s.Enclosure(int(d.Enclosure)).Drive(int(d.Slot))
}

func TestAHungDriveIsSilentUntilItWakes(t *testing.T) {
	for drives, withReads := range map[int]bool{1: false, 2: true, 3: false} {
		playOn(t, clustertest.Options{Seed: 1, Enclosures: 8, Drives: drives}, 3, func(s *scene) {
			const length = 10 * time.Second
			writer, before := s.sessions[2], s.latest()
			x := before.Groups[0].Members[0]
			s.drive(x.Drive).Hang(length, withReads)
			began := time.Now()
			err := write(writer, before, x, "late")
			if took := time.Since(began); !errors.Is(err, fabric.ErrUnreachable) || took > time.Second {
				s.Fatalf("a write to the drive ended after %v with %v", took, err)
			}
			if err := write(writer, before, x, "later"); !errors.Is(err, fabric.ErrUnreachable) || time.Since(began) > time.Second {
				s.Fatalf("one more under the old map ended after %v with %v", time.Since(began), err)
			}
			m := writer.Map()
			for id, d := range m.Drives {
				if isHung := DriveID(id) == x.Drive; d.Hung != isHung || (d.State == Silent) != isHung {
					s.Errorf("drive %d hangs, and drive %d is %v", x.Drive, id, d.State)
				}
			}
			if !allUsable(m) {
				s.Error("a group is out of service")
			}

			time.Sleep(length - 2*time.Second)
			if d := s.latest().Drives[x.Drive]; d != m.Drives[x.Drive] {
				s.Errorf("while the drive still hangs, it has become %+v", d)
			}
			s.within(3*time.Second, "it is up", func(m *Map) bool { return m.Drives[x.Drive].State == Up })
			m = s.latest()
			if d := m.Drives[x.Drive]; d.Hung || d.Doubted() != 0 || d.Started != before.Drives[x.Drive].Started {
				s.Errorf("it has come back as %+v", d)
			}
			at := slices.IndexFunc(m.Groups[0].Members, func(y Member) bool { return y.Drive == x.Drive })
			if at < 0 || m.Groups[0].Members[at].RecentFrom < before.Epoch {
				s.Errorf("it has more to catch up on than it has missed: %+v", m.Groups[0])
			}
		})
	}
}

func TestDisksThatPauseTogetherLeaveTheMapStill(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 8, Drives: 2}, 3, func(s *scene) {
		m := s.latest()
		for id := range DriveID(len(m.Drives)) {
			s.drive(id).Hang(2*time.Second, false)
		}
		// This write is held before any heartbeat is, so its drive is the first to be reported.
		first := m.Groups[0].Members[0]
		s.must(write(s.sessions[0], m, first, "held"))
		time.Sleep(5 * time.Second)
		s.expectStillMap(m, 0)
	})
}

func TestNoDriveIsSilentForHangingBeforeTheUpgrade(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Without: []Feature{HungDrives}}, 2, func(s *scene) {
		m := s.latest()
		x := m.Groups[0].Members[0]
		s.drive(x.Drive).Hang(3*time.Second, false)
		s.must(write(s.sessions[0], m, x, "held"))
		s.expectStillMap(m, 0)
	})
}
