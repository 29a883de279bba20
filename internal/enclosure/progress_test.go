package enclosure

import (
	"slices"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

// patrolsUntilHung plays one commit that lasts for so many patrols. It returns 0 if that is never reported.
func patrolsUntilHung(p *progress, length int) (reportedAt int) {
	_ = p.commits.do(func() error {
		for patrol := 1; patrol <= length; patrol++ {
			_ = p.lends.do(func() error { return nil }) // Other kinds of I/O go on.
			if p.age(); p.isHung() && reportedAt == 0 {
				reportedAt = patrol
			}
		}
		return nil
	})
	return reportedAt
}

func TestADiskIsHungSoonUnlessItHasLatelyBeenSlow(t *testing.T) {
	var p progress
	for range 1000 {
		if patrolsUntilHung(&p, 1) != 0 {
			t.Fatal("a disk that is always busy is hung")
		}
	}
	if at := patrolsUntilHung(&p, 5); at != 4 || p.isHung() {
		t.Errorf("the first hang was reported at patrol %d, and after its end: %v", at, p.isHung())
	}
	if at := patrolsUntilHung(&p, 10); at != 0 {
		t.Errorf("a wait of twice that length was reported at patrol %d", at)
	}
	for range maxRememberedWait * forgetAfter {
		p.age()
	}
	if at := patrolsUntilHung(&p, 5); at != 4 {
		t.Errorf("much later, a hang was reported at patrol %d", at)
	}
}

func TestAHungDriveIsReportedAndThenFinishesItsWrites(t *testing.T) {
	for name, space := range map[string]fabric.Space{logName: fabric.Fast, bulkName: fabric.Bulk} {
		t.Run(name, func(t *testing.T) {
			disk := newFakeDisk(2)
			r := onFakes(t, brisk, newFakeDisk(1), disk)
			hung := func() []uint8 {
				report, err := r.link.Probe()
				must(t, err)
				return report.Hung
			}
			before := r.report().Drives[1]
			_, release := block(t, disk, "sync", name)
			data := fill('a', fabric.BulkBlock)
			op := write(space, at(0, data))
			op.Slot = 1
			outcome := r.start(op)
			fabrictest.Eventually(t, "it is reported", func() bool { return slices.Equal(hung(), []uint8{1}) })

			release()
			r.expectOutcome(nil, outcome)
			fabrictest.Eventually(t, "it is no longer reported", func() bool { return hung() == nil })
			read := &fabric.Op{Slot: 1, Space: space, Into: make([]byte, len(data))}
			if r.expect(nil, read); string(read.Into) != data || r.report().Drives[1] != before {
				t.Errorf("the drive has restarted, or lacks the write")
			}
		})
	}
}
