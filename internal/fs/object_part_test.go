package fs_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"shoal/internal/fs"
)

func TestEachPartIsFoundWhateverTheirSizes(t *testing.T) {
	play(t, func(s *scene) {
		random := rand.New(rand.NewPCG(3, 4))
		for _, sizeOf := range []func(index int) int{
			func(int) int { return 5 },
			func(int) int { return 0 },
			func(int) int { return random.IntN(3) / 2 },
			func(index int) int { return 1 + index/145*500 },
			func(index int) int { return 1 + (149-index)/145*500 },
		} {
			parts := make([]string, 150)
			for i := range parts {
				parts[i] = strings.Repeat("x", sizeOf(i))
			}
			s.do(s.complete("k", parts...))
			o, err := s.a.Head(s.Context(), root, bucket, "k")
			s.Must(err)
			var wantStart int64
			for i, data := range parts {
				part, start, err := s.a.PartOf(s.Context(), o, i)
				if err != nil || part.Number != i+1 || part.Size != int64(len(data)) || start != wantStart {
					s.Fatalf("part %d is %+v at %d, %v; want %d bytes at %d", i, part, start, err, len(data), wantStart)
				}
				wantStart += part.Size
			}
			_, _, err = s.a.PartOf(s.Context(), o, len(parts))
			s.expectError(err, fs.ErrInvalid)
		}
	})
}
