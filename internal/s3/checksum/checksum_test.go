package checksum

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func sum(a Algorithm, data []byte) []byte {
	h := a.New()
	h.Write(data)
	return h.Sum(nil)
}

func TestConcatenateAgreesWithHashingTheBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, a := range []Algorithm{CRC32, CRC32C, CRC64NVME} {
		var whole []byte
		var pieces []Piece
		for _, size := range []int{0, 1, 4096, 4096, 0, 7, 1<<20 + 3, 255} {
			data := make([]byte, size)
			source.Read(data)
			whole = append(whole, data...)
			pieces = append(pieces, Piece{sum(a, data), int64(size)})
			if got, want := a.Concatenate(pieces), sum(a, whole); !bytes.Equal(got, want) {
				t.Errorf("%v of %d pieces is %x, want %x", a, len(pieces), got, want)
			}
		}
	}
}
