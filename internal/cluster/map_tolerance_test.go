package cluster

import (
	"errors"
	"fmt"
	"testing"

	"shoal/internal/fabric"
)

func formatShape(drives ...int) (*Map, error) {
	o, reports := FormatOptions{Seed: 1}, make([]fabric.Report, len(drives))
	for e, count := range drives {
		o.Enclosures = append(o.Enclosures, []string{fmt.Sprint("enc", e, ":0"), fmt.Sprint("enc", e, ":1")})
		for slot := range count {
			reports[e].Drives = append(reports[e].Drives, fabric.DriveReport{Size: 256 << 20, Media: uint64(1 + 100*e + slot), Incarnation: 1})
		}
	}
	return firstMap(o, reports)
}

// checkTolerance loses as many drives as m allows, in every way, and lets the policy respond.
func checkTolerance(t *testing.T, m *Map) {
	t.Helper()
	tolerance := m.Tolerance()
	for _, a := range m.upDrives() {
		for _, b := range m.upDrives() {
			o := healthy(m)
			for id, d := range m.Drives {
				o.reports[d.Enclosure].Drives[d.Slot].Lost = d.State != Up || tolerance > 0 && DriveID(id) == a || tolerance > 1 && DriveID(id) == b
			}
			if next := plan(m, o); next != nil && next.CopyTolerance() < 0 {
				t.Fatalf("%d drives could be lost, but without %d and %d some metadata is out of service", tolerance, a, b)
			}
		}
	}
}

func TestANewClusterServesWithoutAnyTwoDrives(t *testing.T) {
	for _, shape := range [][]int{{3, 2, 2}, {12, 3, 3}, {3, 3, 3}, {3, 3, 3, 3}, {2, 2, 2, 2}, {1, 1, 1, 1, 1, 1, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			m, err := formatShape(shape...)
			if err != nil || m.Tolerance() != 2 {
				t.Fatalf("got %v", err)
			}
			t.Log(len(m.Groups), "groups")
			checkTolerance(t, m)
		})
	}
	if _, err := formatShape(5, 1, 1); err == nil {
		t.Error("a cluster was formatted that two drives can leave with one enclosure")
	}
}

func TestToleranceCountsTheSlabsThatSuccessorsNeed(t *testing.T) {
	m := testMap(4, 3)
	for _, id := range []DriveID{0, 1, 2, 3} {
		m = project(m.losing(id))
		checkTolerance(t, m)
	}
}

func TestADrainMustLeaveSlabsForSuccessors(t *testing.T) {
	m := testMap(6, 3)
	next, err := Drain(m.DrivesOf(5)...).plan(nil, m, healthy(m))
	if err != nil {
		t.Fatal(err)
	}
	m = project(next)
	if _, err := Drain(m.DrivesOf(4)...).plan(nil, m, healthy(m)); !errors.Is(err, ErrRefused) {
		t.Errorf("draining a second enclosure of six: %v", err)
	}
}

func BenchmarkTolerance(b *testing.B) {
	for _, m := range []*Map{testMap(4, 3), testMap(4, 16), testMap(24, 22)} {
		b.Run(fmt.Sprint(len(m.Drives)), func(b *testing.B) {
			for b.Loop() {
				m.Tolerance()
			}
		})
	}
}
