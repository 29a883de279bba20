package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// checkpointSize is that of oldVersion, which these tests save again and again.
var checkpointSize = int64(len(oldVersion))

func (l *lab) expectHeld(top string, want int64) {
	l.Helper()
	p, err := l.b.Ledger().Get(l.Context(), project.ID(l.attr(top).Ino))
	l.Must(err)
	if p.HeldBytes() != want {
		l.Fatalf("%s holds %d bytes, want %d: %+v", top, p.HeldBytes(), want, p)
	}
}

// A holder keeps deleted files in one of the three ways.
type holder struct {
	trash time.Duration
	// keep comes before each delete.
	keep func(l *lab, step int)
	// isOpen says that another mount reads the files.
	isOpen bool
	free   func(l *lab, steps int)
}

var holders = map[string]holder{
	"the trash": {
		trash: time.Hour,
		keep:  func(*lab, int) {},
		free:  func(l *lab, _ int) { l.Must(errorOf(l.b.EmptyTrash(l.Context(), "/p"))) },
	},
	"snapshots": {
		keep: func(l *lab, step int) { l.Must(l.b.snapshot("/p", fmt.Sprint(step))) },
		free: func(l *lab, steps int) {
			for step := range steps {
				l.Must(l.b.deleteSnapshot("/p", fmt.Sprint(step)))
			}
		},
	},
	"a reader": {isOpen: true, keep: func(*lab, int) {}, free: func(*lab, int) {}},
}

func TestAProjectHoldsNoMoreDeletedDataThanItsQuota(t *testing.T) {
	t.Parallel()
	for name, h := range holders {
		t.Run(name, func(t *testing.T) { play(t, h.fillAndFree) })
	}
}

func (h holder) fillAndFree(l *lab) {
	const steps = 3
	settings := project.Settings{Quota: steps * checkpointSize, Trash: h.trash}
	l.Must(errors.Join(l.b.addProject("/p", settings), l.b.addProject("/q", settings)))
	l.Must(errors.Join(l.a.write("/p/stays", "old"), l.a.write("/p/spare", "")))
	var open []fs.Ino
	wait := func() {
		for range maxAge / time.Second {
			time.Sleep(time.Second)
			l.Must(errorOf(l.b.Hold(l.Context(), elsewhere, open)))
		}
	}
	for step := range steps {
		l.Must(l.a.write("/p/checkpoint", oldVersion))
		if h.isOpen {
			open = append(open, l.attr("/p/checkpoint").Ino)
		}
		h.keep(l, step)
		l.Must(l.a.as(here).remove("/p/checkpoint"))
		wait()
		l.expectHeld("/p", int64(step+1)*checkpointSize)
	}

	for _, u := range []user{l.a, l.b} {
		l.expectError("a new file", u.write("/p/new", ""), fs.ErrHeldLimit)
		l.expectError("a longer file", u.write("/p/stays", "longer"), fs.ErrQuota)
		l.expectError("an overwrite", u.write("/p/stays", "new"), fs.ErrQuota)
		l.expectError("a put", u.put("/p/stays", "new"), fs.ErrQuota)
		l.expectError("another project's write", u.write("/q/f", "new"), nil)
	}
	l.Must(errors.Join(l.a.rename("/p/spare", "/p/gone"), l.a.remove("/p/gone")))
	l.expect("/p", "stays=old")
	for range lingerLimit / maxAge {
		wait()
	}
	l.expectHeld("/p", steps*checkpointSize)
	l.expectClean()

	h.free(l, steps)
	time.Sleep(3 * maxAge)
	l.expectHeld("/p", 0)
	l.Must(l.a.write("/p/checkpoint", oldVersion))
}

func TestAnOperatorSetsHowMuchAProjectHolds(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.a.write("/p/f", "ten bytes."), l.a.remove("/p/f")))
		time.Sleep(maxAge)
		for i, c := range []struct {
			quota, heldLimit int64
			want             error
		}{
			{0, 0, nil},
			{10, 0, fs.ErrHeldLimit},
			{10, 11, nil},
			{0, 10, fs.ErrHeldLimit},
			{10, project.Unlimited, nil},
			{1000, 10, fs.ErrHeldLimit},
			{11, 0, nil},
		} {
			l.Must(l.b.addProject("/p", project.Settings{Quota: c.quota, HeldLimit: c.heldLimit, Trash: time.Hour}))
			l.expectError(fmt.Sprintf("a create under %+v", c), l.a.mkdir(fmt.Sprint("/p/", i), 0o755), c.want)
		}
	})
}

// expectHeldAtLast checks the figures while deleted files linger, and again once they have gone.
func (l *lab) expectHeldAtLast(want map[string]int64) {
	l.Helper()
	for _, pause := range []time.Duration{2 * maxAge, lingerLimit} {
		time.Sleep(pause)
		for top, bytes := range want {
			l.expectHeld(top, bytes)
		}
	}
}

func TestADeletedCloneCountsWhileASnapshotHoldsIt(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 3 * checkpointSize}), l.a.write("/p/source", oldVersion)))
		l.Must(errors.Join(l.b.clone("/p/source", "/p/clone", false), l.a.remove("/p/source")))
		l.Must(errors.Join(l.b.snapshot("/p", "s"), l.a.remove("/p/clone")))
		l.expectHeldAtLast(map[string]int64{"/p": checkpointSize})
	})
}

// removeLinkedFile deletes a file of /p that has two names, after a snapshot of each of some projects.
func (l *lab) removeLinkedFile(snapshotted ...string) {
	settings := project.Settings{Quota: 3 * checkpointSize}
	l.Must(errors.Join(l.b.addProject("/p", settings), l.b.addProject("/q", settings)))
	l.Must(errors.Join(l.a.write("/p/f", oldVersion), l.a.link("/p/f", "/p/g")))
	for _, top := range snapshotted {
		l.Must(l.b.snapshot(top, "s"))
	}
	l.Must(errors.Join(l.a.remove("/p/f"), l.a.remove("/p/g")))
}

func TestAProjectIsNotChargedForAnothersHardLinkedFiles(t *testing.T) {
	play(t, func(l *lab) {
		l.removeLinkedFile("/p", "/q")
		l.expectHeldAtLast(map[string]int64{"/p": checkpointSize, "/q": 0})
	})
}
