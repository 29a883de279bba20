package fs_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

var (
	alice = fs.Caller{UID: 1000, GID: 1000}
	bob   = fs.Caller{UID: 1001, GID: 1001}
)

// give sets the owner and the mode of a path.
func (s *scene) give(p string, owner fs.Caller, mode uint32) {
	_, err := s.b.SetAttr(s.Context(), root, s.ino(p), fs.Change{UID: &owner.UID, GID: &owner.GID, Mode: &mode})
	s.Must(err)
}

func (s *scene) stat(p string) fs.Attr {
	attr, err := s.b.GetAttr(s.Context(), s.ino(p))
	s.Must(err)
	return attr
}

func (s *scene) expectError(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Errorf("got %v, want %v", err, want)
	}
}

// keys lists every page of a query.
func (s *scene) keys(c fs.Caller, q fs.Query) (keys []string, err error) {
	for {
		page, more, err := s.a.List(s.Context(), c, bucket, q)
		for _, item := range page {
			keys = append(keys, item.Key)
			q.After = item.Key
		}
		if !more {
			return keys, err
		}
	}
}

func TestAListingDoesNotPassOverAnUnreadableDirectory(t *testing.T) {
	play(t, func(s *scene) {
		s.build("a=1 private/f=2 z=3")
		s.give("private", bob, 0o700)
		for _, limit := range []int{1, 2, 100} {
			_, err := s.keys(alice, fs.Query{Limit: limit})
			s.expectError(err, fs.ErrAccess)
		}
		for want, q := range map[string]fs.Query{
			"a private/ z": {Delimiter: "/", Limit: 1},
			"z":            {After: "private0", Limit: 1},
			"a":            {Prefix: "a", Limit: 1},
		} {
			if keys, err := s.keys(alice, q); err != nil || strings.Join(keys, " ") != want {
				s.Errorf("%+v lists %q, %v", q, keys, err)
			}
		}
	})
}

func TestListingsKeepSecrets(t *testing.T) {
	play(t, func(s *scene) {
		s.give(".", root, 0o777)
		s.Must(withDraft(s.a, []byte("1234"), func(d *fs.Draft) error {
			_, err := s.a.Put(s.Context(), bob, bucket, "pin", d, fs.Label{Tag: []byte("digest")}, nil)
			return err
		}))
		s.give("pin", bob, 0o600)
		_, err := s.a.StartUpload(s.Context(), bob, bucket, "private/name", nil)
		s.Must(err)
		for _, c := range []fs.Caller{alice, bob, root} {
			entitled := c.UID != alice.UID
			page, _, err := s.a.List(s.Context(), c, bucket, fs.Query{Limit: 10})
			s.Must(err)
			sawUpload := false
			s.Must(s.a.Uploads(s.Context(), c, bucket, nil, func(fs.Upload) { sawUpload = true }))
			if sawTag := page[0].Object.Tag != nil; sawTag != entitled || sawUpload != entitled {
				s.Errorf("user %d sees the tag: %v, and the upload: %v", c.UID, sawTag, sawUpload)
			}
		}
	})
}

func TestDeletingADirectoryNeedsTheRightsOfRmdir(t *testing.T) {
	for name, c := range map[string]struct {
		parentMode uint32
		refusal    error
	}{"closed": {0o755, fs.ErrAccess}, "sticky": {0o1777, fs.ErrNotOwner}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.give(".", root, 0o777)
				s.build("made/ marked/=")
				s.Must(s.put("implied/f", "1")(s.b, bob))
				s.give(".", root, c.parentMode)
				for _, dir := range []string{"made", "marked"} {
					s.give(dir, bob, 0o777)
				}
				s.expectError(s.delete("made/")(s.a, alice), c.refusal)
				s.expectError(s.delete("marked/")(s.a, alice), c.refusal)
				s.Must(s.delete("implied/f")(s.a, alice))
				s.expectError(s.put("implied", "in its place")(s.a, alice), c.refusal)
				s.expect("implied/ made/ marked/")

				s.give(".", root, 0o777)
				s.Must(s.delete("made/")(s.a, alice))
				s.Must(s.put("implied", "x")(s.a, alice))
				s.expect("implied=x marked/")
			})
		})
	}
}

func TestHardLinksAreProtected(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=secret")
		s.give(".", root, 0o777)
		for _, mode := range []uint32{0o600, 0o644, 0o622, 0o4666, 0o2676} {
			s.give("f", bob, mode)
			s.expectError(s.link("f", "loot")(s.a, alice), fs.ErrNotOwner)
		}
		s.Must(s.link("f", "own")(s.a, bob))
		s.give("f", bob, 0o666)
		s.Must(s.link("f", "shared")(s.a, alice))
	})
}

func TestAnObjectIsNoMoreOpenThanItsPlace(t *testing.T) {
	play(t, func(s *scene) {
		s.give(".", root, 0o1777)
		s.Must(s.put("d/f", "1")(s.a, alice))
		s.expectError(s.write("d/f", 0, "2")(s.b, bob), fs.ErrAccess)

		s.give("d/f", alice, 0o600) // The other front-end has hints from before this.
		s.Must(s.put("d/f", "3")(s.a, alice))
		if mode := s.stat("d/f").Mode; mode != 0o600 {
			s.Errorf("a private file has been replaced by one of mode %#o", mode)
		}
	})
}

func TestAnEmptyChangeChangesNothing(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=1")
		before := s.stat("f")
		_, err := s.a.SetAttr(s.Context(), alice, before.Ino, fs.Change{})
		s.Must(err)
		if after := s.stat("f"); after != before {
			s.Errorf("%+v has become %+v", before, after)
		}
	})
}

func TestRepairPutsNothingInAUsersLostAndFound(t *testing.T) {
	play(t, func(s *scene) {
		s.build("orphan=secret")
		trap, _, err := s.a.Create(s.Context(), alice, fs.Root, "lost+found", fs.Spec{Kind: fs.Directory})
		s.Must(err)
		inodes := []byte{keyspace.Inodes}
		s.do(s.rename("orphan", "doomed"))
		s.Must(s.b.DB.Scan(s.Context(), inodes, keyspace.End(inodes), func(key, _ []byte) bool {
			if strings.HasSuffix(string(key), "doomed") {
				s.Must(s.b.DB.Run(s.Context(), func(tx *txn.Tx) error {
					tx.Put(key, nil)
					return nil
				}))
			}
			return true
		}))
		report, err := s.b.Fsck(s.Context(), true)
		s.Must(err)
		page, err := s.b.ReadDir(s.Context(), alice, trap.Ino, 0, 10)
		s.Must(err)
		if report.Repaired == 0 || slices.ContainsFunc(page.Entries, func(e fs.DirEntry) bool { return e.Kind == fs.Regular }) {
			s.Errorf("after %+v, the user's directory holds %+v", report, page.Entries)
		}
		s.expectSound()
	})
}
