package fabric

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// TrailerSize is how much of each block of a Loan lies apart from the rest, which is its payload.
	TrailerSize = 4
	PayloadSize = BulkBlock - TrailerSize
)

// A Loan is the blocks of a Bulk write, whose payloads are left in other people's memory.
//
// An Op lasts as long as its drive hangs, but the owners of that memory must not have to
// wait for it. So the fabric reads a loan only under its lock, which it never holds while it
// waits, and the lender can recall the memory at any time.
type Loan struct {
	sync.Mutex
	rank     uint64 // in the order of locking
	payloads [][]byte
	isLent   bool

	trailers []byte
	sum      uint32
}

// Lend describes blocks by their payloads and their trailers, each one after another.
// The payloads may be cut anywhere. The caller vouches that sum is the CRC-32C of the blocks.
func Lend(payloads [][]byte, trailers []byte, sum uint32) *Loan {
	return &Loan{rank: lastRank.Add(1), payloads: payloads, isLent: true, trailers: trailers, sum: sum}
}

var lastRank atomic.Uint64

// WithLoans calls use while it holds the locks of all the loans, whose order it may change.
//
// A write that is started again can be in two senders' batches at once, with other such writes
// before it in one and after it in the other. So the locks are taken in one order, and each once.
func WithLoans(loans []*Loan, use func()) {
	slices.SortFunc(loans, func(a, b *Loan) int { return cmp.Compare(a.rank, b.rank) })
	for _, l := range slices.Compact(loans) {
		l.Lock()
		defer l.Unlock()
	}
	use()
}

// Len returns the length of the blocks.
func (l *Loan) Len() int { return len(l.trailers) / TrailerSize * BulkBlock }

// Sum returns the CRC-32C of the blocks.
func (l *Loan) Sum() uint32 { return l.sum }

// Pieces yields the blocks' bytes in order. They may be read only while the caller holds the lock.
// Their lengths never change, nor does which of them are Zeros.
func (l *Loan) Pieces(yield func([]byte) bool) {
	trailers, missing := l.trailers, PayloadSize
	for _, payload := range l.payloads {
		for len(payload) >= missing {
			if !yield(payload[:missing]) || !yield(trailers[:TrailerSize]) {
				return
			}
			payload, trailers = payload[missing:], trailers[TrailerSize:]
			missing = PayloadSize
		}
		if len(payload) > 0 && !yield(payload) {
			return
		}
		missing -= len(payload)
	}
}

// Recall gives the payloads' memory back to its owners. Unless the loan has ended, it copies them.
func (l *Loan) Recall() {
	l.Lock()
	defer l.Unlock()
	if !l.isLent {
		return
	}
	l.isLent = false
	for i, payload := range l.payloads {
		if !IsZeros(payload) {
			l.payloads[i] = bytes.Clone(payload)
		}
	}
}

// End says that the loan's Op is done, and will not be started again.
func (l *Loan) End() {
	l.Lock()
	defer l.Unlock()
	l.isLent = false
}

var zeros [MaxTransfer]byte

// Zeros returns n zero bytes, which nobody may change. In a Loan they need not cross the network.
func Zeros(n int) []byte { return zeros[:n:n] }

// IsZeros reports whether b is a part of what Zeros has returned.
func IsZeros(b []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(b)))-uintptr(unsafe.Pointer(&zeros)) < MaxTransfer
}
