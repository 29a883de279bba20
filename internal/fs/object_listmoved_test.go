package fs_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Something is moved away while a listing is paused, and is changed only at its new place.
func TestAListingShowsNothingThatWasSavedElsewhere(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for name, c := range map[string]struct {
		query       fs.Query
		moved, made string
		// The listing must be one of these.
		want []string
	}{
		"a directory": {
			fs.Query{Prefix: "p/"}, "p/m", "away/sub/never",
			[]string{"[p/a:1 p/m/f:1 p/z:1]", "[p/a:1 p/z:1]"},
		},
		"a directory that fills the page": {
			fs.Query{Prefix: "p/", Limit: 2}, "p/m", "away/g",
			[]string{"[p/a:1 p/m/f:1] more", "[p/a:1 p/z:1]"},
		},
		"a directory above the prefix": {
			fs.Query{Prefix: "p/m/"}, "p", "away/m/never",
			[]string{"[p/m/f:1]", "[]"},
		},
		"a directory with no keys": {
			fs.Query{Prefix: "p/m/", Delimiter: "/"}, "p/m/sub", "away/never",
			[]string{"[p/m/f:1]"},
		},
		"a file": {
			fs.Query{Prefix: "p/m/"}, "p/m/f", "",
			[]string{"[p/m/f:1]", "[]"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.query.Limit == 0 {
				c.query.Limit = 10
			}
			for step, pause := range stack.EveryPause() {
				stage(t, func(s *scene) {
					s.build("p/a=1 p/m/f=1 p/m/sub/gone=1 p/z=1")
					s.vacate("p/m/sub/gone")
					s.scatter()
					finishListing := s.beginListing(pause, c.query)
					s.do(s.rename(c.moved, "away"))
					if c.made == "" {
						s.do(s.write("away", 0, "longer"))
					} else {
						s.do(s.create(c.made))
					}
					if got := finishListing(); !slices.Contains(c.want, got) {
						s.Errorf("paused at step %d, the listing is %s", step, got)
					}
				})
			}
		})
	}
}

func TestAListingKeepsALinkThatIsTurnedMeanwhile(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("p/ old/f=1 new/f=1")
			s.do(s.making("p/latest", fs.Spec{Kind: fs.Symlink, Target: "../old"}), s.making("next", fs.Spec{Kind: fs.Symlink, Target: "../new"}))
			s.scatter()
			finishListing := s.beginListing(pause, fs.Query{Prefix: "p/", Delimiter: "/", Limit: 10})
			s.do(s.rename("next", "p/latest"), s.rename("old", "away"))
			if got := finishListing(); got != "[p/latest/:0]" {
				s.Errorf("paused at step %d, the listing is %s", step, got)
			}
		})
	}
}

// The next key is put before the last is deleted, so the prefix is never empty.
func TestAListingKeepsAPrefixWhoseKeysAreReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("p/1/f=1")
			s.Must(s.b.Scatter(s.Context(), fs.IsInodeKey))
			finishListing := s.beginListing(pause, fs.Query{Delimiter: "/", Limit: 10})
			s.do(s.put("p/2/f", "2"), s.delete("p/1/f"))
			if got := finishListing(); got != "[p/:0]" {
				s.Errorf("paused at step %d, the listing is %s", step, got)
			}
		})
	}
}

func TestAListingKeepsAKeyThatTurnsFromAFileToALinkOrBack(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"p/latest", "next"}, {"next", "p/latest"}} {
		for step, pause := range stack.EveryPause() {
			stage(t, func(s *scene) {
				s.build("p/ model=1 " + names[0] + "=2")
				s.do(s.making(names[1], fs.Spec{Kind: fs.Symlink, Target: "../model"}))
				s.Must(s.b.Scatter(s.Context(), fs.IsInodeKey))
				finishListing := s.beginListing(pause, fs.Query{Prefix: "p/", Limit: 10})
				s.do(s.rename("next", "p/latest"))
				if got := finishListing(); got != "[p/latest:1]" {
					s.Errorf("with the file at %s, paused at step %d, the listing is %s", names[0], step, got)
				}
			})
		}
	}
}

// beginListing pauses a listing. finish wakes it, and describes its page.
func (s *scene) beginListing(pause stack.Pause, query fs.Query) (finish func() string) {
	var got string
	listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
		page, more, err := f.List(s.Context(), caller, bucket, query)
		got = describePage(page, more)
		return err
	}, root)
	return func() string {
		s.Helper()
		s.Must(listing.Wake())
		return got
	}
}

