package fs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func (s *scene) listBy(delimiter string) (string, error) {
	page, more, err := s.a.List(s.Context(), root, bucket, fs.Query{Delimiter: delimiter, Limit: 10})
	return describePage(page, more), err
}

func TestATreeWhoseKeysHaveBeenDeletedIsNoPrefix(t *testing.T) {
	play(t, func(s *scene) {
		s.build("step-1/ step-1/empty/ step-1/rank/ step-1/rank/shard=1")
		s.do(s.making("step-1/pipe", fs.Spec{Kind: fs.FIFO}))
		for link, target := range map[string]string{"latest": "step-1", "step-1/loop": ".", "step-1/model": "rank/shard"} {
			s.do(s.making(link, fs.Spec{Kind: fs.Symlink, Target: target}))
		}
		expect := func(delimiter, want string) {
			s.Helper()
			if got, err := s.listBy(delimiter); err != nil || got != want {
				s.Errorf("the listing by %q is %s, %v; want %s", delimiter, got, err, want)
			}
		}
		expect("/", "[latest/:0 step-1/:0]")
		expect("-", "[step-:0]")
		s.do(s.delete("step-1/rank/shard"))
		expect("/", "[]")
		expect("-", "[]")
		s.do(s.put("step-1/empty/", ""))
		expect("/", "[latest/:0 step-1/:0]")
	})
}

func TestAKeyInADirectoryThatHasLeftMakesNoPrefix(t *testing.T) {
	t.Parallel()
	atEveryRead(t, func(s *scene, pause stack.Pause) {
		s.build("p/ p/d/")
		s.scatter()
		var got string
		listing := pause(s.a.Host, func() (err error) {
			got, err = s.listBy("/")
			return err
		})
		s.do(s.rename("p/d", "q"), s.put("q/f", "1"))
		s.Must(listing.Wake())
		if got != "[]" && got != "[q/:0]" {
			s.Errorf("the listing is %s", got)
		}
	})
}

// listAmongEmptyDirectories has NFS empty some implied directories under one prefix. It
// then lists the bucket a few times, while the two requests that change returns take turns.
func listAmongEmptyDirectories(t *testing.T, change func(s *scene, prefix string) (do, undo request), judge func(s *scene, got string, err error)) {
	for _, delimiter := range []string{"/", "-"} {
		stageWithSyncs(t, 100*time.Microsecond, func(s *scene) {
			for i := range 20 {
				key := fmt.Sprint("p", delimiter, i, "/f")
				s.build(key + "=1")
				s.vacate(key)
			}
			s.scatter()
			do, undo := change(s, "p"+delimiter)
			defer s.keepDoing(func(f *stack.Frontend, _ fs.Caller) error { return errors.Join(do(f, root), undo(f, root)) }, 0)()
			for range 20 {
				got, err := s.listBy(delimiter)
				judge(s, got, err)
			}
		})
	}
}

func renameAwayAndBack(s *scene, prefix string) (away, back request) {
	return s.rename(prefix+"0", prefix+"x"), s.rename(prefix+"x", prefix+"0")
}

func TestAListingNeverShowsAPrefixWhoseEmptyDirectoriesKeepChanging(t *testing.T) {
	t.Parallel()
	listAmongEmptyDirectories(t, renameAwayAndBack, func(s *scene, got string, err error) {
		if s.either(err, fs.ErrChanged) && got != "[]" {
			s.Fatalf("no key has the prefix, and the listing is %s", got)
		}
	})
}

func TestAListingLeavesOutAPrefixWhoseEmptyDirectoriesKeepChanging(t *testing.T) {
	openbug.Certain(t, "SILT2", `the listing is refused`)
	listAmongEmptyDirectories(t, renameAwayAndBack, expectAnAnswer)
}

func TestALockFileThatComesAndGoesRefusesNoListing(t *testing.T) {
	t.Parallel()
	listAmongEmptyDirectories(t, func(s *scene, prefix string) (lock, unlock request) {
		return s.create(prefix + "lock"), s.remove(prefix + "lock")
	}, expectAnAnswer)
}

func expectAnAnswer(s *scene, _ string, err error) {
	if !s.either(err, fs.ErrChanged) {
		s.Error("the listing is refused")
	}
}
