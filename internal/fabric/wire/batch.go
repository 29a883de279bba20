package wire

import (
	"io"
	"net"

	"shoal/internal/bufpool"
	"shoal/internal/fabric"
)

const (
	// copyLimit is the most data that is copied into a batch rather than borrowed.
	copyLimit = 16 << 10
	// keptCapacity bounds the memory that a batch holds between flushes.
	keptCapacity = 512 << 10
)

// A Batch gathers frames to be sent with one system call.
type Batch struct {
	bytes     []byte
	loans     []loan
	borrowed  int  // bytes in loans
	hasBlocks bool // in any loan

	vector, unsent net.Buffers // scratch for Flush
}

// A loan is somebody else's memory, to be sent before bytes[at].
type loan struct {
	at   int
	data []byte
	// blocks, if not nil, takes the place of data.
	blocks     *fabric.Loan
	omitsZeros bool
}

func (b *Batch) add(data []byte) (borrowed bool) {
	if len(data) <= copyLimit {
		b.bytes = append(b.bytes, data...)
		return false
	}
	b.loans = append(b.loans, loan{at: len(b.bytes), data: data})
	b.borrowed += len(data)
	return true
}

// addLoan leaves out the zeros of blocks, if only fewer bytes than it has are to be sent.
func (b *Batch) addLoan(blocks *fabric.Loan, sent int) {
	b.loans = append(b.loans, loan{at: len(b.bytes), blocks: blocks, omitsZeros: sent < blocks.Len()})
	b.borrowed += sent
	b.hasBlocks = true
}

// Len returns the number of bytes waiting.
func (b *Batch) Len() int { return len(b.bytes) + b.borrowed }

// Flush writes the batch to w and empties it, whether or not that succeeds.
func (b *Batch) Flush(w io.Writer) (err error) {
	defer b.reset()
	if len(b.loans) == 0 {
		_, err := w.Write(b.bytes)
		return err
	}
	if v, ok := w.(vectorWriter); ok {
		return v.WriteVector(b.Len(), b.show)
	}
	if b.hasBlocks {
		return b.flushCopy(w)
	}
	b.show(func(pieces [][]byte) {
		b.unsent = pieces
		_, err = b.unsent.WriteTo(w)
	})
	return err
}

// A vectorWriter needs its bytes only while it does not wait: see socket.Socket.
type vectorWriter interface {
	WriteVector(length int, show func(use func(pieces [][]byte))) error
}

// flushCopy is for a writer that keeps its bytes while it waits, as TLS does.
func (b *Batch) flushCopy(w io.Writer) error {
	copied := bufpool.Borrow(b.Len())
	defer bufpool.Recycle(copied)
	b.show(func(pieces [][]byte) {
		room := *copied
		for _, piece := range pieces {
			room = room[copy(room, piece):]
		}
	})
	_, err := w.Write(*copied)
	return err
}

// show calls use with all the batch's bytes. No fabric.Loan can be recalled meanwhile.
func (b *Batch) show(use func(pieces [][]byte)) {
	var lent []*fabric.Loan
	for _, l := range b.loans {
		if l.blocks != nil {
			lent = append(lent, l.blocks)
		}
	}
	fabric.WithLoans(lent, func() { use(b.pieces()) })
}

// pieces needs the locks of the batch's loans.
func (b *Batch) pieces() [][]byte {
	b.vector = b.vector[:0]
	from := 0
	for _, l := range b.loans {
		b.vector = append(b.vector, b.bytes[from:l.at], l.data)
		from = l.at
		if l.blocks == nil {
			continue
		}
		for piece := range l.blocks.Pieces {
			if !l.omitsZeros || !fabric.IsZeros(piece) {
				b.vector = append(b.vector, piece)
			}
		}
	}
	b.vector = append(b.vector, b.bytes[from:])
	return b.vector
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
