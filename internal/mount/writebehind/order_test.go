package writebehind

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/mount/memory"
	"shoal/internal/mount/pool/pooltest"
	"shoal/internal/nfsclient"
)

// newStream returns once a front-end has taken the first block as unstable.
func newStream(t *testing.T, frontends int) (*scene, *pooltest.Frontend) {
	t.Parallel()
	cluster := pooltest.New(t, frontends)
	cluster.IgnoresSilence = true
	s := newSceneIn(t, cluster)
	s.write(0, memory.MaxBuffer+1) // The last byte keeps the file from running out of blocks.
	s.mu.Lock()
	s.timer.Stop()
	s.mu.Unlock()
	s.awaitAnswers()
	return s, s.cluster.Writes()[0].Frontend
}

func (s *scene) flushAndFindNoHole() {
	s.Helper()
	s.flushAndCompare()
	if s.cluster.HadHole() {
		s.Error("the file has had a hole")
	}
}

func TestAStreamsBlocksDoNotWaitForEachOthersAnswers(t *testing.T) {
	s, frontend := newStream(t, 1)
	frontend.Delay(time.Hour)
	s.write(len(s.model), (maxSending+1)*memory.MaxBuffer)
	pooltest.Await(t, "several blocks have arrived", func() bool { return len(s.cluster.Writes()) == 1+maxSending })
	frontend.Delay(0)
	frontend.Forget()
	frontend.HangUp()
	s.flushAndFindNoHole()
}

func TestNoEarlyBlockOvertakesOneThatIsToldToTryAgain(t *testing.T) {
	s, frontend := newStream(t, 1)
	frontend.Delay(50 * time.Millisecond)
	s.cluster.DeferWriteAt(memory.MaxBuffer)
	s.write(len(s.model), (maxSending+1)*memory.MaxBuffer)
	s.flushAndFindNoHole()
}

func TestRunsThatAreWrittenInTurnAreGathered(t *testing.T) {
	const runs, length, piece = 3, 4 * memory.MaxBuffer, 32 << 10
	s := newScene(t, 1)
	for offset := 0; offset < length; offset += piece {
		for run := range runs {
			s.write(run*length+offset, piece)
		}
	}
	s.flushAndCompare()
	// On a busy machine, some blocks are sent because they are slow to fill.
	if calls, pieces := len(s.cluster.Writes()), runs*length/piece; calls > pieces/4 {
		t.Errorf("%d pieces took %d WRITEs", pieces, calls)
	}
}

func TestRunsThatMeetAndOverlapLandInOrder(t *testing.T) {
	s := newScene(t, 2)
	random := rand.New(s.random)
	var ends [2 * maxFilling]int
	for range 1000 {
		end := &ends[random.IntN(1+random.IntN(len(ends)))]
		if *end == 0 || random.IntN(20) == 0 {
			*end = random.IntN(3 * memory.MaxBuffer)
		}
		size := 1 + random.IntN(8<<10)
		s.write(*end, size)
		*end += size
	}
	s.flushAndCompare()
}

func TestAnAwaitedWriteAcrossTheEndOfAMiBTakesOneCall(t *testing.T) {
	s := newScene(t, 1)
	s.model = make([]byte, 100+memory.MaxBuffer)
	s.random.Read(s.model[100:])
	if err := s.Write(t.Context(), &s.cred, Origin{Waits: true}, 100, s.model[100:]); err != nil {
		t.Fatal(err)
	}
	s.flushAndCompare()
	if calls := len(s.cluster.Writes()); calls != 1 {
		t.Errorf("it took %d", calls)
	}
}

