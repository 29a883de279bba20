package stripe

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/txn"
)

func TestCheckFindsPlantedDamage(t *testing.T) {
	mark := func(f *frontEnd, take, free []place) {
		f.rig.must(f.db.Run(f.rig.ctx, func(tx *txn.Tx) error {
			zoneChange{take: take, free: free}.commit(tx, f.session.Map(), new(moveCost))
			return nil
		}))
	}
	for fault, plant := range map[Fault]func(*frontEnd, *segment){
		Degraded: func(f *frontEnd, seg *segment) { f.rot(seg, 7, 0) },
		Damaged: func(f *frontEnd, seg *segment) {
			for strip := range 3 {
				f.rot(seg, strip, 0)
			}
		},
		BadParity: func(f *frontEnd, seg *segment) {
			m, block := f.session.Map(), noise(1, fabric.BulkBlock)
			columns{seg: seg}.seal(m).stamp(block, 6, 0)
			f.drive(seg.strips[6].drive).Poke(fabric.Bulk, seg.strips[6].offset(m, bulk, 0), block)
		},
		LeakedZone:    func(f *frontEnd, seg *segment) { mark(f, []place{{zone: seg.strips[0].zone + 50}}, nil) },
		UnclaimedZone: func(f *frontEnd, seg *segment) { mark(f, nil, seg.places()[:1]) },
		SharedZone: func(f *frontEnd, seg *segment) {
			f.rig.must(f.put(f.rig.ctx, segmentKey(seg.id+100), seg.encode()))
		},
		Misplaced: func(f *frontEnd, seg *segment) {
			f.rig.must(f.amend(f.rig.ctx, seg.id, func(seg *segment) { seg.strips[0].drive = seg.strips[1].drive }))
		},
		OrphanBackRefs: func(f *frontEnd, seg *segment) {
			f.rig.must(f.putBackRefs(f.rig.ctx, []Piece{{1, 0, Ref{Segment: seg.id + 100, Rows: 1, Length: 1}}}))
		},
		BadRecord: func(f *frontEnd, seg *segment) { f.rig.must(f.put(f.rig.ctx, segmentKey(seg.id), []byte("junk"))) },
	} {
		t.Run(string(fault), func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				f := r.join()
				file := f.create(100 * kib)
				r.letClose()
				r.must(f.sound())
				plant(f, f.segmentOf(file))
				problems := f.problems()
				i := slices.IndexFunc(problems, func(p Problem) bool { return p.Fault == fault })
				if i < 0 || fault == Damaged && problems[i].Piece != r.model.pieces(file)[0] {
					r.Errorf("found %v", problems)
				}
			})
		})
	}
}

func TestCheckNamesADriveAsStatusDoes(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(100 * kib)
		r.letClose()
		seg := f.segmentOf(file)
		f.rot(seg, 7, 0)
		want := "blocks are bad or missing on " + f.session.Map().DriveName(seg.strips[7].drive)
		if problems := f.problems(); len(problems) != 1 || !strings.HasSuffix(problems[0].Detail, want) {
			r.Errorf("found %v", problems)
		}
	})
}

func TestCheckPieceWantsASegmentAndABackReference(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		good := r.model.pieces(f.create(100 * kib))[0]
		for _, c := range []struct {
			spoil func(*Piece)
			want  error
		}{
			{func(p *Piece) { p.Offset, p.Ref = 10, p.Ref.Slice(10, 20) }, nil},
			{func(p *Piece) { p.File++ }, ErrNoBackRef},
			{func(p *Piece) { p.Offset++ }, ErrNoBackRef},
			{func(p *Piece) { p.Ref.Length++ }, ErrNoBackRef},
			{func(p *Piece) { p.Ref.Segment += 100 }, ErrGone},
		} {
			p := good
			c.spoil(&p)
			if err := f.CheckPiece(r.ctx, p); !errors.Is(err, c.want) {
				r.Errorf("%+v: got %v, want %v", p, err, c.want)
			}
		}
	})
}
