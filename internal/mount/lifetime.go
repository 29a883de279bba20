package mount

import (
	"context"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

const (
	// killCheckInterval is how often a slow request looks whether its caller has been killed.
	killCheckInterval = 500 * time.Millisecond
	// promptKillCheck is when it first looks, if a dying program may have many such requests in a row.
	promptKillCheck = 10 * time.Millisecond
)

// A lifetime is the context of a request. Most requests never wait, so it starts to watch the caller only when it is first used.
type lifetime struct {
	fs          *fileSystem
	thread      uint32
	interrupted <-chan struct{}
	// readsPages is for beginOrphanable.
	readsPages bool

	begin  sync.Once
	ctx    context.Context
	cancel context.CancelCauseFunc // nil if it was not used before its end
	timer  *time.Timer
}

// endedContext is for whoever first uses a lifetime after its end.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (l *lifetime) Deadline() (time.Time, bool) { return time.Time{}, false }
func (l *lifetime) Done() <-chan struct{}       { return l.watched().Done() }
func (l *lifetime) Err() error                  { return l.watched().Err() }
func (l *lifetime) Value(key any) any           { return l.watched().Value(key) }

func (l *lifetime) watched() context.Context {
	l.begin.Do(func() {
		l.ctx, l.cancel = context.WithCancelCause(context.Background())
		// A dying process closes its files one at a time, and only the first need wait to be sure.
		firstCheck := killCheckInterval
		if l.fs.lastKilled(l.thread).Load() == l.thread {
			firstCheck = promptKillCheck
		}
		l.timer = time.AfterFunc(firstCheck, l.watch)
	})
	return l.ctx
}

func (l *lifetime) watch() {
	for ; l.ctx.Err() == nil; time.Sleep(killCheckInterval) {
		if reason := l.reasonToEnd(); reason != nil {
			l.cancel(reason)
			return
		}
	}
}

func (l *lifetime) reasonToEnd() error {
	if l.readsPages && hasGone(l.thread) {
		return nfsclient.ErrUnwanted
	}
	if !isBeingKilled(l.thread, l.interrupted) {
		return nil
	}
	l.fs.lastKilled(l.thread).Store(l.thread)
	return errKilled
}

func (l *lifetime) end() {
	l.begin.Do(func() { l.ctx = endedContext })
	if l.cancel != nil {
		l.timer.Stop()
		l.cancel(nil)
	}
}
