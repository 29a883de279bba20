package fs_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

// b makes the changes, so a's hints are of all ages. Some are from before the directory was wide.
func TestALookupInAViewedDirectoryFindsWhatAnyOtherDoes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			play(t, func(s *scene) {
				random := rand.New(rand.NewPCG(seed, 0))
				anyName := func() string { return fmt.Sprint(random.IntN(12)) }
				s.build("d/")
				dir := s.ino("d")
				s.makeBusy("d")
				for step := range 150 {
					if step == 40 {
						s.widenWithLanesApart()
					}
					if step%50 == 15 && seed%2 == 0 {
						s.scatter()
					}
					from, to := "d/"+anyName(), "d/"+anyName()
					changes := []request{s.create(to), s.create(to), s.remove(from), s.rename(from, to)}
					s.either(changes[random.IntN(len(changes))](s.b, root), fs.ErrNotFound, fs.ErrExists)
					time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)

					name := anyName()
					got, _, err := s.a.Lookup(s.Context(), fs.Caller{HasViewedDir: true}, dir, name)
					want, _, wantErr := s.b.Lookup(s.Context(), root, dir, name)
					if got != want || !errors.Is(err, wantErr) {
						s.Fatalf("at step %d, %s is %+v (%v), and not %+v (%v)", step, name, got, err, want, wantErr)
					}
				}
			})
		})
	}
}

func TestALookupInAViewedDirectoryFindsANameFromJustBeforeItWasWidened(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		dir := s.ino("d")
		home, _ := dir.Span(schema.EntryRecord)
		s.Must(s.b.DB.Cut(s.Context(), home))
		lookUp := func() error {
			_, _, err := s.a.Lookup(s.Context(), fs.Caller{HasViewedDir: true}, dir, "name")
			return err
		}
		s.either(lookUp(), fs.ErrNotFound)
		s.do(s.create("d/name"))
		s.widenWithLanesApart()
		_, err := s.a.ViewDirs(s.Context(), []fs.Ino{dir}, false)
		s.Must(errors.Join(err, lookUp()))
	})
}

func TestAClaimToHaveViewedAClosedDirectorySoonStopsWorking(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		dir := s.ino("d")
		chmod := func(mode uint32) {
			_, err := s.b.SetAttr(s.Context(), root, dir, fs.Change{Mode: &mode})
			s.Must(err)
		}
		lookUp := func(want error) {
			s.Helper()
			if _, _, err := s.a.Lookup(s.Context(), fs.Caller{UID: 7, GID: 7, HasViewedDir: true}, dir, "name"); !errors.Is(err, want) {
				s.Errorf("the lookup gives %v, not %v", err, want)
			}
		}
		chmod(0o700)
		s.widenWithLanesApart()
		lookUp(fs.ErrAccess)
		chmod(0o755)
		lookUp(fs.ErrNotFound)
		chmod(0o700)
		time.Sleep(2 * time.Second)
		lookUp(fs.ErrAccess)
	})
}