func describePage(page []fs.Listed, more bool) string {
	var items []string
	for _, item := range page {
		items = append(items, fmt.Sprint(item.Key, ":", item.Object.Size))
	}
	if more {
		return fmt.Sprint(items, " more")
	}
	return fmt.Sprint(items)
}

// The next key is in an earlier lane than the last, or in a later one.
func TestAListingKeepsAWidePrefixWhoseKeysAreReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, keys := range [][2]string{{"p/1", "p/2"}, {"p/2", "p/1"}} {
		for step, pause := range stack.EveryPause() {
			stage(t, func(s *scene) {
				s.do(s.put("p/first", "1"))
				s.do(s.widen("p"), s.put(keys[0], "1"), s.delete("p/first"))
				s.Must(s.b.SeparateLanesOf(s.Context(), "1", "2"))
				finishListing := s.beginListing(pause, fs.Query{Delimiter: "/", Limit: 10})
				s.do(s.put(keys[1], "2"), s.delete(keys[0]))
				if got := finishListing(); got != "[p/:0]" {
					s.Errorf("with %s first, paused at step %d, the listing is %s", keys[0], step, got)
				}
			})
		}
	}
}

// replaceKeysUnderADash puts the next key of the prefix "p-", and deletes the last, at each step of a listing.
func replaceKeysUnderADash(t *testing.T, arrange func(*scene)) {
	for _, keys := range [][2]string{{"p-1", "p-2"}, {"p-2", "p-1"}} {
		for step, pause := range stack.EveryPause() {
			stage(t, func(s *scene) {
				arrange(s)
				s.do(s.put(keys[0], "1"))
				finishListing := s.beginListing(pause, fs.Query{Delimiter: "-", Limit: 10})
				s.do(s.put(keys[1], "2"), s.delete(keys[0]))
				if got := finishListing(); got != "[p-:0]" {
					s.Errorf("with %s first, paused at step %d, the listing is %s", keys[0], step, got)
				}
			})
		}
	}
}

func TestAListingKeepsAPrefixThatEndsInAnotherDelimiter(t *testing.T) {
	t.Parallel()
	replaceKeysUnderADash(t, func(*scene) {})
}

func TestAListingOfAWideDirectoryKeepsAPrefixThatEndsInAnotherDelimiter(t *testing.T) {
	t.Parallel()
	replaceKeysUnderADash(t, func(s *scene) {
		s.do(s.widen("."))
		s.Must(s.b.SeparateLanesOf(s.Context(), "p-1", "p-2"))
	})
}

// A stallingContext holds up one request at its nth call of Err. To pause its host for minutes would get that evicted.
type stallingContext struct {
	context.Context
	usesLeft atomic.Int64
	stall    func()
}

func (c *stallingContext) Err() error {
	if c.usesLeft.Add(-1) == 0 {
		c.stall()
	}
	return c.Context.Err()
}

func TestASlowListingKeepsAPrefixWhoseTombstoneIsSweptMeanwhile(t *testing.T) {
	t.Parallel()
	for n, hasStalled := int64(1), true; hasStalled; n++ {
		hasStalled = false
		stage(t, func(s *scene) {
			s.build("p-1=1")
			ctx := &stallingContext{Context: s.Context(), stall: func() {
				hasStalled = true
				s.do(s.widen("."), s.put("p-2", "2"), s.delete("p-1"))
				time.Sleep(txn.StampLifetime + time.Second)
				s.sweep()
			}}
			ctx.usesLeft.Store(n)
			page, more, err := s.a.List(ctx, root, bucket, fs.Query{Delimiter: "-", Limit: 10})
			s.Must(err)
			if got := describePage(page, more); got != "[p-:0]" {
				s.Errorf("stalled at use %d, the listing is %s", n, got)
			}
		})
	}
}

