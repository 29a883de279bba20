package bench

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/bits"
)

// ErrWrongAnswer marks bytes, sizes or listings that differ from what was stored.
var ErrWrongAnswer = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, fmt.Sprintf(format, args...))
}

// A generator decides the bytes of every file in a run: they are an AES-CTR key
// stream, with the run's seed as the key and (file, offset) as the counter. No
// block repeats or compresses, any range can be checked alone, and a block
// from another file, offset, version or run is always noticed.
type generator struct{ block cipher.Block }

func newGenerator(seed string) generator {
	key := sha256.Sum256([]byte(seed))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err)
	}
	return generator{block}
}

// A file is a path and what it should hold.
type file struct {
	generator
	path    string
	size    int64
	version uint32 // overwrites count up from zero
}

func (g generator) file(path string, size int64) file {
	return file{generator: g, path: path, size: size}
}

// data returns the whole of the file's content.
func (f file) data() *io.SectionReader { return io.NewSectionReader(f, 0, f.size) }

// stride keeps the zeros in the first-level cache.
const stride = 16 << 10

var zeros [stride]byte

// ReadAt generates the bytes at offset.
func (f file) ReadAt(p []byte, offset int64) (int, error) {
	stream := f.streamAt(offset)
	for done := 0; done < len(p); done += stride {
		stream.XORKeyStream(p[done:], zeros[:min(stride, len(p)-done)])
	}
	return len(p), nil
}

// WriteAt checks the bytes found at offset, and destroys them.
func (f file) WriteAt(p []byte, offset int64) (int, error) {
	stream := f.streamAt(offset)
	for done := 0; done < len(p); done += stride {
		piece := p[done:min(done+stride, len(p))]
		stream.XORKeyStream(piece, piece)
		if !bytes.Equal(piece, zeros[:len(piece)]) {
			done += len(piece) - len(bytes.TrimLeft(piece, "\x00"))
			return done, wrong("byte %d is not what was written", offset+int64(done))
		}
	}
	return len(p), nil
}

func (f file) streamAt(offset int64) cipher.Stream {
	name := fnv.New64a()
	name.Write([]byte(f.path))
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], name.Sum64()+mix(uint64(f.version)))
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.block, counter[:])
	skipped := counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	return stream
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// uneven returns the i'th of a series of sizes between half and one and a half
// times mean. The series is the same in every run, so that runs compare.
func uneven(mean int64, i int) int64 {
	return mean - mean/2 + int64(mix(uint64(i))%uint64(mean/2*2+1))
}

// shuffled returns the i'th element of a permutation of [0, n) chosen by key.
// It is a Feistel network, applied until it lands in range, so that an epoch of
// millions of files needs no table.
func shuffled(i, n int, key uint64) int {
	half := (bits.Len(uint(n)) + 1) / 2
	mask := uint64(1)<<half - 1
	for x := uint64(i); ; {
		for round := range uint64(4) {
			left, right := x>>half, x&mask
			x = right<<half | (left^mix(right^mix(key*4+round)))&mask
		}
		if x < uint64(n) {
			return int(x)
		}
	}
}
