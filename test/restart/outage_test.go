package restart

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func put(w *stack.World, f *stack.Frontend, key, content string) {
	w.Helper()
	draft, err := f.Stage(w.Context(), strings.NewReader(content), int64(len(content)), nil)
	w.Must(err)
	defer draft.Discard()
	_, err = f.Put(w.Context(), fs.Caller{}, "bucket", key, draft, fs.Label{}, nil)
	w.Must(err)
}

func get(w *stack.World, f *stack.Frontend, key string) (string, error) {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	_, body, err := f.Get(ctx, fs.Caller{}, "bucket", key, func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
	if err != nil {
		return "", err
	}
	var content bytes.Buffer
	_, err = body.WriteTo(&content)
	return content.String(), err
}

// status is what "shoal status" would print.
func statusOf(w *stack.World, f *stack.Frontend) admin.Status {
	monitor := admin.Monitor{Fabric: w.NewHost(), Seeds: w.Seeds(), Layers: func(context.Context) (admin.Layers, error) {
		return admin.Layers{Session: f.Session, DB: f.DB, Data: f.Data, FS: f.FS}, nil
	}}
	return monitor.Status(w.Context())
}

func protected(w *stack.World, f *stack.Frontend) error {
	if s := statusOf(w, f); !s.Healthy || s.CanLose == nil || *s.CanLose < 2 {
		return fmt.Errorf("status says: %s %+v", s.Summary, s.Problems)
	}
	return nil
}

// outage takes the enclosures of some members out of reach for three seconds.
func outage(w *stack.World, m *cluster.Map, members []cluster.Member) {
	for _, x := range members {
		enclosure := w.Enclosure(int(m.Drives[x.Drive].Enclosure))
		enclosure.Freeze()
		time.AfterFunc(3*time.Second, enclosure.Thaw)
	}
	time.Sleep(3 * time.Second)
}

// An enclosure is out of reach for three seconds, and comes back with all that it had. No more than
// two other drives fail before the metadata has been copied, which on large drives takes hours.
func TestAnOutageThatIsOverDoesNotCostTheSecondDrive(t *testing.T) {
	for _, steps := range []string{
		"for comparison: old, empty",
		"for comparison: outage, empty, empty",
		"outage, old, empty",
		"old, outage, empty",
		"outage, old, old",
		"outage, rot, empty",
		"outage of two, old",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 8}, func(w *stack.World) {
				f := w.Start()
				_, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, "bucket", fs.Spec{Kind: fs.Directory})
				w.Must(err)
				put(w, f, "key", "first")
				time.Sleep(5 * time.Second)

				// So small a tree is all in its root.
				m := f.Session.Map()
				members := m.Groups[cell.Root.Group()].Members
				away := 1 + strings.Count(steps, "of two")
				victims := members[away:]
				var rollBack []func()
				for _, x := range victims {
					drive := w.Drive(m, x.Drive)
					old := drive.Snapshot()
					rollBack = append(rollBack, func() { drive.RollBack(old) })
				}
				put(w, f, "key", "second")
				time.Sleep(5 * time.Second)
				f.Session.Close() // from here on, nobody touches the tree until the end
				keeper, _ := w.Join(w.T)

				for step := range strings.SplitSeq(strings.TrimPrefix(steps, "for comparison: "), ", ") {
					if strings.HasPrefix(step, "outage") {
						outage(w, m, members[:away])
					} else {
						switch drive := w.Drive(m, victims[0].Drive); step {
						case "old":
							rollBack[0]()
						case "empty":
							drive.Empty()
						case "rot":
							rot(w, m, victims[0], cell.Root)
						}
						victims, rollBack = victims[1:], rollBack[1:]
					}
					time.Sleep(10 * time.Second)
				}
				keeper.Close()

				ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
				defer cancel()
				f, err = w.StartOn(ctx, w.NewHost(), 1<<20)
				if err != nil {
					w.Fatalf("at most two drives have failed, the others all answer, and no front-end can start: %v", err)
				}
				f.WithUpkeep()
				w.Within(time.Minute, func() error { return protected(w, f) })
				if got, err := get(w, f, "key"); got != "second" {
					w.Errorf("at most two drives have failed, and status says healthy: the key holds %q (error %v), though \"second\" was acked", got, err)
				}
			})
		})
	}
}

// rotThirdMember stores a bucket, waits until it is protected, and rots one copy of every page of the fullest group.
func rotThirdMember(w *stack.World, f *stack.Frontend) (*cluster.Map, []cluster.Member) {
	store(w, f, "bucket", 1)
	time.Sleep(time.Minute)
	w.Within(time.Minute, func() error { return protected(w, f) })

	m := f.Session.Map()
	id, pages := fullestGroup(w, f)
	members := m.Groups[id].Members
	for _, a := range pages {
		rot(w, m, members[2], a)
	}
	return m, members
}

