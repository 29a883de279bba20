package stripe

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/codec"
	"shoal/internal/fabric"
)

var withoutColumns = clustertest.Options{Without: []cluster.Feature{cluster.Columns}}

// skip has the front-end's next stripes skip the given strips.
func (f *frontEnd) skip(strips stripSet) {
	f.large.mu.Lock()
	defer f.large.mu.Unlock()
	f.large.skipMore = func(c columns) columns { return columns{c.seg, c.skipped | strips} }
}

// createBands writes a file with each mask, into one segment.
func (f *frontEnd) createBands(masks ...stripSet) (files []uint64) {
	for _, mask := range masks {
		f.skip(mask)
		file := f.create(100 * kib)
		if got := f.model.pieces(file)[0].Ref.Skipped; stripSet(got) != mask {
			f.rig.Fatalf("a stripe skips %b, want %b", got, mask)
		}
		files = append(files, file)
	}
	return files
}

// These skip data, nothing, parity, and all that can be skipped of eight strips.
var someMasks = []stripSet{0b00000010, 0, 0b11000000, 0b01101011, 0b10000001}

func TestARefIsWrittenInTheEarliestVersionThatHoldsIt(t *testing.T) {
	ref := Ref{Segment: 3<<seriesShift | 5<<serialShift | 6, Row: 7, Rows: 8, Offset: 9, Length: 10}
	if got := ref.Append(nil); !bytes.Equal(got, []byte{3, 5, 6, 7, 8, 9, 10}) {
		t.Errorf("a Ref with no mask is written as %v", got)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		ref.Segment = SegmentID(random.Uint64())
		ref.Skipped = random.Uint32N(1 << random.IntN(maxWidth+1))
		r := codec.NewReader(ref.Append(nil))
		if got := ReadRef(&r); got != ref || r.End() != nil {
			t.Fatalf("%+v comes back as %+v, %v", ref, got, r.End())
		}
	}
	later := codec.NewReader(codec.Writer{3, 5}.Uint((maskedRefVersion + 1) << serialShift).Uint(7).Uint(8).Uint(9).Uint(10))
	if ReadRef(&later); later.Err() == nil {
		t.Error("a Ref of a later version was decoded")
	}
}

func TestNothingHasAMaskUntilTheFeatureIsOn(t *testing.T) {
	scenario(t, withoutColumns, func(r *rig) {
		f := r.join().skipping()
		if seg := f.segmentOf(f.create(mib)); r.model.hasMasks() || seg.encode()[0] != fullSegmentVersion {
			r.Fatal("the new format is in use")
		}
		_, err := f.session.Apply(r.ctx, cluster.EnableFeatures())
		r.must(err)
		for range 40 {
			f.create(mib)
		}
		if !r.model.hasMasks() {
			r.Error("no stripe has skipped a column")
		}
		f.verifyAll()
		r.must(f.sound())
	})
}

func TestAnyTwoDrivesCanGoUnderMaskedStripes(t *testing.T) {
	const width = 8
	for first := range width {
		for second := range first {
			t.Run("", func(t *testing.T) {
				scenario(t, clustertest.Options{}, func(r *rig) {
					f := r.join()
					seg := f.segmentOf(f.createBands(someMasks...)[0])
					f.drive(seg.strips[first].drive).Empty()
					f.drive(seg.strips[second].drive).Lose()
					letMapSettle()
					r.join().verifyAll()
					r.within(2*time.Minute, f.tending().sound)
					f.verifyAll()
				})
			})
		}
	}
}

func TestAWrongMaskFindsNoSoundBlock(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		for _, file := range f.createBands(someMasks...) {
			seg, p := f.segmentOf(file), r.model.pieces(file)[0]
			for _, wrong := range someMasks {
				if wrong == stripSet(p.Ref.Skipped) {
					continue
				}
				g := newGrid(f.session.Map(), band{columns{seg, wrong}, p.Ref.rows()})
				r.must(g.load(r.ctx, f.Store, f.session.Map(), seg.allStrips()))
				if slices.Max(g.sound) != 0 {
					r.Errorf("blocks with the mask %b pass under %b", p.Ref.Skipped, wrong)
				}
				g.free()
				misled := p
				misled.Ref.Skipped = uint32(wrong)
				if err := f.Read(r.ctx, misled.Ref, make([]byte, p.Ref.Length)); !errors.Is(err, ErrDamaged) {
					r.Errorf("a read with the wrong mask: %v", err)
				}
				if err := f.CheckPiece(r.ctx, misled); !errors.Is(err, ErrNoBackRef) {
					r.Errorf("a check of a Ref with the wrong mask: %v", err)
				}
			}
		}
	})
}

