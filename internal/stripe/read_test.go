package stripe

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/pace"
)

func TestAnyTwoBlocksOfARowMayBeBad(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		for _, size := range []int{5 * kib, 200 * kib} {
			file := f.create(size)
			seg := f.segmentOf(file)
			for i := range seg.strips {
				for j := range i {
					// Another row may have two others bad.
					flip := func() {
						f.rot(seg, i, 1)
						f.rot(seg, j, 1)
						f.rot(seg, (i+1)%len(seg.strips), 2)
						f.rot(seg, (j+1)%len(seg.strips), 2)
					}
					flip()
					r.must(f.verify(r.ctx, file))
					flip()
				}
			}
			for i := range 3 {
				f.rot(seg, i, 1)
			}
			if err := f.verify(r.ctx, file); !errors.Is(err, ErrDamaged) {
				r.Errorf("with three bad blocks in a row: %v", err)
			}
		}
	})
}

func TestABlockIsGoodOnlyInItsOwnPlace(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join(), r.join()
		file := a.create(200 * kib)
		seg, other, m := a.segmentOf(file), b.segmentOf(b.create(200*kib)), a.session.Map()
		block := func(seg *segment, strip, row int) []byte {
			st := seg.strips[strip]
			return a.drive(st.drive).Peek(fabric.Bulk, st.offset(m, bulk, row), fabric.BulkBlock)
		}
		for row, impostor := range [][]byte{block(other, 0, 0), block(seg, 1, 1), block(seg, 0, 5), make([]byte, fabric.BulkBlock)} {
			a.drive(seg.strips[0].drive).Poke(fabric.Bulk, seg.strips[0].offset(m, bulk, row), impostor)
			r.must(a.verify(r.ctx, file))
		}
	})
}

func TestAReadWaitsForSilentDrivesOnlyIfItMust(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(mib)
		seg := f.segmentOf(file)
		enclosure := f.enclosureOf(seg.strips[0].drive)
		enclosure.Freeze()
		ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		defer cancel()
		r.must(f.verify(ctx, file))

		for i, st := range seg.strips {
			if f.enclosureOf(st.drive) != enclosure {
				f.rot(seg, i, 0)
				break
			}
		}
		outcome := start(func() error { return f.verify(r.ctx, file) })
		select {
		case err := <-outcome:
			r.Fatalf("with two strips silent and one bad, the read ended with %v", err)
		case <-time.After(10 * time.Second):
		}
		// The bad block is all that stays missing.
		enclosure.Thaw()
		r.must(<-outcome)
	})
}

func TestAReaderHasABadBlockRepaired(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		file := f.create(mib)
		f.rot(f.segmentOf(file), 0, 3)
		f.verifyAll()
		r.within(time.Second, f.sound)
	})
}

func TestAnOpenSegmentIsVerifiedSoonAfterItsDriveIsBlamed(t *testing.T) {
	for _, wait := range []time.Duration{0, watchTime - 16*time.Millisecond, watchTime - 8*time.Millisecond} {
		t.Run(wait.String(), func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				f := r.join().tending()
				file := f.create(mib)
				f.rot(f.segmentOf(file), 0, 3)
				time.Sleep(wait)
				before := f.session.Map()
				f.verifyAll()
				for sameRot(before, f.session.Map()) {
					r.must(pace.Sleep(r.ctx, time.Millisecond))
				}
				r.within(3*watchTime, f.sound)
			})
		})
	}
}

func TestDeletedDataStaysReadableForAWhile(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		writer, reader := r.join().tending(), r.join().tending()
		file := writer.create(mib)
		ref, want := r.model.pieces(file)[0].Ref, r.model.content(file)
		read := func(f *frontEnd) error {
			got := make([]byte, ref.Length)
			err := f.Read(r.ctx, ref, got)
			if err == nil && string(got) != string(want) {
				return errWrongBytes
			}
			return err
		}
		r.must(read(reader))
		r.letClose()
		writer.remove(file)
		time.Sleep(bulkGrace - 2*time.Second)
		r.must(read(r.join().tending()))

		// The reader's hint comes to name zones that hold other data.
		r.within(10*time.Second, writer.vacant)
		var err error
		for err == nil {
			writer.createMany(6, mib)
			err = read(reader)
		}
		if !errors.Is(err, ErrGone) {
			r.Errorf("reading a freed segment: %v", err)
		}
	})
}

func TestAPrefetchDeliversTheRightBytesOrNone(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(100 * kib)
		ref, got := r.model.pieces(file)[0].Ref, make([]byte, 100*kib)
		p := f.Prefetch(ref)
		if p.Deliver(ref.Slice(1, ref.Length), got) {
			r.Error("it delivered for another ref")
		}
		if !p.Deliver(ref, got) || string(got) != string(r.model.content(file)) || p.Deliver(ref, got) {
			r.Error("it did not deliver exactly once")
		}
		f.rot(f.segmentOf(file), 1, 0)
		if f.Prefetch(ref).Deliver(ref, got) {
			r.Error("it delivered a rotten block")
		}
	})
}

func TestDataOnLostDrivesIsNotCalledBeyondRepair(t *testing.T) {
	scenario(t, clustertest.Options{Enclosures: 6, Drives: 2}, func(r *rig) {
		f := r.join()
		file := f.create(2 * mib)
		r.letClose()
		strips := f.segmentOf(file).strips[:3]
		for _, st := range strips {
			f.drive(st.drive).Lose()
			time.Sleep(time.Minute) // for the metadata to move
		}
		if err := f.verify(r.ctx, file); !errors.Is(err, ErrNeedsLostDrive) || !errors.Is(err, ErrDamaged) {
			r.Errorf("with three drives lost: %v", err)
		}
		f.drive(strips[0].drive).Recover()
		letMapSettle()
		f.verifyAll()
	})
}
