package writebehind

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/mount/pool/pooltest"
)

// startLostAppend makes a file, and returns once an append to it has reached a front-end that will not answer.
func (s *scene) startLostAppend() (holder *pooltest.Frontend, awaitEnd func()) {
	s.write(0, 10)
	s.flushAndCompare()
	before := len(s.cluster.Writes())
	for _, f := range s.cluster.Frontends() {
		f.Delay(time.Hour)
	}
	done := make(chan error, 1)
	go func() { done <- s.Append(s.Context(), &s.cred, Origin{}, []byte("line")) }()
	pooltest.Await(s.T, "the append has arrived", func() bool { return len(s.cluster.Writes()) > before })
	for _, f := range s.cluster.Frontends() {
		f.Delay(0)
	}
	return s.cluster.Writes()[before].Frontend, func() {
		if err := errors.Join(<-done, s.FailureSince(0)); err != nil {
			s.Fatalf("the append fails: %v", err)
		}
		s.model = append(s.model, "line"...)
		s.flushAndCompare()
	}
}

func TestAnAppendOutlivesTheLossOfItsConnection(t *testing.T) {
	t.Parallel()
	s := newSceneIn(t, pooltest.NewWithClock(t, 1, time.Now))
	holder, awaitEnd := s.startLostAppend()
	holder.HangUp()
	awaitEnd()
}
