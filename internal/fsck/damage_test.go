package fsck_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/keyspace"
	"shoal/internal/tree"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// A scene holds /d/e, /other, and /d/f, which is large enough for a stripe.
type scene struct {
	*stack.World
	*stack.Frontend
	d, e, other, f fs.Ino
	rotten         cell.Addr // the last page that rotPage spoiled
}

var (
	root    fs.Caller
	content = bytes.Repeat([]byte("shoal..."), 128<<10)
)

func newScene(w *stack.World) *scene {
	s := &scene{World: w, Frontend: w.Start()}
	create := func(dir fs.Ino, name string, kind fs.Kind) fs.Ino {
		attr, _, err := s.Create(w.Context(), root, dir, name, fs.Spec{Kind: kind})
		w.Must(err)
		return attr.Ino
	}
	s.d, s.other = create(fs.Root, "d", fs.Directory), create(fs.Root, "other", fs.Directory)
	s.e, s.f = create(s.d, "e", fs.Directory), create(s.d, "draft", fs.Regular)
	_, err := s.Write(w.Context(), root, s.f, 0, content)
	w.Must(err)
	s.rename(s.d, "draft", s.d, "f")
	time.Sleep(5 * time.Second) // for its segment to close
	w.Must(s.Swept())
	return s
}

func (s *scene) rename(from fs.Ino, name string, to fs.Ino, newName string) {
	_, _, err := s.Rename(s.Context(), root, from, name, to, newName)
	s.Must(err)
}

func inodeKey(ino fs.Ino) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(ino))
}

func (s *scene) records(prefix ...byte) (records []txn.Record) {
	s.Must(s.DB.Scan(s.Context(), prefix, keyspace.End(prefix), func(key, value []byte) bool {
		records = append(records, txn.Record{Key: key, Value: value})
		return true
	}))
	return records
}

// An arena's record has a shorter key than those of its segments.
func isArena(r txn.Record) bool { return len(r.Key) == 4 }

func (s *scene) segments() []txn.Record {
	return slices.DeleteFunc(s.records(keyspace.Segments), isArena)
}

func (s *scene) arenas() []txn.Record {
	return slices.DeleteFunc(s.records(keyspace.Segments), func(r txn.Record) bool { return !isArena(r) })
}

func (s *scene) inode(ino fs.Ino) txn.Record { return s.records(inodeKey(ino)...)[0] }

func (s *scene) entry(dir fs.Ino, name string) txn.Record {
	entries := s.records(append(inodeKey(dir), 'e')...)
	return entries[slices.IndexFunc(entries, func(r txn.Record) bool { return string(r.Key[12:]) == name })]
}

// inLane gives an entry at home the key that it would have in a shared lane.
func inLane(r txn.Record) txn.Record {
	dir, lane, name := r.Key[1:9], r.Key[10:12], r.Key[12:]
	return txn.Record{Key: slices.Concat([]byte{keyspace.Lanes}, lane, dir, name), Value: r.Value}
}

// plant writes a record past all the rules.
func (s *scene) plant(r txn.Record) {
	s.Must(s.DB.Run(s.Context(), func(tx *txn.Tx) error {
		tx.Put(r.Key, r.Value)
		return nil
	}))
}

func (s *scene) drop(records ...txn.Record) {
	for _, r := range records {
		s.plant(txn.Record{Key: r.Key})
	}
}

// isolate gives an inode's records a leaf of their own, and finds its cell.
func (s *scene) isolate(ino fs.Ino) (addr cell.Addr) {
	s.Must(s.DB.Cut(s.Context(), inodeKey(ino)))
	s.Must(s.DB.Cut(s.Context(), inodeKey(ino+1)))
	time.Sleep(time.Second)
	s.Must(stack.EveryPage(s.Session, s.DB.Cells(), func(a cell.Addr, page *cell.Page) error {
		if records := tree.LeafRecords(page.Body()); len(records) > 0 && bytes.Equal(records[0].Key, inodeKey(ino)) {
			addr = a
		}
		return nil
	}))
	return addr
}

func (s *scene) rotPage(a cell.Addr, copies int) {
	s.rotten = a
	m := s.Session.Map()
	for _, x := range m.Groups[a.Group()].Members[:copies] {
		s.Drive(m, x.Drive).Flip(fabric.Fast, m.Layout.SlabOffset(x.Slab)+int64(uint32(a))*cell.Size+cell.Size/2)
	}
}

// rotAgainIfMended is for a page with one rotten copy, which a reader mends if it happens to choose that copy.
func (s *scene) rotAgainIfMended() {
	badCopies := func() int {
		_, bad, err := s.DB.Cells().Audit(s.Context(), s.rotten)
		s.Must(err)
		return bad
	}
	if badCopies() == 0 {
		s.rotPage(s.rotten, 1)
	}
	if first, second := badCopies(), badCopies(); first != 1 || second != 1 {
		s.Fatalf("audits found %d bad copies and then %d, but should leave the one alone", first, second)
	}
}

// rotData spoils the strips in the first few enclosures.
func (s *scene) rotData(enclosures int) {
	for _, e := range s.Enclosures()[:enclosures] {
		for slot := range 3 {
			e.Drive(slot).Rot(fabric.Bulk, 201)
		}
	}
}

