package versions

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"shoal/internal/fabric"
)

// The twin keeps whole versions, in a map. The pages straddle two blocks.
func TestAMemoryBlotsJustTheVersionsThatDiffer(t *testing.T) {
	const pages, first = 6, (blockPages - 3) * fabric.PageSize
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		near := func() int64 {
			return random.Int64N(pages)*fabric.PageSize + []int64{0, 0, 1, 23, 24, 8191}[random.IntN(6)]
		}
		disk := make([]byte, (pages+1)*fabric.PageSize)
		twin := map[int64]string{}
		var m Memory
		for range 300 {
			lo, hi := near(), near()
			lo, hi = min(lo, hi), max(lo, hi)
			var compared fabric.Patch
			kind := random.IntN(4)
			if kind == 0 {
				lo -= lo % fabric.PageSize
				hi = lo + fabric.VersionSize
				compared = fabric.Patch{Offset: first + lo, Data: bytes.Clone(disk[lo:hi])}
				twin[lo] = ""
			}
			patch := fabric.Patch{Offset: first + lo, Data: bytes.Repeat([]byte{byte(1 + random.IntN(4))}, int(hi-lo))}
			copy(disk[lo:], patch.Data)
			if kind == 1 {
				patch = fabric.Patch{Offset: patch.Offset, Zeros: hi - lo}
				clear(disk[lo:hi])
			}
			if isSilent := kind == 2; !isSilent {
				m.Wrote(compared, []fabric.Patch{patch})
				for start := range twin {
					switch end := start + fabric.VersionSize; {
					case lo <= start && end <= hi && patch.Zeros == 0:
						twin[start] = string(disk[start:end])
					case max(lo, start) < min(hi, end):
						delete(twin, start)
					}
				}
			}

			got, want := bytes.Clone(disk), bytes.Clone(disk)
			m.Check(got, first)
			for start, version := range twin {
				if string(disk[start:][:fabric.VersionSize]) != version {
					copy(want[start:], bytes.Repeat([]byte{0xff}, fabric.VersionSize))
				}
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("seed %d: the memory and its twin disagree", seed)
			}
		}
	}
}