func TestAStreamLeavesASlowFrontendAndSendsNothingTwice(t *testing.T) {
	const blocks = 4 * maxSending
	t.Parallel()
	cluster := pooltest.New(t, 2)
	cluster.IgnoresSilence = true
	s := newSceneIn(t, cluster)
	s.write(0, memory.MaxBuffer) // All blocks are whole, so no timer can send a part of one.
	s.awaitAnswers()
	slow := cluster.Writes()[0].Frontend
	slow.Delay(time.Second)
	s.write(len(s.model), blocks*memory.MaxBuffer-len(s.model))
	s.flushAndFindNoHole()
	writes := s.cluster.Writes()
	hasMoved := slices.ContainsFunc(writes, func(w pooltest.Write) bool { return w.Frontend != slow })
	if !hasMoved || len(writes) != blocks {
		t.Errorf("%d blocks took %d WRITEs; any went elsewhere: %v", blocks, len(writes), hasMoved)
	}
}

// refuseOneBlock has the cluster run out of room, and find some as soon as a block has been refused.
func (s *scene) refuseOneBlock() {
	s.cluster.RefuseWrites(nfsclient.ErrNoSpc)
	s.Retired = func(nfsclient.Change, error) { s.cluster.RefuseWrites(0) }
}

func TestNoBlockLandsBeyondOneThatWasRefused(t *testing.T) {
	// The longer write is still waiting for memory when its first block is refused.
	for name, size := range map[string]int{"queued": 3*memory.MaxBuffer + 1, "not yet taken": 2 * budget} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, 1)
			s.refuseOneBlock()
			opened := s.Mark()
			err := s.Write(t.Context(), &s.cred, Origin{Opened: &opened}, 0, make([]byte, size))
			if err := errors.Join(err, s.Flush(t.Context()), s.FailureSince(opened)); !errors.Is(err, nfsclient.ErrNoSpc) {
				t.Errorf("the writer is told %v", err)
			}
			if size := len(s.cluster.Durable()); size > 0 {
				t.Errorf("the file has %d bytes, and starts with a hole", size)
			}
		})
	}
}

func TestBlocksThatComeOutOfOrderAreSentAsOneStream(t *testing.T) {
	t.Parallel()
	cluster := pooltest.New(t, 1)
	s, frontend := newSceneIn(t, cluster), cluster.Frontends()[0]
	s.turn <- struct{}{} // so that the blocks can be made under one lock
	s.mu.Lock()
	s.model = make([]byte, 6*memory.MaxBuffer)
	s.random.Read(s.model)
	for _, mib := range []int{0, 2, 1, 5, 4, 3} {
		offset := mib * memory.MaxBuffer
		if err := s.add(t.Context(), input{cred: &s.cred, offset: int64(offset), data: s.model[offset:][:memory.MaxBuffer]}); err != nil {
			t.Fatal(err)
		}
	}
	s.timer.Stop()
	s.endTurn()
	s.flushAndFindNoHole()
	if commits := frontend.Commits(); commits > 2 { // A busy machine may bring one about by the blocks' age.
		t.Errorf("they took %d COMMITs", commits)
	}
}

func TestBlocksThatWereLostWithTheirFrontendGoAgainAsAStream(t *testing.T) {
	s, frontend := newStream(t, 2)
	frontend.Kill()
	s.write(len(s.model), 2*memory.MaxBuffer-1)
	s.flushAndFindNoHole()
	first := s.cluster.Writes()[0]
	if again := s.cluster.Writes()[1]; again.XID != first.XID || again.IsStable {
		t.Errorf("%+v was followed by %+v", first, again)
	}
}

func TestAWriterIsHeldBackWhileItsBlocksOnlyQueue(t *testing.T) {
	t.Parallel()
	cluster := pooltest.New(t, 1)
	s, frontend := newSceneIn(t, cluster), cluster.Frontends()[0]
	s.Budget = memory.NewBudget(maxBlocks * memory.MaxBuffer)
	frontend.Delay(600 * time.Millisecond)
	s.write(0, 2*memory.MaxBuffer)
	pooltest.Await(t, "the second block follows a late answer", func() bool { return len(cluster.Writes()) >= 2 })
	for range maxQueued + 2 {
		s.write(len(s.model), memory.MaxBuffer)
	}
	if sent := len(cluster.Writes()); sent < 3 {
		t.Errorf("the writer has got %d blocks ahead", maxQueued+4-sent)
	}
	frontend.Delay(0)
	s.flushAndFindNoHole()
}
