package projects

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/internal/stripe"
	"shoal/internal/txn"
	"shoal/test/testtier"
)

// firstChunk returns the live value of a file's first chunk, and then its versions.
func (l *lab) firstChunk(file schema.Ino) (values []txn.Version) {
	from, to := file.ChunkSpan(0, 1)
	l.Must(l.b.DB.ScanVersions(l.Context(), from, to, func(v txn.Version) bool {
		values = append(values, v)
		return true
	}))
	return values
}

func (l *lab) oldestSegment(file schema.Ino) stripe.SegmentID {
	values := l.firstChunk(file)
	return schema.DecodeChunk(0, values[len(values)-1].Value)[0].Ref.Segment
}

// Writers release all that they delete, so the cleaner must find out for itself how full a segment is.
func TestTheCleanerMovesWhatASnapshotHoldsOnlyIfThatGainsRoom(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	const files, size = 200, 512 << 10
	for _, isSparse := range []bool{false, true} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(l.b.addProject("/p", project.Settings{}))
			want := contents{}
			for i := range files {
				want[fmt.Sprint(i)] = noise(uint64(i), size)
				l.Must(l.b.put(fmt.Sprint("/p/", i), want[fmt.Sprint(i)]))
				if isSparse && i%8 > 1 {
					delete(want, fmt.Sprint(i))
					l.Must(l.b.remove(fmt.Sprint("/p/", i)))
				}
			}
			sample := l.attr("/p/1").Ino
			before := l.oldestSegment(sample)
			l.Must(l.b.snapshot("/p", "v1"))
			l.expectContents(l.a, "/p/.snapshot/v1", want) // Its hints will point at freed segments.
			for i := range files {
				if _, exists := want[fmt.Sprint(i)]; exists && i%8 != 0 {
					l.Must(l.b.remove(fmt.Sprint("/p/", i)))
				}
			}
			l.b.WithUpkeep()
			l.a.WithUpkeep()
			time.Sleep(5 * time.Minute)
			if isMoved := l.oldestSegment(sample) != before; isMoved != isSparse {
				l.Errorf("is its segment sparse: %v; has the file been moved: %v", isSparse, isMoved)
			}
			l.expectContents(l.a, "/p/.snapshot/v1", want)
			l.expectClean()
		})
	}
}

// Each move divides an extent, until the version's record has no room for more.
func TestASnapshotsChunkCanBeMovedInManyPieces(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const pieces, pieceSize, second = 150, 1000, 200_000
		data := noise(1, 250_000)
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.upload("/p/f", data)))
		// The bytes between these two are still read from the upload's part.
		l.Must(errors.Join(l.b.writeAt("/p/f", 0, data[:pieces*pieceSize]), l.b.writeAt("/p/f", second, data[second:])))
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.write("/p/f", noise(2, len(data)))))
		file := l.attr("/p/f").Ino
		for at := int64(0); at < pieces*pieceSize; at += pieceSize {
			old := schema.DecodeChunk(0, l.firstChunk(file)[1].Value).Within(at, at+pieceSize)[0]
			written, err := l.b.Data.Write(l.Context(), uint64(file), at, []byte(data[at:old.End()]))
			l.Must(err)
			l.Must(l.b.Index().Move(l.Context(), stripe.Piece{File: uint64(file), Offset: at, Ref: old.Ref}, written.Pieces[0].Ref))
			written.Done()
		}
		l.expectContents(l.a, "/p/.snapshot/v1", contents{"f": data})
		l.recount(l.b)
		l.expectClean()
	})
}

func TestFsckNamesDamageThatOnlyASnapshotShows(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.put("/p/d/f", noise(1, 100_000))))
		file := l.attr("/p/d/f").Ino
		l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.removeTree("/p/d")))
		time.Sleep(2 * time.Minute)
		l.Must(errorOf(l.b.DB.EditVersions(l.Context(), l.firstChunk(file), func(v txn.Version) ([]byte, error) {
			list := schema.DecodeChunk(0, v.Value)
			list[0].Ref.Row++
			return list.EncodeChunk(), nil
		})))
		report, err := l.b.Fsck(l.Context(), false)
		namesIt := func(p fsck.Problem) bool { return strings.HasPrefix(p.Path, "/p/d/f (in a snapshot") }
		if err != nil || !slices.ContainsFunc(report.Problems, namesIt) {
			l.Errorf("fsck reports %+v (%v)", report, err)
		}
	})
}

// Reads as of a cut use hints, which nothing renews when the flush moves their bytes.
func TestAReaderOfSnapshotsAndClonesFollowsBytesThatHaveMoved(t *testing.T) {
	t.Parallel()
	for _, p := range []string{"/p/.snapshot/v1/f", "/p/clone"} {
		playWithoutUpkeep(t, func(l *lab) {
			data := noise(1, 9000)
			l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.put("/p/f", data)))
			l.Must(errors.Join(l.b.snapshot("/p", "v1"), l.b.clone("/p/f", "/p/clone", false)))
			l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
			file := l.attr("/p/f").Ino
			before := l.oldestSegment(file)
			l.Must(errorOf(l.a.get(p)))
			l.b.WithUpkeep()
			for i := range uint64(20) { // Others take the place of the old bytes.
				time.Sleep(10 * time.Second)
				l.Must(l.b.write("/other", noise(2+i, 30_000)))
			}
			if l.oldestSegment(file) == before {
				l.Fatal("the file has not been moved")
			}
			if got, err := l.a.get(p); got != data {
				l.Errorf("%s has %v (%v)", p, contents{"f": got}, err)
			}
		})
	}
}

func TestSnapshotsAreMeasuredSoonAfterAStall(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", noise(1, 9000)), l.b.snapshot("/p", "v1")))
		l.a.WithUpkeep()
		l.b.WithUpkeep()
		time.Sleep(10 * time.Second)
		for range 2 { // Each catches a pass.
			for _, e := range l.Enclosures() {
				e.Freeze()
			}
			time.Sleep(20 * time.Second)
			for _, e := range l.Enclosures() {
				e.Thaw()
			}
			time.Sleep(2 * time.Second)
		}
		time.Sleep(10 * time.Second)
		l.Must(l.b.writeAt("/p/f", 0, noise(2, 9000)))
		l.Within(20*time.Second, func() error {
			list, err := l.b.Snapshots(l.Context(), 0)
			if err == nil && list[0].Bytes == 0 {
				return errors.New("the snapshot is said to hold nothing")
			}
			return err
		})
	})
}
