package history

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// MinSize is the size of the shortest content.
const MinSize = 16

// Content returns size bytes that stand for v. They begin with v, and all the
// rest depends on both v and size, so that no part of one passes for another.
func Content(v Value, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(v))
	binary.BigEndian.PutUint64(seed[8:], uint64(size))
	content := make([]byte, size)
	rand.NewChaCha8(seed).Read(content[copy(content, seed[:8]):])
	return content
}

// Identify returns the Value whose whole Content this is, or Garbage.
func Identify(content []byte) Value {
	if len(content) < MinSize {
		return Garbage
	}
	if v := Value(binary.BigEndian.Uint64(content)); bytes.Equal(content, Content(v, len(content))) {
		return v
	}
	return Garbage
}
