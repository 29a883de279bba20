package restart

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/stripe"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// An site is a simulated cluster with one front-end, as its operator sees it.
type site struct {
	*stack.World
	frontend *stack.Frontend
	files    map[string][]byte // all that has been acked
}

func operate(t *testing.T, o clustertest.Options, test func(*site)) {
	o.Seed, o.BufferSize = max(o.Seed, 1), 32<<20
	stack.Run(t, o, func(w *stack.World) {
		test(&site{World: w, frontend: w.Start().WithUpkeep(), files: map[string][]byte{}})
	})
}

// tool opens the cluster as the commands do.
func (s *site) tool() *frontend.Stack {
	s.Helper()
	tool, err := s.tryTool()
	s.Must(err)
	return tool
}

func (s *site) tryTool() (*frontend.Stack, error) {
	ctx, cancel := context.WithTimeout(s.Context(), 20*time.Second)
	defer cancel()
	return frontend.Open(ctx, s.NewHost(), cluster.Options{Seeds: s.seeds(), Observer: true, Tool: true, Logger: s.frontend.Session.Logger()}, 1<<20)
}

func (s *site) seeds() (seeds []string) {
	for _, e := range s.frontend.Session.Map().Enclosures {
		seeds = append(seeds, e.Servers...)
	}
	return seeds
}

// status is "shoal status".
func (s *site) status() admin.Status {
	var tool *frontend.Stack
	defer func() {
		if tool != nil {
			tool.Close()
		}
	}()
	monitor := admin.Monitor{Fabric: s.NewHost(), Seeds: s.seeds(), Layers: func(context.Context) (_ admin.Layers, err error) {
		if tool == nil {
			if tool, err = s.tryTool(); err != nil {
				return admin.Layers{}, err
			}
		}
		return tool.Layers(), nil
	}}
	return monitor.Status(s.Context())
}

func (s *site) awaitHealth() (status admin.Status) {
	s.Helper()
	s.Within(3*time.Minute, func() error {
		if status = s.status(); !status.Healthy {
			return errors.New(status.Text(false))
		}
		return nil
	})
	return status
}

// drain is "shoal drain". It returns nil where that prints "Removed".
func (s *site) drain(patience time.Duration, names ...string) error {
	tool := s.tool()
	defer tool.Close()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	drives, err := admin.FindDrives(tool.Session.Map(), names)
	s.Must(err)
	if _, err := tool.Layers().FillAfterDrain(ctx, drives); err != nil {
		return err
	}
	if _, err := tool.Session.Apply(ctx, cluster.Drain(drives...)); err != nil {
		return err
	}
	return tool.Layers().FinishDrain(ctx, drives, func(int64, int64) {})
}

// store writes so many files of a size, each under a new name.
func (s *site) store(count, size int) {
	s.Helper()
	for range count {
		s.Must(s.tryStore(size))
	}
}

func (s *site) tryStore(size int) error {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	name, content := fmt.Sprintf("%0200d", len(s.files)), make([]byte, size)
	rand.NewChaCha8([32]byte{byte(len(s.files)), byte(len(s.files) >> 8)}).Read(content)
	file, _, err := s.frontend.Create(ctx, fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Regular})
	if err == nil && size > 0 {
		_, err = s.frontend.Write(ctx, fs.Caller{}, file.Ino, 0, content)
	}
	if err == nil {
		s.files[name] = content
	}
	return err
}

// readBack returns nil if all that was acked can be read within a minute.
func (s *site) readBack() error {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	for name, want := range s.files {
		got := make([]byte, len(want))
		file, _, err := s.frontend.Lookup(ctx, fs.Caller{}, fs.Root, name)
		if err == nil {
			_, _, err = s.frontend.Read(ctx, fs.Caller{}, file.Ino, 0, got)
		}
		if err == nil && !bytes.Equal(got, want) {
			err = errors.New("wrong bytes")
		}
		if err != nil {
			return fmt.Errorf("read file %s: %w", strings.TrimLeft(name, "0"), err)
		}
	}
	return nil
}