// One file is renamed to and fro between the listing's reads, so one of the two links always leads to it.
func TestAListingKeepsAPrefixOfLinksWhoseTargetsComeAndGo(t *testing.T) {
	t.Parallel()
	stage(t, func(s *scene) {
		s.build("t/ t/1=x")
		s.do(s.making("p-1", fs.Spec{Kind: fs.Symlink, Target: "t/1"}), s.making("p-2", fs.Spec{Kind: fs.Symlink, Target: "t/2"}))
		s.scatter()
		present, absent := "t/1", "t/2"
		random := rand.New(rand.NewPCG(1, 1))
		isRead := func(_ int, op *fabric.Op) bool { return len(op.Patches) == 0 && !op.Urgent }
		for round := range 4 {
			var got string
			listed := make(chan error, 1)
			trap := s.a.Host.PauseBefore(isRead)
			go func() {
				page, more, err := s.a.List(s.Context(), root, bucket, fs.Query{Prefix: "p", Delimiter: "-", Limit: 1})
				got = describePage(page, more)
				listed <- err
			}()
			for isListing := true; isListing; s.a.Host.Resume() {
				select {
				case <-trap:
					if random.IntN(2) == 0 {
						s.do(s.rename(present, absent))
						present, absent = absent, present
					}
					trap = s.a.Host.PauseAfter(isRead)
				case err := <-listed:
					s.a.Host.Disarm()
					s.Must(err)
					isListing = false
				}
			}
			if got != "[p-:0]" {
				s.Fatalf("in round %d, the listing is %s", round, got)
			}
		}
	})
}

// The prefix "d/p-" is never empty, and "d/a-" is empty all the time.
func TestAListingKeepsAPrefixWhoseKeysMoveBetweenSubdirectories(t *testing.T) {
	t.Parallel()
	for limit, want := range map[int]string{1: "[d/p-:0] more", 10: "[d/p-:0 d/r:1]"} {
		for step, pause := range stack.EveryPause() {
			stage(t, func(s *scene) {
				s.build("d/a-1=1 d/p-2/f=1 d/r=1")
				s.do(s.delete("d/a-1"))
				s.Must(s.b.Scatter(s.Context(), fs.IsInodeKey))
				finishListing := s.beginListing(pause, fs.Query{Delimiter: "-", Limit: limit})
				s.do(s.put("d/p-1/f", "2"), s.delete("d/p-2/f"))
				if got := finishListing(); got != want {
					s.Errorf("paused at step %d, the listing is %s, not %s", step, got, want)
				}
			})
		}
	}
}

// There are more such prefixes than a listing keeps in doubt at once.
func TestAListingLeavesOutManyPrefixesThatWereEmptiedBeforeIt(t *testing.T) {
	t.Parallel()
	stage(t, func(s *scene) {
		s.do(s.widen("."))
		s.build("0500-kept=1 z-1=1")
		s.do(s.making("a-link", fs.Spec{Kind: fs.Symlink, Target: "nowhere"}), s.making("b-pipe", fs.Spec{Kind: fs.FIFO}), s.put("c-1/f", "1"))
		s.vacate("c-1/f")
		for i := range 1100 {
			key := fmt.Sprintf("%04d-gone", i)
			s.do(s.put(key, ""), s.delete(key))
		}
		for _, limit := range []int{1, 1000} {
			if got := s.listKeys(fs.Query{Delimiter: "-", Limit: limit}); !slices.Equal(got, []string{"0500-", "z-"}) {
				s.Errorf("in pages of %d, the listing is %q", limit, got)
			}
		}
	})
}

// The key z/ is there all the time.
func TestAListingKeepsTheKeyOfADirectoryThatIsReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	for _, inside := range []string{"", "z/f=1"} {
		for step, pause := range stack.EveryPause() {
			stage(t, func(s *scene) {
				s.build("next/= z/= " + inside)
				s.scatter()
				finishListing := s.beginListing(pause, fs.Query{Prefix: "z", Limit: 10})
				s.do(s.delete("z/f"), s.rename("next", "z"))
				if got := finishListing(); !strings.HasPrefix(got, "[z/:") {
					s.Errorf("with %q inside, paused at step %d, the listing is %s", inside, step, got)
				}
			})
		}
	}
}

// The directory is closed before the call, and opened again only once its file has gone.
func TestAListingShowsNoNameThatWentWhileItsDirectoryWasClosed(t *testing.T) {
	openbug.Certain(t, "RIGHTS2", `the listing is \[d/secret`)
	for step, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("d/secret=1")
			s.give("d", bob, 0o755)
			var got string
			query := fs.Query{Prefix: "d/", Limit: 10}
			list := func() error {
				page, more, err := s.a.List(s.Context(), alice, bucket, query)
				got = describePage(page, more)
				return err
			}
			s.Must(list())
			s.setMode("d", 0o700)
			listing := pause(s.a.Host, list)
			s.do(s.remove("d/secret"))
			s.setMode("d", 0o755)
			s.either(listing.Wake(), fs.ErrAccess)
			if strings.Contains(got, "secret") {
				s.Errorf("paused at step %d, the listing is %s", step, got)
			}
		})
	}
}