// Two enclosures of eight are out of reach together for three seconds, and come back with all that they
// had. Just one drive is at fault. The front-end does all its upkeep throughout.
func TestOneRottenDriveAndAnOutageLoseNothing(t *testing.T) {
	testtier.Heavy(t)
	for way, away := range map[string]int{"for comparison: one enclosure": 1, "two enclosures": 2} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 8}, func(w *stack.World) {
				f := w.Start().WithUpkeep()
				m, members := rotThirdMember(w, f)
				outage(w, m, members[:away])
				time.Sleep(5 * time.Minute)

				if err := readAll(w); err != nil {
					w.Errorf("one drive has rotted, and every enclosure has been back for five minutes: %v", err)
					status := statusOf(w, f)
					w.Logf("status says: %s %+v", status.Summary, status.Problems)
				}
			})
		})
	}
}

// fullestGroup returns the group in which most pages hold objects, and those pages.
func fullestGroup(w *stack.World, f *stack.Frontend) (id cluster.GroupID, pages []cell.Addr) {
	m := f.Session.Map()
	for g := cell.Root.Group() + 1; int(g) < len(m.Groups); g++ {
		tract := cell.Tracts(m, g)[0]
		ledger, err := f.DB.Cells().Read(w.Context(), tract.Ledger)
		w.Must(err)
		used := slices.DeleteFunc(tract.Written(ledger.Body()), func(a cell.Addr) bool {
			page, err := f.DB.Cells().Read(w.Context(), a)
			w.Must(err)
			return bytes.Count(page.Body(), bytes.Repeat([]byte("0"), 90)) < 10
		})
		if len(used) > len(pages) {
			id, pages = g, used
		}
	}
	return id, pages
}

// rot flips one byte of a member's copy of a page.
func rot(w *stack.World, m *cluster.Map, x cluster.Member, a cell.Addr) {
	w.Drive(m, x.Drive).Flip(fabric.Fast, m.Layout.SlabOffset(x.Slab)+int64(uint32(a))*cell.Size+cell.Size/2)
}

// readAll reads all that store has made, through a new front-end.
func readAll(w *stack.World) error {
	f, err := w.StartOn(w.Context(), w.NewHost(), 1<<20)
	if err != nil {
		return fmt.Errorf("no front-end can start: %w", err)
	}
	var failures []error
	for i := range 1000 {
		if _, err := get(w, f, fmt.Sprintf("%0100d", i)); err != nil {
			failures = append(failures, err)
		}
	}
	if failures != nil {
		return fmt.Errorf("%d of 1000 objects cannot be read: %w", len(failures), failures[0])
	}
	return nil
}

// readGroups does the reading that upkeep does for each group that is not whole. It returns
// what upkeep would then report.
func readGroups(w *stack.World, f *stack.Frontend) map[cluster.GroupID]uint32 {
	m, read := f.Session.Map(), make(map[cluster.GroupID]uint32)
	for id, g := range m.Groups {
		if g.Whole() {
			continue
		}
		for _, tract := range cell.Tracts(m, cluster.GroupID(id)) {
			w.Must(f.DB.Cells().ScrubRecent(w.Context(), tract, g.RecentFrom()))
		}
		read[cluster.GroupID(id)] = g.Config
	}
	return read
}

// A drive rots while its metadata is being verified or filled, in pages that the pass has gone by, and
// in data. The rot is found, and recorded in the map. When status says healthy again, two drives are lost.
// The sweep is left out, since on large drives it takes days to come round.
func TestHealthyAfterRotDuringARebuildMeansThatTwoMoreCanGo(t *testing.T) {
	for _, way := range []string{"for comparison: it rots after the pass", "it goes on rotting", "a new drive rots"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				f := w.Start()
				store(w, f, "bucket", 1)
				go f.Data.Tend(f.Session.Context(), f.Index())
				time.Sleep(15 * time.Second)

				m := f.Session.Map()
				id, pages := fullestGroup(w, f)
				x := m.Groups[id].Members[0]
				drive := w.Drive(m, x.Drive)
				rotData := func() {
					before := f.Session.Map().Drives[x.Drive].Rotted
					drive.Rot(fabric.Bulk, 20)
					_, err := f.Fsck(w.Context(), false)
					w.Must(err)
					w.Within(time.Minute, func() error {
						if f.Session.Map().Drives[x.Drive].Rotted == before {
							return errors.New("the rot has not been recorded")
						}
						return nil
					})
				}

				if way == "a new drive rots" {
					drive.Empty()
				} else {
					rotData()
				}
				time.Sleep(15 * time.Second)
				read := readGroups(w, f)
				if strings.HasPrefix(way, "for comparison") {
					w.Must(f.Session.Rebuilt(w.Context(), read))
				}
				rotData()
				for _, a := range pages {
					rot(w, m, x, a)
				}
				w.Must(f.Session.Rebuilt(w.Context(), read))
				w.Within(time.Minute, func() error {
					w.Must(f.Session.Rebuilt(w.Context(), readGroups(w, f)))
					return protected(w, f)
				})

				m = f.Session.Map()
				others := slices.DeleteFunc(slices.Clone(m.Groups[id].Members), func(o cluster.Member) bool { return o.Drive == x.Drive })
				for _, o := range others[:2] {
					w.Drive(m, o.Drive).Empty()
				}
				f.Session.Close()
				if err := readAll(w); err != nil {
					w.Errorf("the rot was known, status said that any 2 drives could be lost, and 2 were: %v", err)
				}
			})
		})
	}
}