// An enclosure falls silent for two seconds while it is being drained. When drain says
// that it "holds nothing that the cluster needs", it is unplugged. Then two drives fail.
func TestDrainedHardwareIsNotNeeded(t *testing.T) {
	testtier.Heavy(t)
	for name, silence := range map[string]time.Duration{"no silence": 0, "a short silence": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operate(t, clustertest.Options{Enclosures: 5}, func(s *site) {
				s.store(5000, 0)
				s.store(8, 1<<20)
				s.awaitHealth()
				// Copying the metadata takes longer than moving the data, as with many small files.
				s.frontend.Session.Close()
				s.frontend = s.Start()
				go s.frontend.Data.Tend(s.frontend.Session.Context(), s.frontend.Index())
				time.AfterFunc(time.Minute, func() { s.frontend.WithUpkeep() })

				if silence > 0 {
					time.AfterFunc(time.Second, s.Enclosure(4).Freeze)
					time.AfterFunc(time.Second+silence, s.Enclosure(4).Thaw)
				}
				s.Must(s.drain(15*time.Minute, "enc4"))
				s.Enclosure(4).Kill()

				m := s.frontend.Session.Map()
				weakest := slices.MinFunc(m.Groups, func(a, b cluster.Group) int { return m.GroupTolerance(a) - m.GroupTolerance(b) })
				for _, x := range weakest.Members[:2] {
					s.Drive(m, x.Drive).Lose()
				}
				time.Sleep(2 * time.Minute)
				// Ten drives are left for the metadata of fifteen.
				if status := s.status(); !lacksAtMostSpareRoom(status) {
					s.Errorf("a client gets: %v\n%s", s.readBack(), status.Text(false))
				}
			})
		})
	}
}

// lacksAtMostSpareRoom reports whether all is rebuilt, and only the second of two more lost drives could lack successors.
func lacksAtMostSpareRoom(status admin.Status) bool {
	isWorse := func(p admin.Problem) bool { return p.Severity != admin.Notice && p.Code != admin.SpareRoomLow }
	return status.CanLose != nil && *status.CanLose >= 1 && !slices.ContainsFunc(status.Problems, isWorse)
}

// Drives fail one by one, and each is rebuilt elsewhere before the next.
func TestStatusIsHealthyOnlyWhileTwoMoreDrivesCanGo(t *testing.T) {
	operate(t, clustertest.Options{}, func(s *site) {
		s.store(100, 0)
		for e := range s.Enclosures() {
			s.Enclosure(e).Drive(0).Lose()
			time.Sleep(time.Minute)
			status := s.status()
			if !lacksAtMostSpareRoom(status) || status.Healthy != (*status.CanLose == 2) {
				s.Fatalf("with %d drives lost:\n%s", e+1, status.Text(false))
			}
			if !status.Healthy {
				_, err := s.frontend.Session.Apply(s.Context(), cluster.AddEnclosure(s.AddEnclosure().Addresses()))
				s.Must(err)
				s.awaitHealth()
				return
			}
		}
		s.Fatal("spare room never ran low")
	})
}

// One drive's file system is full. Another drive fails, or an enclosure restarts.
func TestAFullHostDoesNotStopReads(t *testing.T) {
	testtier.Heavy(t)
	for name, faults := range map[string]func(*site){
		"one host is full, and one drive is lost": func(s *site) {
			s.Enclosure(0).Drive(0).SetFull(true)
			time.Sleep(5 * time.Second)
			s.Enclosure(1).Drive(0).Lose()
		},
		"every host is full, and two drives are lost": func(s *site) {
			s.fillHosts()
			s.Enclosure(1).Drive(0).Lose()
			s.Enclosure(2).Drive(0).Lose()
		},
		"every host is full, and an enclosure restarts": func(s *site) {
			s.fillHosts()
			s.Enclosure(1).Kill()
			time.Sleep(3 * time.Second)
			s.Enclosure(1).Restart()
			s.Within(time.Minute, func() error {
				if tolerance := s.frontend.Session.Map().Tolerance(); tolerance < 2 {
					return fmt.Errorf("with every drive back, the metadata can lose %d", tolerance)
				}
				return nil
			})
		},
		"one enclosure's host is full, and another restarts": func(s *site) {
			for slot := range 3 {
				s.Enclosure(0).Drive(slot).SetFull(true)
			}
			time.Sleep(5 * time.Second)
			s.Enclosure(1).Kill()
			time.Sleep(3 * time.Second)
			s.Enclosure(1).Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			operate(t, clustertest.Options{}, func(s *site) {
				s.store(3000, 0)
				s.store(8, 1<<20)
				s.awaitHealth()
				faults(s)
				time.Sleep(time.Minute)
				s.frontend = s.Start() // with no hints
				if err := s.readBack(); err != nil {
					s.Errorf("a minute later: %v\n%s", err, s.status().Text(false))
				}
			})
		})
	}
}

