package stripe

// Many sessions, each with a share of only an arena or two.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/test/testtier"
)

// small drives have 45 bulk zones of 1 MiB, in 22 arenas.
var small = clustertest.Options{DriveSize: 64 * mib, BufferSize: 6 * mib}

func skipIfShort(t *testing.T) {
	if testtier.Quick() {
		t.Skip("it writes hundreds of megabytes, which takes minutes under the race detector")
	}
}

// A crowd is some front-ends that all do upkeep.
type crowd []*frontEnd

func (r *rig) joinCrowd(sessions int) (c crowd) {
	for range sessions {
		c = append(c, r.join())
	}
	time.Sleep(time.Second) // for the deal to settle
	for _, f := range c {
		f.tending()
	}
	time.Sleep(2 * time.Second)
	return c
}

// together runs work on every front-end at once.
func (c crowd) together(work func(i int, f *frontEnd) error) {
	c[0].rig.Helper()
	failures := make([]error, len(c))
	var running sync.WaitGroup
	for i, f := range c {
		running.Go(func() { failures[i] = work(i, f) })
	}
	running.Wait()
	c[0].rig.must(errors.Join(failures...))
}

// fill has every front-end write until it is refused. It returns each one's files.
func (c crowd) fill(sizes ...int) [][]uint64 {
	files := make([][]uint64, len(c))
	c.together(func(i int, f *frontEnd) error {
		for n := 0; ; n++ {
			file, err := f.tryCreate(sizes[n%len(sizes)])
			if errors.Is(err, ErrFull) {
				return nil
			}
			if err != nil {
				return err
			}
			files[i] = append(files[i], file)
			time.Sleep(5 * time.Millisecond)
		}
	})
	return files
}

func (r *rig) liveBytes() (total int64) {
	for _, file := range r.model.files() {
		total += totalBytes(r.model.pieces(file))
	}
	return total
}

func (f *frontEnd) usage() Usage {
	f.rig.Helper()
	u, err := f.Usage(f.rig.ctx)
	f.rig.must(err)
	return u
}

// everyArena reads the bulk tier afresh, and returns it with the bytes that its
// segments could hold.
func (f *frontEnd) everyArena() (all *share, inUse int64) {
	f.rig.Helper()
	m := f.session.Map()
	all, err := f.space.scan(f.rig.ctx, bulk.everyArena(m.Layout), func(seg *segment) {
		inUse += int64(bulk.zoneRows(m.Layout) * seg.rowBytes())
	})
	f.rig.must(err)
	return all, inUse
}

// expectRest fails if any session goes on claiming zones with nothing to do.
func (c crowd) expectRest() {
	c[0].rig.Helper()
	claims := func() (total uint64) {
		for _, f := range c {
			f.numbers.mu.Lock()
			total += f.numbers.serial
			f.numbers.mu.Unlock()
		}
		return total
	}
	before := claims()
	time.Sleep(2 * bulkGrace)
	if more := claims() - before; more > 0 {
		c[0].rig.Errorf("an idle cluster has tried %d more claims", more)
	}
}

func (f *frontEnd) addEnclosure(driveSize int64) {
	f.rig.Helper()
	_, err := f.session.Apply(f.rig.ctx, cluster.AddEnclosure(f.rig.AddEnclosureOf(driveSize).Addresses()))
	f.rig.must(err)
}

func TestSpaceInUseStaysNearTheLiveData(t *testing.T) {
	skipIfShort(t)
	for _, sessions := range []int{2, 12} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				c := r.joinCrowd(sessions)
				segmentSize := int64(6 * bulk.zoneRows(c[0].session.Map().Layout) * bulk.payloadSize())
				random := rand.New(rand.NewPCG(1, 2))
				var checkpoints [][]uint64
				for round := range 12 {
					// A third of each checkpoint is kept for good, so no segment dies whole.
					known := r.model.files()
					count := 2 + random.IntN(96/sessions)
					c.together(func(_ int, f *frontEnd) error {
						f.createMany(count, 256*kib)
						f.createMany(4, 4*kib)
						return nil
					})
					checkpoints = append(checkpoints, r.model.files()[len(known):])
					if round >= 2 {
						for _, file := range checkpoints[round-2] {
							if random.IntN(3) > 0 {
								c[0].remove(file)
							}
						}
					}
					time.Sleep(3 * bulkGrace)
					_, inUse := c[0].everyArena()
					live := r.liveBytes()
					if limit := live*5/4 + 2*segmentSize*int64(sessions); inUse > limit {
						r.Errorf("after round %d, %d MiB of data take %d MiB, not %d", round, live/mib, inUse/mib, limit/mib)
					}
				}
				c[0].verifyAll()
			})
		})
	}
}

