package nfs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/fs"
)

// maxUnkept bounds an Unkept, at some tens of megabytes.
const maxUnkept = 1 << 19

// Unkept holds the answers that have yet to be stored: see unheard.go. It outlasts a session, since a
// front-end that is paused or cut off loses that together with its clients. Its zero value is ready for use.
type Unkept struct {
	mu      sync.Mutex
	answers map[fs.Call]fs.Answer
}

func (u *Unkept) add(answers []fs.Answer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.answers == nil {
		u.answers = map[fs.Call]fs.Answer{}
	}
	for _, a := range answers {
		if len(u.answers) < maxUnkept {
			u.answers[a.Call] = a
		}
	}
}

func (u *Unkept) remove(answers []fs.Answer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, a := range answers {
		delete(u.answers, a.Call)
	}
}

func (u *Unkept) find(call fs.Call) (_ fs.Answer, isFound bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	a, isFound := u.answers[call]
	return a, isFound
}

func (u *Unkept) all() []fs.Answer {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Values(u.answers))
}

// KeepEarlierAnswers stores those that the front-end could not store before, so that the others know of them too.
func (s *Server) KeepEarlierAnswers(ctx context.Context) {
	if answers := s.unkept.all(); len(answers) > 0 {
		s.keep(ctx, answers)
	}
}

func (s *Server) keep(ctx context.Context, answers []fs.Answer) {
	if err := s.fs.KeepAnswers(ctx, answers); err != nil {
		s.refusals.Warn("could not yet store the last answers to some clients; their calls may take effect twice through another front-end", "error", err)
		return
	}
	time.AfterFunc(fs.AnswerDelay, func() { s.unkept.remove(answers) })
}