// Two disks hang, so that their enclosures give them up and reopen them a second later, with all that
// they had. A third has rotted. The front-end does all its upkeep throughout.
func TestDrivesThatAreReopenedBringTheirMetadataBack(t *testing.T) {
	for way, reopened := range map[string]int{"for comparison: one drive": 1, "two drives": 2} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				f := w.Start().WithUpkeep()
				m, members := rotThirdMember(w, f)
				for _, x := range members[:reopened] {
					drive := w.Drive(m, x.Drive)
					drive.Lose()
					time.AfterFunc(time.Second, func() {
						drive.Touch() // it no longer vouches for its contents
						drive.Recover()
					})
				}
				time.Sleep(5 * time.Minute)

				if err := readAll(w); err != nil {
					w.Errorf("one drive has rotted, and the others have been back for five minutes with all their bytes: %v", err)
				}
			})
		})
	}
}

// Three drives are at fault, so the page is lost. The group must be rebuilt all the same, and the
// page must go on reading as lost when the drives with its remains have been replaced too.
func TestOneLostPageDoesNotStopItsGroupsRebuild(t *testing.T) {
	for _, lost := range []string{"a leaf", "a ledger"} {
		t.Run(lost, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				f := w.Start()
				store(w, f, "bucket", 1)
				m := f.Session.Map()
				id, pages := fullestGroup(w, f)
				page, other := pages[0], pages[len(pages)-1]
				if lost == "a ledger" {
					page = cell.Tracts(m, id)[0].Ledger
				}
				members := m.Groups[id].Members
				rot(w, m, members[0], page)
				rot(w, m, members[1], page)
				w.Drive(m, members[2].Drive).Empty()
				f.WithUpkeep()
				time.Sleep(2 * time.Minute)
				if g := f.Session.Map().Groups[id]; slices.ContainsFunc(g.Members, func(x cluster.Member) bool { return x.State == cluster.Wiped }) {
					w.Fatalf("one page is lost, and two minutes later its group has not been rebuilt: %+v", g.Members)
				}

				w.Drive(m, members[0].Drive).Empty()
				w.Drive(m, members[1].Drive).Empty()
				time.Sleep(2 * time.Minute)
				if g := f.Session.Map().Groups[id]; !g.Whole() {
					w.Errorf("the group has not been rebuilt again: %+v", g.Members)
				}
				cells := cell.Open(f.Session, 0)
				var want error // A ledger is made anew.
				if lost == "a leaf" {
					want = cell.ErrDamaged
				}
				if _, err := cells.Read(w.Context(), page); !errors.Is(err, want) {
					w.Errorf("a read of the lost page gives: %v", err)
				}
				// The other may have been merged away and freed, but it then still has a version.
				neverWritten, err := cells.Read(w.Context(), cell.At(id, uint32(cell.Count(m))/uint32(len(m.Groups))-1))
				w.Must(err)
				if p, err := cells.Read(w.Context(), other); err != nil || p.Same(neverWritten) {
					w.Errorf("another page of the group is gone: %v", err)
				}
			})
		})
	}
}

// The rebuild would give up the last sound copy, on a drive that is only lost for a while.
func TestAPageIsNotWrittenOffWhileALostDriveMayComeBack(t *testing.T) {
	for name, draining := range map[string]bool{"in service": false, "being drained": true} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				f := w.Start()
				third, _, page := rotTwoCopies(w, f)
				if draining {
					_, err := f.Session.Apply(w.Context(), cluster.Drain(third))
					w.Must(err)
				}
				drive := w.Drive(f.Session.Map(), third)
				drive.Lose()
				f.WithUpkeep()
				time.Sleep(2 * time.Minute)
				drive.Recover()
				time.Sleep(time.Minute)
				_, err := cell.Open(f.Session, 0).Read(w.Context(), page)
				w.Must(err)
			})
		})
	}
}

