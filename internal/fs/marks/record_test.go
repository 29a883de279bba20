package marks

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/fs/schema"
)

func (s Span) holds(other Span) bool {
	return s.From <= other.From && other.To <= s.To && s.First <= other.First && other.Last <= s.Last
}

func TestAMarkCoversAllThatWasNotedHoweverMuch(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		inodes, slots := 1+random.Uint64N(1<<random.IntN(15)), 1+random.Uint64N(1<<random.IntN(36))
		noted := make([]Span, 1+random.IntN(1<<random.IntN(12)))
		for i := range noted {
			ino, slot := schema.Ino(1<<40+random.Uint64N(inodes)), Slot(random.Uint64N(slots))
			if noted[i] = (Span{ino, ino, slot, slot}); random.IntN(10) == 0 {
				noted[i] = Whole(ino, ino)
			}
		}
		written := mark{since: 7, session: 300, serial: 1, project: 9, spans: Merge(slices.Clone(noted))}
		read, err := decode(written.key(), written.encode())
		if err != nil || !slices.Equal(read.spans, Merge(slices.Clone(read.spans))) {
			t.Fatalf("seed %d: read %v: %v", seed, read, err)
		}
		for _, s := range noted {
			if !slices.ContainsFunc(read.spans, func(wider Span) bool { return wider.holds(s) }) {
				t.Fatalf("seed %d: %v is not in %v", seed, s, read.spans)
			}
		}
		const sureToFit = 50
		for _, s := range read.spans {
			if len(noted) <= sureToFit && !slices.ContainsFunc(noted, func(n Span) bool { return n.From == s.From && n.First == s.First }) {
				t.Fatalf("seed %d: %v starts where nothing was noted", seed, s)
			}
		}
	}
}
