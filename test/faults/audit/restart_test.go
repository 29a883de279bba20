package audit

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// epochsBehind is how old the copies are when they are put back.
const epochsBehind = 3

// Only status says when two more drives can go. Neither fsck nor a reading of all
// the files comes first, since either would mend what the restart had overlooked.
func TestOldCopiesAndThenTwoMoreDrives(t *testing.T) {
	for name, kind := range map[string]struct{ wholeEnclosure, powerCut, newFiles bool }{
		"two drives":                  {},
		"two drives in a power cut":   {powerCut: true},
		"an enclosure":                {wholeEnclosure: true},
		"an enclosure in a power cut": {wholeEnclosure: true, powerCut: true},
		"new files in a power cut":    {powerCut: true, newFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			putBack := rig.Drive.Overwrite // New files would give the copies away.
			if kind.newFiles {
				putBack = rig.Drive.Replace
			}
			r := start(t)
			c := r.Client()
			r.StartLoad()
			r.StartLoad(rig.Churn(c), rig.NewLargeFiles(c))
			for range rig.Rounds() {
				order := c.Perm(r.Shape.Enclosures)
				anyDrive := func(i int) rig.Drive { return r.Drive(order[i], c.IntN(r.Shape.Drives)) }
				victims := [][]rig.Drive{{anyDrive(0)}, {anyDrive(1)}}
				if kind.wholeEnclosure {
					victims = [][]rig.Drive{drivesOf(r, order[0])}
				}
				rollBack(t, r, victims, putBack, kind.powerCut)
				r.AwaitHealth()

				r.Phase("two other drives emptied")
				anyDrive(2).Empty()
				anyDrive(3).Empty()
				r.Work()
				r.AwaitHealth()
			}
			r.Finish()
		})
	}
}

// rollBack copies drives, which are grouped by enclosure, and puts the copies back some epochs later.
func rollBack(t *testing.T, r *rig.Rig, victims [][]rig.Drive, putBack func(drive, old rig.Drive), powerCut bool) {
	r.Phase("drives copied")
	copies := map[rig.Drive]rig.Drive{}
	for _, drives := range victims {
		for _, drive := range drives {
			copies[drive] = drive.Copy()
		}
	}
	r.AwaitHealth()
	copied := epoch(r)
	r.Eventually("epochs have passed", func() error {
		if now := epoch(r); now < copied+epochsBehind {
			return fmt.Errorf("the epoch has gone from %d to %d", copied, now)
		}
		return nil
	})
	r.AwaitHealth()

	distrustedBefore := distrustedDrives(t, r)
	r.Phase("old copies put back", rig.Dropped)
	if powerCut {
		r.Kill(r.Nodes()...)
	}
	for _, drives := range victims {
		enclosure := drives[0].Enclosure
		r.Kill(enclosure)
		for _, drive := range drives {
			putBack(drive, copies[drive])
		}
		if !powerCut {
			r.Restart(enclosure)
		}
	}
	if powerCut {
		r.Restart(r.Nodes()...)
	}
	r.AwaitHealth() // A copy is opened only once it has been adopted.
	distrusted := distrustedDrives(t, r) - distrustedBefore
	wantReached(t, "old copies that vouched for their epoch", max(0, len(copies)-distrusted))
}

func drivesOf(r *rig.Rig, enclosure int) (drives []rig.Drive) {
	for i := range r.Shape.Drives {
		drives = append(drives, r.Drive(enclosure, i))
	}
	return drives
}

func epoch(r *rig.Rig) uint64 {
	var status struct{ Epoch uint64 }
	_ = r.Report(&status, "status") // A cluster that is not healthy has an epoch too.
	return status.Epoch
}

// distrustedDrives counts the times that a drive has asked to be verified as a whole.
func distrustedDrives(t *testing.T, r *rig.Rig) (count int) {
	for _, enclosure := range r.Enclosures {
		log, err := os.ReadFile(enclosure.Log)
		if err != nil {
			t.Fatal(err)
		}
		count += bytes.Count(log, []byte("cannot vouch for its contents"))
	}
	return count
}

// This is the control. No system can know that all its drives have been rolled back
// together, so acked writes are lost here, and the checker must say so.
func TestControlTheCheckerNoticesLostWrites(t *testing.T) {
	r := rig.Start(t, local.Options{})
	ledger := rig.Ledger(r.Client())
	r.StartLoad(ledger)
	r.StopLoad()

	r.Phase("every drive copied", rig.Dropped)
	r.Kill(r.Nodes()...)
	copies := map[rig.Drive]rig.Drive{}
	for enclosure := range r.Enclosures {
		for _, drive := range drivesOf(r, enclosure) {
			copies[drive] = drive.Copy()
		}
	}
	r.Restart(r.Nodes()...)
	r.StartLoad(ledger)
	r.StopLoad()
	if violations := r.Record.Check(); len(violations) > 0 {
		t.Fatal(violations[0])
	}

	r.Phase("every drive rolled back")
	r.Kill(r.Nodes()...)
	for drive, old := range copies {
		drive.Overwrite(old) // in place, since new files would give the copies away
	}
	r.Restart(r.Nodes()...)
	ledger.ReadBack(r.Client())
	wantReached(t, "objects that the checker found wrong, as it should", len(r.Record.Check()))
	r.Record = history.New() // or the rig would report them
}
