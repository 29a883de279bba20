package writebehind

import (
	"context"
	"errors"
	"testing"
	"time"

	"shoal/internal/mount/memory"
	"shoal/internal/mount/pool/pooltest"
)

// newUnansweredScene has a file beside so many other streams. No answer comes, so none is late.
func newUnansweredScene(t *testing.T, others int32) *scene {
	t.Parallel()
	cluster := pooltest.New(t, 1)
	cluster.IgnoresSilence = true
	s := newSceneIn(t, cluster)
	s.Streams.count.Store(others)
	cluster.Frontends()[0].Freeze()
	return s
}

// isHeldBack writes the block with a number. Its context has ended, so it fails if it must wait.
func (s *scene) isHeldBack(number int64) bool {
	ended, cancel := context.WithCancel(s.Context())
	cancel()
	if err := s.takeTurn(s.Context()); err != nil {
		s.Fatal(err)
	}
	defer s.endTurn()
	err := s.add(ended, input{kind: plain, cred: &s.cred, offset: number * memory.MaxBuffer, data: make([]byte, memory.MaxBuffer)})
	if err != nil && !errors.Is(err, context.Canceled) {
		s.Fatal(err)
	}
	return err != nil
}

func TestAWriterInACrowdIsHeldBackBeforeAnyAnswerIsLate(t *testing.T) {
	s := newUnansweredScene(t, crowdSize-1)
	for number := range int64(maxQueuedInCrowd + 2) {
		if isHeld, isLast := s.isHeldBack(number), number > maxQueuedInCrowd; isHeld != isLast {
			t.Fatalf("block %d is held back: %t", number, isHeld)
		}
	}
}

func TestAWriterWithFewFellowsRunsAhead(t *testing.T) {
	s := newUnansweredScene(t, crowdSize-2)
	for number := range int64(budget / memory.MaxBuffer) {
		if s.isHeldBack(number) {
			t.Fatalf("block %d is held back", number)
		}
	}
}

func TestBlocksBeyondAGapHoldBackNoWriter(t *testing.T) {
	s := newUnansweredScene(t, crowdSize-1)
	for _, number := range []int64{0, 2, 3, 4, 1} {
		if s.isHeldBack(number) {
			t.Fatalf("block %d is held back", number)
		}
	}
	if !s.isHeldBack(5) || !s.isHeldBack(6) {
		t.Error("the gap is filled, but a writer still runs ahead")
	}
}

func TestAWriterInACrowdGoesOnAndLeavesItWhenFlushed(t *testing.T) {
	s := newScene(t, 2)
	s.Streams.count.Store(crowdSize)
	for _, frontend := range s.cluster.Frontends() {
		frontend.Delay(time.Millisecond)
	}
	s.write(0, 3*budget+100)
	s.flushAndFindNoHole()
	if count := s.Streams.count.Load(); count != crowdSize {
		t.Errorf("%d streams are counted beside the %d others", count-crowdSize, crowdSize)
	}
}
