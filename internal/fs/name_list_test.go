package fs_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A lister describes the directory "d" as "name:size ...", in the order of the names.
type lister func(s *scene, f *stack.Frontend, dir fs.Ino) (string, error)

var listers = map[string]lister{
	"READDIRPLUS": func(s *scene, f *stack.Frontend, dir fs.Ino) (string, error) {
		var items []string
		for cookie := uint64(0); ; {
			page, err := f.ReadDirPlus(s.Context(), root, dir, cookie, 5)
			if err != nil {
				return "", err
			}
			attrs, err := f.AttrsOfPage(s.Context(), page)
			for i, e := range page.Entries {
				cookie = e.Cookie
				items = append(items, fmt.Sprint(e.Name, ":", attrs[i].Size))
			}
			if err != nil || page.End {
				slices.SortFunc(items, byName)
				return strings.Join(items, " "), err
			}
		}
	},
	"ListObjects":           listingFrom("d/"),
	"ListObjects of a tree": listingFrom(""),
}

func byName(a, b string) int {
	return strings.Compare(strings.ReplaceAll(a, ":", "\x00"), strings.ReplaceAll(b, ":", "\x00"))
}

func listingFrom(prefix string) lister {
	return func(s *scene, f *stack.Frontend, _ fs.Ino) (string, error) {
		var items []string
		for q := (fs.Query{Prefix: prefix, Limit: 5}); ; {
			page, more, err := f.List(s.Context(), root, bucket, q)
			for _, item := range page {
				q.After = item.Key
				items = append(items, fmt.Sprint(strings.TrimPrefix(item.Key, "d/"), ":", item.Object.Size))
			}
			if err != nil || !more {
				return strings.Join(items, " "), err
			}
		}
	}
}

// A listing guesses from hints, and here those are always from before the last few changes.
func TestAListingShowsEveryAckedChangeWhateverItsHints(t *testing.T) {
	for name, list := range listers {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				random := rand.New(rand.NewPCG(1, 2))
				s.build("d/")
				sizes := map[string]int{}
				for step := range 150 {
					// Names that differ only in these suffixes share a lane.
					file := fmt.Sprint("f", random.IntN(3), []string{"", ".new", ".part", ".tmp", "~"}[random.IntN(5)])
					_, exists := sizes[file]
					switch choice := random.IntN(20); {
					case choice == 0:
						s.do(s.widen("d"))
					case choice == 1 || choice == 3:
						s.scatter()
					case choice == 2:
						s.do(s.rename("d", "old"))
						for file := range sizes {
							s.do(s.remove("old/" + file))
						}
						s.do(s.rmdir("old"), s.mkdir("d"))
						clear(sizes)
					case choice < 10 && exists:
						s.do(s.remove("d/" + file))
						delete(sizes, file)
					case choice < 14 && exists:
						s.do(s.truncate("d/"+file, int64(step)))
						sizes[file] = step
					default:
						s.do(s.put("d/"+file, strings.Repeat("x", step)))
						sizes[file] = step
					}
					var want []string
					for file, size := range sizes {
						want = append(want, fmt.Sprint(file, ":", size))
					}
					slices.SortFunc(want, byName)
					if random.IntN(2) == 0 {
						continue
					}
					if got, err := list(s, s.a, s.ino("d")); err != nil || got != strings.Join(want, " ") {
						s.Fatalf("after step %d the listing is %q, %v; want %v", step, got, err, want)
					}
				}
			})
		})
	}
}

// The guess leads to the file's leaf, which is read before the lane in which the file then gets its name.
func TestAListingNeverShowsAFileAsItWasBeforeItsRename(t *testing.T) {
	testtier.Heavy(t)
	for name, list := range listers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, pause := range stack.EveryPause() {
				stage(t, func(s *scene) {
					s.build("d/")
					s.do(s.widen("d"), s.put("d/f.tmp", "half"))
					s.Must(s.b.DB.Cut(s.Context(), inodeKey(s.ino("d/f.tmp")), []byte{keyspace.Inodes + 1}))
					dir := s.ino("d")
					var got string
					listing := s.interrupt(pause, func(f *stack.Frontend, _ fs.Caller) (err error) {
						got, err = list(s, f, dir)
						return err
					}, root)
					s.do(s.write("d/f.tmp", 0, "complete"), s.rename("d/f.tmp", "d/f"))
					s.Must(listing.Wake())
					if slices.Contains(strings.Fields(got), "f:4") {
						s.Errorf("paused at step %d, the listing is %s", step, got)
					}
				})
			}
		})
	}
}

