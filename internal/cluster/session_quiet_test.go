package cluster_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A tool exits as soon as a quorum has its map, and may leave a witness with the one before.
func TestAWitnessThatIsOnlyBehindIsMendedWithoutAWarning(t *testing.T) {
	play(t, 0, func(s *scene) {
		var warnings strings.Builder
		logger := slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		session, err := Join(s.Context(), s.NewHost(), Options{Seeds: s.Seeds(), Logger: logger})
		s.must(err)
		time.Sleep(time.Second)

		witness := session.Map().Witnesses[0]
		do := func(op fabric.Op) {
			m, err := session.Refresh(s.Context())
			s.must(err)
			ops := []Op{{Drive: witness, Op: op}}
			session.Do(m, ops)
			s.must(ops[0].Err)
		}
		old := make([]byte, 64<<10)
		do(fabric.Op{Verb: fabric.Read, Offset: HeaderOffset, Into: old})
		s.join().Close()
		time.Sleep(time.Second)
		do(fabric.Op{Verb: fabric.Write, Patches: []fabric.Patch{{Offset: HeaderOffset, Data: old}}})

		time.Sleep(time.Minute)
		in := s.inspect()
		session.Close()
		if in.Witnesses[0].Epoch != in.Map.Epoch || warnings.Len() > 0 {
			s.Errorf("the witness has epoch %d of %d, and the log has:\n%s", in.Witnesses[0].Epoch, in.Map.Epoch, &warnings)
		}
	})
}