func TestNoWriteWaitsForAClaimInAClusterWithRoom(t *testing.T) {
	skipIfShort(t)
	scenario(t, clustertest.Options{}, func(r *rig) {
		c := r.joinCrowd(8)
		// The first writes more than its share holds, and has to borrow.
		sizes := []int{int(c[0].usage().Free) / 6, 8 * mib}
		for range 2 {
			c.together(func(i int, f *frontEnd) error {
				for written := 0; written < sizes[min(i, 1)]/2; written += mib {
					for _, a := range []*appender{f.small, f.large} {
						a.mu.Lock()
						ready := len(a.open) > 0
						a.mu.Unlock()
						if !ready {
							return fmt.Errorf("session %d has no %v segment open after %d MiB", i, a.tier, written/mib)
						}
					}
					f.create(mib)
					f.create(16 * kib)
					time.Sleep(time.Millisecond)
				}
				return nil
			})
			time.Sleep(2 * maxOpenTime)
		}
	})
}

func TestAnIdleCrowdRests(t *testing.T) {
	testtier.Heavy(t)
	for _, sessions := range []int{12, 40} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			scenario(t, tiny, func(r *rig) {
				c := r.joinCrowd(sessions)
				time.Sleep(10 * time.Second)
				c.expectRest()
			})
		})
	}
}

func TestIdleSessionsDoNotKeepTheBufferFromABusyOne(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		r.joinCrowd(12)
		f := r.join().tending()
		r.within(10*time.Second, func() error {
			if f.segmentOf(f.create(kib)).tier() != buffer {
				return errors.New("small writes still pass the buffer")
			}
			return nil
		})
	})
}

func TestACrowdCanWriteWhatIsSaidToBeFree(t *testing.T) {
	skipIfShort(t)
	for _, sessions := range []int{6, 16, 30} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			scenario(t, small, func(r *rig) {
				c := r.joinCrowd(sessions)
				free := c[0].usage().Free
				c.fill(256 * kib)
				if stored := r.liveBytes(); stored < free*9/10 || stored > free {
					r.Errorf("stored %d MiB where %d were free", stored/mib, free/mib)
				}
			})
		})
	}
}

// However a crowd fills the cluster, cleaning must be left a segment to copy into.
func TestACrowdLeavesTheReserveAlone(t *testing.T) {
	skipIfShort(t)
	for _, sessions := range []int{6, 16, 30} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			scenario(t, small, func(r *rig) {
				c := r.joinCrowd(sessions)
				m := c[0].session.Map()
				for round := range 3 {
					files := c.fill(256*kib, 256*kib, 256*kib, 20*kib)
					time.Sleep(10 * time.Second)
					all, _ := c[0].everyArena()
					if free, floor := all.room(m).free, int64(lastResortSegments*6); free < floor {
						r.Fatalf("round %d has left %d zones of data free, of a reserve of %d", round, free, floor)
					}
					// No segment is left wholly dead, so only cleaning can help.
					before := r.liveBytes()
					for i, file := range slices.Concat(files...) {
						if i%3 > 0 {
							c[0].remove(file)
						}
					}
					c[0].createMany(int(before-r.liveBytes())/mib/8, mib)
				}
				c[0].verifyAll()
				r.within(time.Minute, c[0].sound)
			})
		})
	}
}

func TestAFullClusterRebuildsOntoASpareDrive(t *testing.T) {
	skipIfShort(t)
	for _, sessions := range []int{2, 16} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			// Each segment is on every drive, so the lost strips have only one place to go.
			o := small
			o.Drives = 2
			scenario(t, o, func(r *rig) {
				c := r.joinCrowd(sessions)
				c.fill(mib)
				c[0].drive(0).Lose()
				c[0].enclosureOf(0).AddDrive()
				_, err := c[0].session.Apply(r.ctx, cluster.AddEnclosure(c[0].enclosureOf(0).Addresses()))
				r.must(err)
				letMapSettle()
				r.within(time.Minute, c[0].sound)
				c[0].verifyAll()
			})
		})
	}
}

func TestAFullClusterGainsRoomFromOneMoreEnclosure(t *testing.T) {
	skipIfShort(t)
	for name, want := range map[string]struct {
		sessions  int
		driveSize int64
		oneIn     int64 // the least gain
	}{
		"2":  {2, small.DriveSize, 8},
		"16": {16, 2 * small.DriveSize, 8},
		// Each share is levelled to within a zone a drive, and these have only two or four.
		"16 with tiny shares": {16, small.DriveSize, 16},
	} {
		t.Run(name, func(t *testing.T) {
			o := small
			o.DriveSize = want.driveSize
			scenario(t, o, func(r *rig) {
				c := r.joinCrowd(want.sessions)
				c.fill(mib)
				before := r.liveBytes()
				c[0].addEnclosure(o.DriveSize)
				time.Sleep(time.Minute)
				c.fill(mib)
				gained := r.liveBytes() - before
				r.Logf("a quarter more drives took %d MiB more than %d", gained/mib, before/mib)
				if gained < before/want.oneIn {
					r.Errorf("that is less than one part in %d", want.oneIn)
				}
				r.within(time.Minute, c[0].sound)
			})
		})
	}
}

