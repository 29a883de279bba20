package fsck_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/keyspace"
	"shoal/internal/tree"
	"shoal/test/stack"
)

// A page with some names of a wide directory cannot be read, while another job creates files.
// Their files look as if they had no name, but must not be given one in /lost+found.
func TestNothingIsRepairedWhileRecordsAreMissing(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		ctx, s := w.Context(), newScene(w)
		w.Must(s.Widen(ctx, s.e))
		for i := range 20 {
			_, _, err := s.Create(ctx, root, s.e, fmt.Sprint("rank", i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
		}
		names := s.records(keyspace.Lanes)
		// A later front-end finds the files named, and notes that in them.
		s.Session.Close()
		s.Frontend = w.Start().WithUpkeep()
		time.Sleep(time.Minute)
		s.Session.Close()
		s.Frontend = w.Start()
		w.Must(s.DB.Cut(ctx, names[5].Key))
		w.Must(s.DB.Cut(ctx, names[10].Key))
		w.Must(stack.EveryPage(s.Session, s.DB.Cells(), func(a cell.Addr, page *cell.Page) error {
			if records := tree.LeafRecords(page.Body()); len(records) > 0 && bytes.Equal(records[0].Key, names[5].Key) {
				s.rotPage(a, 3)
			}
			return nil
		}))

		var stop atomic.Bool
		var job sync.WaitGroup
		job.Go(func() {
			for i := 0; !stop.Load(); i++ {
				if _, _, err := s.Create(ctx, root, s.other, fmt.Sprint(i), fs.Spec{Kind: fs.Regular}); err != nil {
					t.Error(err)
					return
				}
			}
		})
		report := s.check(true)
		stop.Store(true)
		job.Wait()
		if report.Repaired > 0 {
			t.Errorf("%d problems were repaired", report.Repaired)
		}
		lost := slices.IndexFunc(report.Problems, func(p fsck.Problem) bool { return p.Fault == string(fs.LostRecords) })
		if lost < 0 || report.Problems[lost].Path != "" {
			t.Errorf("the lost names should be reported, and no file blamed: %+v", report.Problems)
		}
	})
}

// The disks pause, so that the map has nothing against them.
func TestDataThatIsOutOfReachIsNotCalledDamaged(t *testing.T) {
	for outage, want := range map[time.Duration]fsck.Verdict{3 * time.Second: fsck.Clean, time.Hour: fsck.Unavailable} {
		t.Run(outage.String(), func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				s := newScene(w)
				stall := func(isStalled bool) {
					for _, e := range w.Enclosures() {
						for slot := range 3 {
							e.Drive(slot).SetStalled(isStalled)
						}
					}
				}
				stall(true)
				defer time.AfterFunc(outage, func() { stall(false) }).Stop()
				if report := s.check(false); report.Verdict != want {
					t.Errorf("the report is %+v", report)
				}
			})
		})
	}
}

// The drives are lost as they are if their file systems have not been mounted, and come back whole.
func TestDataOnLostDrivesThatMayReturnIsNotCalledDamaged(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		s := newScene(w)
		// Three of these have strips of the file. They are in two enclosures, so that the metadata survives them.
		first, second := w.Enclosures()[0], w.Enclosures()[1]
		drives := []*sim.Drive{first.Drive(0), first.Drive(1), first.Drive(2), second.Drive(0)}
		for _, d := range drives {
			d.Lose()
			time.Sleep(10 * time.Second)
		}
		meanwhile := s.check(false)
		for _, d := range drives {
			d.Recover()
		}
		time.Sleep(time.Minute)
		if afterwards := s.check(false); afterwards.Verdict == fsck.Damaged {
			t.Fatalf("with the drives back, the report is %+v", afterwards)
		}
		if meanwhile.Verdict != fsck.Unavailable {
			t.Errorf("sound data is called %s: %+v", meanwhile.Verdict, meanwhile.Problems)
		}
	})
}