func (s *scene) check(repair bool) fsck.Report {
	report, err := s.Start().Fsck(s.Context(), repair) // with no hints
	s.Must(err)
	return report
}

func TestPlantedDamageIsFound(t *testing.T) {
	for _, c := range []struct {
		name        string
		plant       func(*scene)
		fault, path string
		verdict     fsck.Verdict
		repairable  bool
	}{
		{"an inode is missing", func(s *scene) { s.drop(s.inode(s.e)) }, "dangling-entry", "/d/e", fsck.Damaged, true},
		{"a link is not counted", func(s *scene) {
			old := s.inode(s.f)
			_, _, err := s.Link(s.Context(), root, s.f, s.d, "g")
			s.Must(err)
			s.plant(old)
		}, "wrong-links", "", fsck.Damaged, true},
		{"a directory has missed its move", func(s *scene) {
			old := s.inode(s.e)
			s.rename(s.d, "e", s.other, "e")
			s.plant(old)
		}, "wrong-parent", "/other/e", fsck.Damaged, true},
		{"a name is missing", func(s *scene) { s.drop(s.entry(s.d, "f")) }, "unreachable", "", fsck.Damaged, true},
		{"a directory is inside itself", func(s *scene) {
			name := s.entry(fs.Root, "d")
			s.drop(name)
			s.plant(txn.Record{Key: append(inodeKey(s.e), name.Key[9:]...), Value: name.Value})
		}, "wrong-parent", "", fsck.Damaged, true},
		{"a name is in the lane of a narrow directory", func(s *scene) {
			name := s.entry(s.d, "f")
			s.drop(name)
			s.plant(inLane(name))
		}, "hidden-entry", "/d/f", fsck.Damaged, false},
		{"a name is in both places", func(s *scene) {
			s.Must(s.Widen(s.Context(), s.d))
			s.plant(inLane(s.entry(s.d, "f")))
		}, "hidden-entry", "/d/f", fsck.Damaged, false},
		{"a tombstone at home hides a name", func(s *scene) {
			s.Must(s.Widen(s.Context(), s.d))
			name := s.entry(s.d, "f")
			s.drop(name)
			s.plant(inLane(name))
			s.plant(txn.Record{Key: name.Key, Value: s.entry(s.d, "draft").Value})
		}, "hidden-entry", "/d/f", fsck.Damaged, false},
		{"a copy of a page is rotten", func(s *scene) { s.rotPage(s.isolate(s.f), 1) }, "bad-copy", "", fsck.Degraded, true},
		{"a page is lost", func(s *scene) { s.rotPage(s.isolate(s.other), 3) }, "lost-page", "", fsck.Damaged, false},
		{"its records are lost", func(s *scene) { s.rotPage(s.isolate(s.other), 3) }, "lost-records", "", fsck.Damaged, false},
		{"a node is malformed", func(s *scene) {
			_, err := s.DB.Cells().Update(s.Context(), s.isolate(s.f), func(body []byte) bool {
				body[4] = 0xff // the count of records
				return true
			})
			s.Must(err)
		}, "bad-node", "", fsck.Damaged, false},
		{"back-references are missing", func(s *scene) { s.drop(s.records(keyspace.BackRefs)...) }, "dangling-extent", "/d/f", fsck.Damaged, false},
		{"a segment is missing", func(s *scene) { s.drop(s.segments()...) }, "dangling-extent", "/d/f", fsck.Damaged, false},
		{"its zones are leaked", func(s *scene) { s.drop(s.segments()...) }, "leaked-zone", "", fsck.Damaged, false},
		{"zones in use are free", func(s *scene) { s.drop(s.arenas()...) }, "unclaimed-zone", "", fsck.Damaged, false},
		{"two strips are rotten", func(s *scene) { s.rotData(1) }, "degraded", "", fsck.Degraded, false},
		{"all strips are rotten", func(s *scene) { s.rotData(4) }, "damaged", "/d/f", fsck.Damaged, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{}, func(w *stack.World) {
				s := newScene(w)
				c.plant(s)
				expectFound := func(report fsck.Report) {
					if t.Helper(); report.Verdict != c.verdict || !slices.ContainsFunc(report.Problems, func(p fsck.Problem) bool {
						return p.Fault == c.fault && (c.path == "" || p.Path == c.path)
					}) {
						w.Fatalf("%+v", report)
					}
				}
				for range 2 { // The first look changes nothing, except as any reader would.
					expectFound(s.check(false))
					if c.fault == "bad-copy" {
						s.rotAgainIfMended()
					}
				}

				repaired := s.check(true)
				if !c.repairable {
					expectFound(repaired)
					return
				}
				if after := s.check(false); repaired.Repaired == 0 || repaired.Verdict != fsck.Clean || after.Verdict != fsck.Clean || after.Files != 1 {
					w.Fatalf("the repair gave %+v, and then %+v", repaired, after)
				}
				data := make([]byte, len(content))
				if _, _, err := s.Read(w.Context(), root, s.f, 0, data); err != nil || !bytes.Equal(data, content) {
					w.Errorf("the file has not survived the repair: %v", err)
				}
			})
		})
	}
}
