package cluster

import (
	"fmt"
	"testing"

	"shoal/internal/fabric"
)

// Whatever format accepts must survive a power cut. The map that records one is larger
// than the first, and until it has been chosen no drive serves.
func TestAMapThatFormatAcceptsCanRecordAPowerCut(t *testing.T) {
	for _, enclosures := range []int{24, 64, 100} {
		t.Run(fmt.Sprint(enclosures*24, " drives"), func(t *testing.T) {
			o := FormatOptions{Seed: 1, MetadataShare: 0.02, BufferSize: 64 << 30}
			reports := make([]fabric.Report, enclosures)
			for e := range reports {
				o.Enclosures = append(o.Enclosures, []string{fmt.Sprintf("enc%d:9100", e), fmt.Sprintf("enc%d:9101", e)})
				for slot := range 24 {
					n := uint64(1 + e*24 + slot)
					reports[e].Drives = append(reports[e].Drives, fabric.DriveReport{Size: 15_360_000_000_000, Media: mix(n), Incarnation: mix(n << 20)})
				}
			}
			m, err := firstMap(o, reports)
			if err != nil {
				if enclosures*24 <= maxDrives {
					t.Fatal(err)
				}
				return
			}
			m.Epoch = 1_000_000 // four months of writing
			seen := healthy(m)
			for _, report := range seen.reports {
				for slot := range report.Drives {
					report.Drives[slot].Incarnation++
					report.Drives[slot].Epoch = m.Epoch
				}
			}
			next := plan(m, seen)
			if _, err := encodeMap(next); err != nil {
				t.Fatal(err)
			}
		})
	}
}