func TestWhatLostDrivesHoldIsDamagedOnceTheyAreDeclaredLost(t *testing.T) {
	for name, choose := range map[string]func(*cluster.Map) []cluster.DriveID{
		"data": func(m *cluster.Map) []cluster.DriveID { return append(m.DrivesOf(0), m.DrivesOf(1)[0]) },
		"metadata": func(m *cluster.Map) []cluster.DriveID {
			for _, g := range slices.Backward(m.Groups) { // The first has the root, without which no check begins.
				drives := []cluster.DriveID{g.Members[0].Drive, g.Members[1].Drive, g.Members[2].Drive}
				if slices.ContainsFunc(drives, func(id cluster.DriveID) bool { return !slices.Contains(m.Witnesses, id) }) {
					return drives
				}
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				s := newScene(w)
				m := s.Session.Map()
				drives := choose(m)
				for _, id := range drives {
					w.Drive(m, id).Lose()
					if name == "data" {
						time.Sleep(10 * time.Second) // for a witness to move
					}
				}
				time.Sleep(10 * time.Second)
				if report := s.check(false); report.Verdict != fsck.Unavailable {
					t.Errorf("while the drives may return, the report is %+v", report)
				}
				_, err := s.Session.Apply(w.Context(), cluster.DeclareLost(drives...))
				w.Must(err)
				if report := s.check(false); report.Verdict != fsck.Damaged {
					t.Errorf("once they are declared lost, the report is %+v", report)
				}
			})
		})
	}
}

func TestADamagedPartIsNamedByItsUpload(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		ctx, s := w.Context(), newScene(w)
		upload, err := s.StartUpload(ctx, root, "d", "new/model", nil)
		w.Must(err)
		draft, err := s.Stage(ctx, bytes.NewReader(content), int64(len(content)), func([]byte) {})
		w.Must(err)
		_, err = s.PutPart(ctx, root, "d", upload.Key, upload.ID, 1, draft, nil)
		w.Must(err)
		time.Sleep(5 * time.Second) // for its segment to close
		s.rotData(len(w.Enclosures()))

		want, problems := "/d/new/model (unfinished upload "+upload.Name()+")", s.check(false).Problems
		if !slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Path == want }) {
			t.Errorf("the problems are %+v", problems)
		}
	})
}

// A scan can meet a renamed entry twice, or not at all, and a busy directory's inode shows no sign of that.
func TestSubdirectoriesThatAreBeingRenamedAreNotMiscounted(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		ctx, s := w.Context(), newScene(w)
		name := func(job, i int) string { return fmt.Sprint("job", job, ".", i%10) }
		const renamers = 4
		for job := range renamers { // before it is busy, so that it counts them
			_, _, err := s.Create(ctx, root, s.d, name(job, 0), fs.Spec{Kind: fs.Directory})
			w.Must(err)
		}
		for i := range 70 { // enough to make it busy
			_, _, err := s.Create(ctx, root, s.d, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
		}
		for i, entry := range s.records(append(inodeKey(s.d), 'e')...) {
			if i%4 == 0 {
				w.Must(s.DB.Cut(ctx, entry.Key))
			}
		}
		var stop atomic.Bool
		var jobs sync.WaitGroup
		defer jobs.Wait()
		defer stop.Store(true)
		for job := range renamers {
			jobs.Go(func() {
				for i := 0; !stop.Load(); i++ {
					s.rename(s.d, name(job, i), s.d, name(job, i+1))
				}
			})
		}
		checker := w.Start()
		for n := range 100 {
			census, err := checker.Check(ctx, func() {})
			w.Must(err)
			if len(census.Problems) > 0 {
				t.Errorf("check %d finds %+v", n, census.Problems)
				return
			}
		}
	})
}

func TestTheWrongCountOfABusyDirectoryIsStillFound(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		s := newScene(w)
		for i := range 70 {
			_, _, err := s.Create(w.Context(), root, s.d, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
		}
		old := s.inode(s.d)
		s.rename(s.d, "e", s.other, "e")
		s.plant(old)
		if problems := s.check(false).Problems; len(problems) != 1 || problems[0].Fault != string(fs.WrongLinks) {
			t.Errorf("the problems are %+v", problems)
		}
	})
}