// The last stripe skips the drive that restarts, so the probe of its last row meets a hole.
func TestAHoleIsNotRot(t *testing.T) {
	for name, ownerDies := range map[string]bool{"closed": false, "adopted": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				owner, f := r.join(), r.join()
				file, upkeep := owner.createBands(someMasks...)[0], f.newMaintainer(f)
				if ownerDies {
					owner.host.Kill()
					r.within(time.Minute, func() error {
						sealed, err := f.session.Seal(r.ctx)
						r.must(err)
						r.must(upkeep.adopt(r.ctx, sealed, f.segmentOf(file)))
						if f.segmentOf(file).state != closed {
							return errors.New("the segment has not been adopted")
						}
						return nil
					})
				} else {
					r.letClose()
				}
				seg := f.segmentOf(file)
				f.enclosureOf(seg.strips[0].drive).Restart()
				letMapSettle()
				m := f.session.Map()
				if !seg.diagnose(m, time.Now()).in[suspect].has(0) {
					r.Fatal("the strip is not in doubt")
				}
				probed := &patient{id: seg.id}
				r.must(upkeep.probe(r.ctx, m, probed))
				if probed.margin < 0 {
					r.Error("a hole was taken for a sign of an old disk")
				}
				r.must(upkeep.scrub(r.ctx, seg.id))
				letMapSettle()
				if rotted := f.rotted(); rotted != nil {
					r.Errorf("the map doubts %v", rotted)
				}
				if d := f.segmentOf(file).diagnose(f.session.Map(), time.Now()); d.needy() != 0 || f.problems() != nil {
					r.Errorf("strips %b need mending, and there are these problems: %v", d.needy(), f.problems())
				}
			})
		})
	}
}

// A block that is all zeros looks just like a hole in a new zone.
func TestRotBesideAHoleIsFoundAndMended(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.createBands(someMasks...)[0]
		r.letClose()
		m, seg := f.session.Map(), f.segmentOf(file)
		victim := seg.strips[len(seg.strips)-1]
		f.drive(victim.drive).Poke(fabric.Bulk, victim.offset(m, bulk, 0), make([]byte, fabric.BulkBlock))
		r.must(f.newMaintainer(f).scrub(r.ctx, seg.id))
		letMapSettle()
		if rotted := f.rotted(); !slices.Equal(rotted, []cluster.DriveID{victim.drive}) {
			r.Errorf("drive %d has rot, but the map doubts %v", victim.drive, rotted)
		}
		if problems := f.problems(); problems != nil {
			r.Error(problems)
		}
	})
}

// An owner is paused with a masked stripe on the drives, and its back-reference not yet sent. Another
// front-end then copies a strip away, and passes over those rows. The owner wakes, and acks them.
func TestNoStripOfAnOpenSegmentIsMovedWhileAMaskMayArrive(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg := owner.segmentOf(owner.createBands(0b10)[0])
		letMapSettle()
		owner.db.Cells().ForgetHints() // so that the stripe is sent before its back-reference
		paused := owner.host.PauseBefore(func(_ int, op *fabric.Op) bool {
			return !op.Urgent && op.Space == fabric.Fast && len(op.Patches) > 0
		})
		acked := start(func() error { _, err := owner.tryCreate(512 * kib); return err })
		<-paused
		time.Sleep(10 * time.Millisecond)

		mover := other.newMaintainer(other)
		_, err := mover.rehome(r.ctx, other.session.Map(), seg, 0, func(cluster.DriveID) bool { return true })
		r.must(err)
		mended := mover.mend(r.ctx, seg.id, false)
		owner.host.Resume()
		r.must(<-acked)
		if problems := other.problems(); problems != nil {
			r.Fatalf("the mend ended with %v, and then: %v", mended, problems)
		}

		// The owner is fenced, so its next write closes the segment. The move is then made.
		owner.create(100 * kib)
		owner.tending()
		other.tending()
		r.within(10*time.Second, func() error {
			moved, err := other.fetch(r.ctx, seg.id)
			if err == nil && moved.strips[0].place == seg.strips[0].place {
				err = errors.New("the strip has not moved")
			}
			return err
		})
		r.must(other.sound())
	})
}

func (f *frontEnd) holes() (blocks int) {
	for _, seg := range f.segments(bulk) {
		blocks += seg.holes
	}
	return blocks
}

func TestHolesAreRepackedOnceTheyHaveOutlivedTheirHour(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		f.skip(0b11)
		f.createMany(24, mib)
		r.letClose()
		cleaned := f.tendCounting(0)
		time.Sleep(2 * writeLull)
		if cleaned.Load() > mib { // The last segment is nearly empty.
			r.Fatalf("%d bytes were copied within the hour", cleaned.Load())
		}
		for _, seg := range f.segments(bulk) {
			r.must(f.amend(r.ctx, seg.id, func(seg *segment) { seg.changed = seg.changed.Add(-holeLife) }))
		}
		time.Sleep(2 * bulkGrace)
		if holes := f.holes(); holes > 0 {
			r.Errorf("%d blocks of holes are left", holes)
		}
		f.verifyAll()
	})
}

// One enclosure of eight is slow for as long as it may be skipped.
func TestAClusterWithHolesTakesAsMuchAsOneWithout(t *testing.T) {
	o := tiny
	o.Enclosures, o.Drives, o.DriveSize = minEnclosuresToSkip, 1, 64*mib
	stored := map[bool]int{}
	for _, hasHoles := range []bool{false, true} {
		inBubble(t, o, func(r *rig) {
			f := r.join().tending()
			f.large.mu.Lock()
			f.large.skipMore = func(c columns) columns {
				if hasHoles && f.large.roomForHoles > 0 {
					c.skipped |= 0b11
				}
				return c
			}
			f.large.mu.Unlock()
			for {
				_, err := f.tryCreate(mib)
				if errors.Is(err, ErrFull) {
					break
				}
				r.must(err)
				stored[hasHoles]++
			}
			f.verifyAll()
		})
	}
	if stored[true] < stored[false]*97/100 {
		t.Errorf("%d MiB fit with holes, and %d without", stored[true], stored[false])
	}
}
