package wire

import (
	"io"
	"net"
)

const (
	// copyLimit is the most data that is copied into a batch rather than borrowed.
	copyLimit = 16 << 10
	// keptCapacity bounds the memory that a batch holds between flushes.
	keptCapacity = 512 << 10
)

// A Batch gathers frames to be sent with one system call.
type Batch struct {
	bytes    []byte
	loans    []loan
	borrowed int // bytes in loans

	vector, unsent net.Buffers // scratch for Flush
}

// A loan is somebody else's memory, to be sent before bytes[at].
type loan struct {
	at   int
	data []byte
}

func (b *Batch) add(data []byte) (borrowed bool) {
	if len(data) <= copyLimit {
		b.bytes = append(b.bytes, data...)
		return false
	}
	b.loans = append(b.loans, loan{len(b.bytes), data})
	b.borrowed += len(data)
	return true
}

// Len returns the number of bytes waiting.
func (b *Batch) Len() int { return len(b.bytes) + b.borrowed }

// Flush writes the batch to w and empties it, whether or not that succeeds.
func (b *Batch) Flush(w io.Writer) error {
	defer b.reset()
	if len(b.loans) == 0 {
		_, err := w.Write(b.bytes)
		return err
	}
	from := 0
	for _, l := range b.loans {
		b.vector = append(b.vector, b.bytes[from:l.at], l.data)
		from = l.at
	}
	b.vector = append(b.vector, b.bytes[from:])
	if v, ok := w.(interface{ WriteVector([][]byte) error }); ok {
		return v.WriteVector(b.vector)
	}
	b.unsent = b.vector
	_, err := b.unsent.WriteTo(w)
	return err
}

// Offer hands the batch, unless it has borrowed anything, to a write that does
// not wait. What that leaves stays in the batch.
func (b *Batch) Offer(write func([]byte) int) {
	if len(b.loans) == 0 && len(b.bytes) > 0 {
		b.bytes = b.bytes[:copy(b.bytes, b.bytes[write(b.bytes):])]
	}
}

func (b *Batch) reset() {
	if cap(b.bytes) > keptCapacity {
		b.bytes = nil
	}
	clear(b.loans)
	clear(b.vector)
	b.bytes, b.loans, b.vector, b.borrowed = b.bytes[:0], b.loans[:0], b.vector[:0], 0
}