// The small drives are soon full, and segments are then narrower than the hardware.
func TestCleaningRestsOnDrivesOfUnequalSize(t *testing.T) {
	skipIfShort(t)
	o := clustertest.Options{Enclosures: 3, DriveSize: 128 * mib, BufferSize: 6 * mib}
	scenario(t, o, func(r *rig) {
		c := r.joinCrowd(3)
		for range 6 {
			c[0].addEnclosure(40 * mib)
		}
		letMapSettle()
		c[0].createMany(int(c[0].usage().Free*7/10/mib), mib)
		time.Sleep(2 * time.Minute)
		c.expectRest()
		r.must(c[0].sound())
	})
}

func TestAClusterMovesToDrivesOfAnotherSize(t *testing.T) {
	skipIfShort(t)
	for _, size := range []int64{40 * mib, 512 * mib} {
		t.Run(fmt.Sprint(size/mib), func(t *testing.T) {
			scenario(t, small, func(r *rig) {
				c := r.joinCrowd(8)
				c.together(func(_ int, f *frontEnd) error {
					f.createMany(12, mib)
					return nil
				})
				var old []cluster.DriveID
				for d := range c[0].session.Map().Drives {
					old = append(old, cluster.DriveID(d))
				}
				for range 4 {
					_, err := c[0].session.Apply(r.ctx, cluster.AddReplacement(r.AddEnclosureOf(size).Addresses(), old[:9]))
					r.must(err)
				}
				letMapSettle()
				_, err := c[0].session.Apply(r.ctx, cluster.Drain(old[:9]...))
				r.must(err)
				r.within(2*time.Minute, func() error {
					h, err := c[0].Health(r.ctx)
					if err != nil || slices.Max(h.DriveBytes[:9]) > 0 {
						return fmt.Errorf("health is %+v, %v", h, err)
					}
					return nil
				})
				free := min(c[0].usage().Free, 200*mib)
				c.together(func(_ int, f *frontEnd) error {
					f.createMany(int(free/2/mib)/len(c), mib)
					return nil
				})
				c[0].verifyAll()
				r.within(time.Minute, c[0].sound)
			})
		})
	}
}

// A pass of the scrub can take a month, and the deal changes whenever a session does.
func TestTheScrubFollowsTheDeal(t *testing.T) {
	skipIfShort(t)
	scenario(t, clustertest.Options{}, func(r *rig) {
		r.join()
		f := r.join()
		time.Sleep(time.Second)
		f.createMany(120, mib)
		f.foreground.Begin() // so that the pass takes minutes
		f.tending()
		time.Sleep(scrubTime)
		for range 4 { // The second of six shares has nothing of the second of two.
			r.join()
		}
		time.Sleep(2 * maxLullWait)
		select {
		case <-f.host.PauseBefore(func(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk }):
			r.Error("the session goes on with a share that it no longer has")
		case <-time.After(2 * maxLullWait):
		}
	})
}

func TestDamageInAnOpenSegmentIsReported(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		c := r.joinCrowd(2)
		seg := c[0].segmentOf(c[0].create(mib))
		for strip := range parityStrips + 1 {
			c[0].rot(seg, strip, 0)
		}
		r.within(2*time.Minute, func() error {
			if h, err := c[1].Health(r.ctx); err != nil || h.Damaged.Segments != 1 {
				return fmt.Errorf("health is %+v, %v", h, err)
			}
			return nil
		})
	})
}

// A slowIndex takes a second over each question, and counts them.
type slowIndex struct {
	Index
	questions *atomic.Int64
}

func (x slowIndex) Live(ctx context.Context, pieces []Piece) ([]Piece, error) {
	x.questions.Add(1)
	time.Sleep(time.Second)
	return x.Index.Live(ctx, pieces)
}

func TestTheAuditHasOneBudgetForTheCluster(t *testing.T) {
	skipIfShort(t)
	scenario(t, small, func(r *rig) {
		const period = 5 * time.Minute
		var questions atomic.Int64
		c := r.joinWithData(16)
		for _, f := range c {
			r.upkeep.Go(func() { f.newMaintainer(slowIndex{f, &questions}).keepAuditing(r.ctx) })
		}
		time.Sleep(period)
		budget := int64(maxAuditors*period/(auditRest*time.Second)) + int64(len(c))
		if asked := questions.Load(); asked > budget || asked < budget/2 {
			r.Errorf("the sessions surveyed %d segments, on a budget of %d", asked, budget)
		}
	})
}

// The sessions start together, and each has a few segments to scrub.
func TestTheScrubHasOneBudgetForTheCluster(t *testing.T) {
	skipIfShort(t)
	scenario(t, small, func(r *rig) {
		c := r.joinWithData(16)
		bytesRead := func() (total int64) {
			for _, f := range c {
				total += f.host.Stats().BytesRead
			}
			return total
		}
		before := bytesRead()
		for _, f := range c {
			r.upkeep.Go(func() { f.newMaintainer(f).keepScrubbing(r.ctx) })
		}
		time.Sleep(scrubTime + time.Second)
		if read := bytesRead() - before; read > minScrubRate*5/4 {
			r.Errorf("the scrub read %d MiB in its first second", read/mib)
		}
		time.Sleep(scrubTime / 2)
		if read := bytesRead() - before; read < r.liveBytes() {
			r.Errorf("the scrub has read only %d MiB", read/mib)
		}
	})
}
