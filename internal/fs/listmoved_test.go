package fs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// Something is moved away while a listing is paused, and is changed only at its new place.
func TestAListingShowsNothingThatWasSavedElsewhere(t *testing.T) {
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
					var got string
					listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
						page, more, err := f.List(s.Context(), caller, bucket, c.query)
						got = describePage(page, more)
						return err
					}, root)
					s.do(s.rename(c.moved, "away"))
					if c.made == "" {
						s.do(s.write("away", 0, "longer"))
					} else {
						s.do(s.create(c.made))
					}
					s.Must(listing.Wake())
					if !slices.Contains(c.want, got) {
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
			var got string
			listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
				page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Prefix: "p/", Delimiter: "/", Limit: 10})
				got = describePage(page, more)
				return err
			}, root)
			s.do(s.rename("next", "p/latest"), s.rename("old", "away"))
			s.Must(listing.Wake())
			if got != "[p/latest/:0]" {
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
			var got string
			listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
				page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Delimiter: "/", Limit: 10})
				got = describePage(page, more)
				return err
			}, root)
			s.do(s.put("p/2/f", "2"), s.delete("p/1/f"))
			s.Must(listing.Wake())
			if got != "[p/:0]" {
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
				var got string
				listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
					page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Prefix: "p/", Limit: 10})
					got = describePage(page, more)
					return err
				}, root)
				s.do(s.rename("next", "p/latest"))
				s.Must(listing.Wake())
				if got != "[p/latest:1]" {
					s.Errorf("with the file at %s, paused at step %d, the listing is %s", names[0], step, got)
				}
			})
		}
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
				var got string
				listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
					page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Delimiter: "/", Limit: 10})
					got = describePage(page, more)
					return err
				}, root)
				s.do(s.put(keys[1], "2"), s.delete(keys[0]))
				s.Must(listing.Wake())
				if got != "[p/:0]" {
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
				var got string
				listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
					page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Delimiter: "-", Limit: 10})
					got = describePage(page, more)
					return err
				}, root)
				s.do(s.put(keys[1], "2"), s.delete(keys[0]))
				s.Must(listing.Wake())
				if got != "[p-:0]" {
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
	openbug.Certain(t, "BILGE9", `the listing is \[\]`)
	replaceKeysUnderADash(t, func(s *scene) {
		s.do(s.widen("."))
		s.Must(s.b.SeparateLanesOf(s.Context(), "p-1", "p-2"))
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
				var got string
				listing := s.interrupt(pause, func(f *stack.Frontend, caller fs.Caller) error {
					page, more, err := f.List(s.Context(), caller, bucket, fs.Query{Prefix: "z", Limit: 10})
					got = describePage(page, more)
					return err
				}, root)
				s.do(s.delete("z/f"), s.rename("next", "z"))
				s.Must(listing.Wake())
				if !strings.HasPrefix(got, "[z/:") {
					s.Errorf("with %q inside, paused at step %d, the listing is %s", inside, step, got)
				}
			})
		}
	}
}
