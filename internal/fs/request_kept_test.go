package fs_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs"
)

func (s *scene) expectKept(answers []fs.Answer, cache *fs.AnswerCache) {
	s.Helper()
	for _, a := range answers {
		made, isKept, err := s.b.KeptAnswer(s.Context(), a.Call, cache)
		if s.Must(err); !isKept || made != a.Made {
			s.Fatalf("of %+v: kept %v, made %#x", a, isKept, uint64(made))
		}
		a.OpID++
		if _, isKept, err := s.b.KeptAnswer(s.Context(), a.Call, cache); isKept || err != nil {
			s.Fatalf("of a call that was never made: kept %v, %v", isKept, err)
		}
	}
}

func answersTo(random *rand.Rand, client uint64, firstCall uint32, count int) (answers []fs.Answer) {
	for i := range uint32(count) {
		call := fs.Call{Ino: fs.Root, OpID: random.Uint64(), Client: client, Number: firstCall + i}
		answers = append(answers, fs.Answer{Call: call, Made: fs.Ino(random.Uint64())})
	}
	return answers
}

// Three senders look like one, and so overfill their blocks. The numbers go round, and the last block is the last of all.
func TestEveryKeptAnswerIsFound(t *testing.T) {
	play(t, func(s *scene) {
		random := rand.New(rand.NewPCG(1, 2))
		var all []fs.Answer
		for _, client := range []uint64{0, math.MaxUint64, math.MaxUint64, math.MaxUint64} {
			answers := answersTo(random, client, math.MaxUint32-700, 1024)
			s.Must(s.a.KeepAnswers(s.Context(), answers))
			s.Must(s.a.KeepAnswers(s.Context(), answers[:100]))
			all = slices.Concat(all, answers)
		}
		time.Sleep(outage)
		s.sweep()
		s.expectKept(all, new(fs.AnswerCache))
		s.expectSound()
	})
}

func TestAConnectionFindsAnAnswerThatWasKeptAfterItsFirstLook(t *testing.T) {
	play(t, func(s *scene) {
		answers := answersTo(rand.New(rand.NewPCG(1, 2)), 1, 0, 2)
		var cache fs.AnswerCache
		for i := range answers {
			s.Must(s.a.KeepAnswers(s.Context(), answers[i:i+1]))
			time.Sleep(fs.AnswerDelay)
			s.expectKept(answers[:i+1], &cache)
		}
	})
}

func TestAnAnswerThatWasKeptBeforeAnUpgradeIsFound(t *testing.T) {
	t.Parallel()
	stage(t, func(s *scene) {
		answers := answersTo(rand.New(rand.NewPCG(1, 2)), 1, 0, 3)
		s.Must(s.a.KeepAnswers(s.Context(), answers))
		s.expectKept(answers, new(fs.AnswerCache))
		_, err := s.b.Session.Apply(s.Context(), cluster.EnableFeatures())
		s.Must(err)
		s.b = s.Start()
		s.expectKept(answers, new(fs.AnswerCache))
	}, cluster.LateResends)
}