// The directory's inode has moved to a leaf of which there is no hint, so it is read after the lanes.
// A client would keep a page for good if that had newer times than entries.
func TestAPageHasNoNewerTimesThanEntries(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for _, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("d/")
			s.do(s.widen("d"))
			s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Inodes + 1}))
			dir := s.ino("d")
			_, err := s.a.ReadDir(s.Context(), root, dir, 0, 100)
			s.Must(err)
			s.Must(s.b.DB.Cut(s.Context(), inodeKey(dir)))
			var page fs.DirPage
			listing := pause(s.a.Host, func() (err error) {
				page, err = s.a.ReadDir(s.Context(), root, dir, 0, 100)
				return err
			})
			s.do(s.create("d/f"), s.changingDir("d", fs.Change{Mtime: new(fs.Time(1))}))
			s.Must(listing.Wake())
			if page.Dir.Mtime == 1 && len(page.Entries) == 0 {
				s.Error("the page has the mtime that was set after a create, and not its name")
			}
			time.Sleep(2 * time.Second)
			s.expectRenewed(page, "d")
		})
	}
}

func TestAListingThatBeginsFromHintsChecksTheRightsOfNow(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=1")
		s.give("d", bob, 0o755)
		q := fs.Query{Prefix: "d/", Limit: 10}
		_, err := s.keys(alice, q)
		s.Must(err)
		s.give("d", bob, 0o700)
		_, err = s.keys(alice, q)
		s.expectError(err, fs.ErrAccess)

		s.give("d", bob, 0o755)
		_, err = s.a.ReadDirPlus(s.Context(), alice, s.ino("d"), 0, 10)
		s.Must(err)
		s.give("d", bob, 0o700)
		_, err = s.a.ReadDirPlus(s.Context(), alice, s.ino("d"), 0, 10)
		s.expectError(err, fs.ErrAccess)
	})
}

// The file's inode is read early, for the place that its directory then leaves.
func TestAListingNeverShowsAFileAsItWasBeforeItsDirectoryWasMoved(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("draft/f=half saved/")
			s.do(s.widen("saved"))
			finishListing := s.beginListing(pause, fs.Query{Limit: 10})
			s.do(s.write("draft/f", 0, "complete"), s.rename("draft", "saved/1"))
			if got := finishListing(); strings.Contains(got, "saved/1/f:4") {
				s.Errorf("paused at step %d, the listing is %s", step, got)
			}
		})
	}
}

// Some libraries put a directory's key whenever they are about to write there, and a job has thousands of writers.
func TestAListingEndsAlthoughItsDirectorysKeyIsPutAllTheTime(t *testing.T) {
	t.Parallel()
	stage(t, func(s *scene) {
		s.build("d/= d/f=1")
		isRead := func(_ int, op *fabric.Op) bool { return len(op.Patches) == 0 && !op.Urgent }
		var got string
		listed := make(chan error, 1)
		trap := s.a.Host.PauseBefore(isRead)
		go func() {
			page, more, err := s.a.List(s.Context(), root, bucket, fs.Query{Prefix: "d/", Limit: 10})
			got = describePage(page, more)
			listed <- err
		}()
		// A put between any two ops would starve the read of one leaf's copies.
		const opsPerPut = 3
		for ops, isListing := 0, true; isListing; s.a.Host.Resume() {
			select {
			case <-trap:
				if ops++; ops%opsPerPut == 0 {
					time.Sleep(time.Millisecond)
					s.do(s.put("d/", ""))
				}
				trap = s.a.Host.PauseAfter(isRead)
			case err := <-listed:
				s.a.Host.Disarm()
				s.Must(err)
				isListing = false
			}
		}
		if !strings.HasPrefix(got, "[d/:") || !strings.HasSuffix(got, " d/f:1]") {
			s.Errorf("the listing is %s", got)
		}
	})
}