// rotTwoCopies damages a page on all its drives but the third.
func rotTwoCopies(w *stack.World, f *stack.Frontend) (third cluster.DriveID, _ cluster.GroupID, _ cell.Addr) {
	store(w, f, "bucket", 1)
	m := f.Session.Map()
	id, pages := fullestGroup(w, f)
	members := m.Groups[id].Members
	rot(w, m, members[0], pages[0])
	rot(w, m, members[1], pages[0])
	return members[2].Drive, id, pages[0]
}

func expectProblem(w *stack.World, f *stack.Frontend, verdict admin.Severity, code admin.Code) {
	w.Helper()
	s := statusOf(w, f)
	if s.Verdict != verdict || !slices.ContainsFunc(s.Problems, func(p admin.Problem) bool { return p.Code == code }) {
		w.Errorf("status should be %s, with %s, and says: %s", verdict, code, s.Text(false))
	}
}

// The third drive is dead, and is retired without a blank one in its place.
func TestOneLostPageDoesNotKeepADeadDriveFromBeingRetired(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		third, id, _ := rotTwoCopies(w, f)
		w.Drive(f.Session.Map(), third).Lose()
		time.Sleep(5 * time.Second)
		_, err := f.Session.Apply(w.Context(), cluster.Drain(third))
		w.Must(err)
		f.WithUpkeep()
		time.Sleep(time.Minute)
		if pages := f.Session.Map().LostPages; len(pages) != 1 || pages[0].WrittenOff {
			w.Errorf("while the drive may come back, the map lists %+v", pages)
		}

		preview, err := f.Session.Preview(w.Context(), cluster.DeclareLost(third))
		w.Must(err)
		if len(preview.Steps) == 0 {
			w.Error("the tool would say that there is nothing to change")
		}
		_, err = f.Session.Apply(w.Context(), cluster.DeclareLost(third))
		w.Must(err)
		time.Sleep(time.Minute)
		if g := f.Session.Map().Groups[id]; len(g.Absent) > 0 {
			w.Errorf("one page is lost, and a minute later its group has not been rebuilt: %+v", g)
		}
		_, err = f.Session.Apply(w.Context(), cluster.Remove(third))
		w.Must(err)
	})
}

func TestStatusTellsOfALostPageUntilItCanBeRead(t *testing.T) {
	for _, fate := range []string{"comes back", "is replaced"} {
		t.Run("its third drive "+fate, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				f := w.Start()
				third, _, _ := rotTwoCopies(w, f)
				drive := w.Drive(f.Session.Map(), third)
				drive.Lose()
				f.WithUpkeep()
				time.Sleep(time.Minute)
				expectProblem(w, f, admin.Unavailable, admin.MetadataUnavailable)

				if fate == "is replaced" {
					drive.Empty()
				}
				drive.Recover()
				time.Sleep(2 * time.Minute)
				if fate == "is replaced" {
					expectProblem(w, f, admin.Damaged, admin.MetadataLost)
				} else {
					w.Must(protected(w, f))
				}
			})
		})
	}
}

// rotEveryCopy loses a page of the fullest group.
func rotEveryCopy(w *stack.World, f *stack.Frontend, choose func(cluster.GroupID, []cell.Addr) cell.Addr) {
	store(w, f, "bucket", 1)
	m := f.Session.Map()
	id, pages := fullestGroup(w, f)
	page := choose(id, pages)
	for _, x := range m.Groups[id].Members {
		at := m.Layout.SlabOffset(x.Slab) + int64(uint32(page))*cell.Size
		w.Drive(m, x.Drive).Flip(fabric.Fast, at+cell.Size-1)
	}
}

func TestALostPageHasItsDrivesVerifiedOnlyOnce(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		rotEveryCopy(w, f, func(_ cluster.GroupID, pages []cell.Addr) cell.Addr { return pages[0] })
		f.WithUpkeep()
		time.Sleep(2 * time.Minute)
		before := f.Session.Map()
		time.Sleep(time.Minute)
		if f.Session.Map().ReconfiguredSince(before) {
			w.Error("the page is still reported as new rot")
		}
	})
}

func TestALostLedgerIsMadeAnew(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		var ledger cell.Addr
		rotEveryCopy(w, f, func(id cluster.GroupID, _ []cell.Addr) cell.Addr {
			ledger = cell.Tracts(f.Session.Map(), id)[0].Ledger
			return ledger
		})
		f.WithUpkeep()
		time.Sleep(2 * time.Minute)
		if _, _, err := cell.Open(f.Session, 0).Usage(w.Context()); err != nil {
			w.Error("the space cannot be measured:", err)
		}
		w.Must(protected(w, f))

		// Rebuilds go by the new ledger.
		m := f.Session.Map()
		for _, x := range m.Groups[ledger.Group()].Members {
			w.Drive(m, x.Drive).Empty()
			time.Sleep(time.Minute)
		}
		w.Must(readAll(w))
	})
}