func (s *site) fillHosts() {
	for _, e := range s.Enclosures() {
		for slot := range 3 {
			e.Drive(slot).SetFull(true)
		}
	}
	time.Sleep(5 * time.Second)
}

// Drives fail one by one, and are rebuilt elsewhere, until no slab is left for that.
func TestFilesCanBeReadWhenNoSlabIsFree(t *testing.T) {
	operate(t, clustertest.Options{Enclosures: 5}, func(s *site) {
		s.store(3000, 0)
		s.awaitHealth()
		for n := 0; !slices.ContainsFunc(s.frontend.Session.Map().Groups, cluster.Group.Short); n++ {
			if n == 8 {
				s.Fatal("no group goes on without a successor")
			}
			s.Enclosure(n % 5).Drive(n / 5).Lose()
			time.Sleep(20 * time.Second)
		}
		s.frontend = s.Start() // with no hints
		s.Must(s.readBack())
		if status := s.status(); status.Healthy {
			s.Errorf("some metadata takes no writes, and status says:\n%s", status.Text(false))
		}
	})
}

func TestASmallerReplacementDriveIsRebuilt(t *testing.T) {
	operate(t, clustertest.Options{}, func(s *site) {
		s.store(100, 1<<20)
		s.awaitHealth()
		const zones = 16
		l := s.frontend.Session.Map().Layout
		s.Enclosure(0).Drive(0).Replace(l.ZoneOffset(l.BufferZones-1) + l.BufferZoneSize + zones*l.BulkZoneSize)
		time.Sleep(10 * time.Second)
		if d := s.frontend.Session.Map().Drives[0]; d.State != cluster.Up || d.BulkZones != zones {
			s.Fatalf("the replacement is %+v", d)
		}
		s.awaitHealth()
		s.Must(s.readBack())
	})
}

// A drain takes a scan that finds nothing on its drives for proof that they are empty.
func TestAScanThatAGrowthOvertakesMissesNoSegment(t *testing.T) {
	operate(t, clustertest.Options{}, func(s *site) {
		host := s.NewHost()
		tool, err := frontend.Open(s.Context(), host, cluster.Options{Seeds: s.seeds(), Observer: true, Tool: true}, 1<<20)
		s.Must(err)
		defer tool.Close()
		paused := host.PauseBefore(sim.Nth(1))
		scanned := make(chan stripe.Health)
		go func() {
			health, err := tool.Layers().Data.Health(s.Context())
			if err != nil {
				s.Error(err)
			}
			scanned <- health
		}()
		<-paused
		_, err = s.frontend.Session.Apply(s.Context(), cluster.AddEnclosure(s.AddEnclosure().Addresses()))
		s.Must(err)
		s.store(100, 1<<20)
		time.Sleep(time.Minute)
		s.frontend.Host.Kill()
		host.Resume()
		overtaken := <-scanned
		fresh, err := tool.Layers().Data.Health(s.Context())
		if s.Must(err); !slices.Equal(overtaken.DriveBytes, fresh.DriveBytes) {
			s.Errorf("the drives hold %v, and the scan found %v", fresh.DriveBytes, overtaken.DriveBytes)
		}
	})
}

