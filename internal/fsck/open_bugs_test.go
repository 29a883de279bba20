package fsck_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestEveryLinkOfADamagedFileIsNamed(t *testing.T) {
	openbug.OnRequest(t, "RUDDER6", "fsck names only one of the two links")
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		s := newScene(w)
		_, _, err := s.Link(w.Context(), root, s.f, s.other, "g")
		w.Must(err)
		s.rotData(4)
		problems := s.check(false).Problems
		isNamed := func(path string) bool {
			return slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Path == path })
		}
		if first, second := isNamed("/d/f"), isNamed("/other/g"); first != second {
			w.Errorf("fsck names only one of the two links: %+v", problems)
		} else if !first {
			w.Errorf("fsck names neither link: %+v", problems)
		}
	})
}

func TestMetadataOnLostDrivesIsNotCalledBeyondRepair(t *testing.T) {
	openbug.OnRequest(t, "LOG25", "the page is whole, and was called beyond repair")
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 6}, func(w *stack.World) {
		s := newScene(w)
		page := s.isolate(s.other)
		m := s.Session.Map()
		read := func() error {
			ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
			defer cancel()
			_, err := s.GetAttr(ctx, s.other)
			return err
		}
		members := m.Groups[page.Group()].Members
		for _, x := range members {
			w.Drive(m, x.Drive).Lose()
		}
		time.Sleep(time.Minute)
		refusal := read()
		w.Log(refusal)
		for _, x := range members {
			w.Drive(m, x.Drive).Recover()
		}
		w.Within(5*time.Minute, read)
		if errors.Is(refusal, fs.ErrDamaged) && !errors.Is(refusal, fs.ErrNeedsLostDrive) {
			w.Errorf("the page is whole, and was called beyond repair: %v", refusal)
		}
	})
}
