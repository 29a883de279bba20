package projects

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/internal/project"
)

// An openPut is a PUT into /p whose client has sent some of the body, and waits.
type openPut struct {
	body  *io.PipeWriter
	ended chan error
}

const putBlock = 8 << 20

func (l *lab) openPut(key string) openPut {
	charge := fs.DraftCharge{Project: l.attr("/p").Ino}
	in, out := io.Pipe()
	p := openPut{out, make(chan error, 1)}
	go func() {
		d, err := l.b.StageFor(l.Context(), charge, in, -1, nil)
		in.CloseWithError(err)
		if err == nil {
			defer d.Discard()
			_, err = l.b.Put(l.Context(), root, "p", key, d, fs.Label{}, nil)
		}
		p.ended <- err
	}()
	return p
}

// send waits until the block has been counted.
func (l *lab) send(p openPut) {
	p.body.Write(make([]byte, putBlock))
	time.Sleep(6 * time.Second)
	l.learnUsage()
}

func (p openPut) end() error {
	p.body.Close()
	return <-p.ended
}

func TestAPutThatHasNotEndedCountsTowardsTheQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: putBlock / 4}))
		l.learnUsage()
		put := l.openPut("dir/k")
		l.send(put)
		l.expectUsage("/p", project.Usage{Bytes: putBlock, Files: 1})
		l.expectError("another PUT", l.b.MayPut(l.Context(), root, "p", "other"), fs.ErrQuota)
		if report, err := l.a.Fsck(l.Context(), false); err != nil || report.Verdict != fsck.Clean {
			l.Errorf("during the PUT, fsck says %+v (%v)", report, err)
		}

		l.send(put) // Its own bytes do not stop it.
		l.Must(put.end())
		l.learnUsage()
		l.expectUsage("/p", project.Usage{Bytes: 2 * putBlock, Files: 1})
	})
}

func TestOpenPutsAreCutShortFarBeyondTheQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: putBlock / 4, Trash: time.Hour}))
		l.learnUsage()
		first, second := l.openPut("first"), l.openPut("second")
		l.send(first)
		l.send(second)
		l.expectError("the second PUT", second.end(), fs.ErrQuota)

		first.body.CloseWithError(io.ErrUnexpectedEOF)
		l.expectError("the first PUT", <-first.ended, io.ErrUnexpectedEOF)
		time.Sleep(time.Second)
		l.learnUsage()
		l.expectUsage("/p", project.Usage{})
	})
}

func TestASnapshotNeitherShowsNorHoldsAnOpenPut(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1 << 30}), l.b.snapshot("/p", "before")))
		l.learnUsage()
		kept, broken := l.openPut("kept"), l.openPut("broken")
		l.send(kept)
		l.send(broken)
		l.Must(l.b.snapshot("/p", "during"))
		l.Must(kept.end())
		broken.body.CloseWithError(io.ErrUnexpectedEOF)
		l.expectError("the broken PUT", <-broken.ended, io.ErrUnexpectedEOF)
		time.Sleep(10 * time.Second)
		l.Must(l.b.snapshot("/p", "after"))

		l.checkDiff("before", "during")
		l.checkDiff("during", "after")
		l.expectContents(l.b, "/p/.snapshot/during", contents{})
		l.expectContents(l.b, "/p/.snapshot/after", contents{"kept": string(make([]byte, putBlock))})
		time.Sleep(10 * time.Second)
		if projects, err := l.b.Projects(l.Context()); err != nil || projects[0].SnapshotBytes != 0 {
			l.Errorf("the projects are %+v (%v)", projects, err)
		}
		l.expectClean()
	})
}

func TestTheOpenPutOfADeadFrontEndStopsCounting(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", project.Settings{Quota: putBlock / 4}))
		l.learnUsage()
		put := l.openPut("k")
		l.send(put)
		l.b.Host.Kill()
		put.end()
		l.b = user{l.Start().WithUpkeep(), root}
		l.Within(5*time.Minute, func() error {
			if u := l.usage("/p"); u != (project.Usage{}) {
				return fmt.Errorf("the project uses %+v", u)
			}
			return nil
		})
		l.expectClean()
	})
}