// The second drain is asked for before the first has moved anything.
func TestADrainCountsTheDataThatAnotherHasYetToMove(t *testing.T) {
	operate(t, clustertest.Options{Enclosures: 8}, func(s *site) {
		s.store(200, 1<<20)
		time.Sleep(time.Minute)
		s.awaitHealth()
		s.frontend.Host.Kill()
		tool := s.tool()
		defer tool.Close()
		m := tool.Session.Map()
		first, second := slices.Concat(m.DrivesOf(0), m.DrivesOf(1)), m.DrivesOf(2)
		time.Sleep(time.Minute)
		together, err := tool.Layers().FillAfterDrain(s.Context(), slices.Concat(first, second))
		s.Must(err)
		_, err = tool.Session.Apply(s.Context(), cluster.Drain(first...))
		s.Must(err)
		inTurn, err := tool.Layers().FillAfterDrain(s.Context(), second)
		s.Must(err)
		if inTurn < 0.95*together || inTurn > 1.15*together {
			s.Errorf("%.1f%% is foretold for one drain of them all, and %.1f%% for two", 100*together, 100*inTurn)
		}
	})
}

// There is room for either drain, and not for both. The other begins just after this one's estimate.
func TestOfTwoDrainsThatAreConfirmedAtOnceOneIsRefused(t *testing.T) {
	operate(t, clustertest.Options{Enclosures: 8}, func(s *site) {
		s.store(20, 1<<20)
		time.Sleep(time.Minute)
		s.awaitHealth()
		tool := s.tool()
		defer tool.Close()
		ctx, l := s.Context(), tool.Layers()
		own, other := tool.Session.Map().DrivesOf(0), tool.Session.Map().DrivesOf(1)
		alone, err := l.FillAfterDrain(ctx, own)
		s.Must(err)
		beginOther := sync.OnceFunc(func() {
			_, err := s.frontend.Session.Apply(ctx, cluster.Drain(other...))
			s.Must(err)
		})
		errNoRoom := errors.New("no room")
		err = l.BeginDrain(ctx, cluster.Drain(own...), own, func() error {
			fill, err := l.FillAfterDrain(ctx, own)
			beginOther()
			if fill > 1.05*alone {
				return errNoRoom
			}
			return err
		})
		if !errors.Is(err, errNoRoom) || tool.Session.Map().Drives[own[0]].Draining {
			s.Errorf("the second drain gets: %v", err)
		}
	})
}

func TestADrainThatLacksRoomIsRefusedWhileItsEnclosureRestarts(t *testing.T) {
	testtier.Heavy(t)
	operate(t, clustertest.Options{DriveSize: 96 << 20}, func(s *site) {
		tool := s.tool()
		defer tool.Close()
		drives := tool.Session.Map().DrivesOf(3)
		for fill := 0.0; fill < 0.75; {
			s.store(8, 1<<20)
			time.Sleep(5 * time.Second)
			status := s.status()
			fill = status.Data.Fill()
		}
		s.Enclosure(3).Kill()
		time.Sleep(5 * time.Second)
		_, err := tool.Session.Refresh(s.Context())
		s.Must(err)
		if _, err := tool.Layers().FillAfterDrain(s.Context(), drives); !errors.Is(err, cluster.ErrRefused) {
			s.Errorf("a drain of the silent enclosure gets: %v", err)
		}
		_, err = tool.Session.Apply(s.Context(), cluster.DeclareLost(drives...))
		s.Must(err)
		_, err = tool.Layers().FillAfterDrain(s.Context(), drives)
		s.Must(err)
	})
}

// An enclosure takes at most two strips of a stripe, so most of the large one's room is of no use.
func TestADrainForetellsTheFillWithDrivesOfTwoSizes(t *testing.T) {
	operate(t, clustertest.Options{Enclosures: 3}, func(s *site) {
		tool := s.tool()
		defer tool.Close()
		old := tool.Session.Map().DrivesOf(0)
		_, err := tool.Session.Apply(s.Context(), cluster.AddReplacement(s.AddEnclosureOf(4<<30).Addresses(), old))
		s.Must(err)
		s.store(100, 1<<20)
		time.Sleep(time.Minute)
		used := s.awaitHealth().Data.Used
		foretold, err := tool.Layers().FillAfterDrain(s.Context(), old)
		s.Must(err)
		s.Must(s.drain(5*time.Minute, "enc0"))
		time.Sleep(time.Minute)
		if fill := float64(used) / float64(s.awaitHealth().Data.Capacity); fill > 1.25*foretold {
			s.Errorf("what was in use takes %.1f%%, and %.1f%% was foretold", 100*fill, 100*foretold)
		}
	})
}
