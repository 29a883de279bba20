package project

import (
	"math"
	"math/bits"

	"shoal/internal/codec"
)

// A total is the exact sum of a project's tallies. Sixteen sparse files can have 2^64 bytes. A sum
// that wrapped round would turn the quota off, and one that stuck would be wrong once they had gone.
type total struct {
	bytes, trashBytes, lingeringBytes wideSum
	files, trashItems                 int64
}

// A wideSum has 128 bits. Its terms count as unsigned, since the tallies of earlier builds could overflow.
type wideSum struct{ high, low uint64 }

func (s wideSum) plus(term int64) wideSum {
	low, carry := bits.Add64(s.low, uint64(term), 0)
	return wideSum{s.high + carry, low}
}

// minus allows for a sum whose high half was not kept. Its low half is right all the same.
func (s wideSum) minus(term int64) wideSum {
	low, borrow := bits.Sub64(s.low, uint64(term), 0)
	return wideSum{s.high - min(s.high, borrow), low}
}

func (s wideSum) clamped() int64 {
	if s.high > 0 || s.low > math.MaxInt64 {
		return math.MaxInt64
	}
	return int64(s.low)
}

// replacing returns the total once one of its tallies has changed.
func (t total) replacing(before, after Usage) total {
	return total{
		bytes:          t.bytes.plus(after.Bytes).minus(before.Bytes),
		trashBytes:     t.trashBytes.plus(after.TrashBytes).minus(before.TrashBytes),
		lingeringBytes: t.lingeringBytes.plus(after.LingeringBytes).minus(before.LingeringBytes),
		files:          t.files + after.Files - before.Files,
		trashItems:     t.trashItems + after.TrashItems - before.TrashItems,
	}
}

func (t total) usage() Usage {
	return Usage{t.bytes.clamped(), t.files, t.trashBytes.clamped(), t.trashItems, t.lingeringBytes.clamped()}
}

func (t total) isWide() bool { return t.bytes.high != 0 || t.trashBytes.high != 0 }

func (t total) appendLow(w codec.Writer) codec.Writer {
	return Usage{Bytes: int64(t.bytes.low), Files: t.files, TrashBytes: int64(t.trashBytes.low), TrashItems: t.trashItems}.append(w)
}

func (t total) appendHigh(w codec.Writer) codec.Writer {
	return w.Uint(t.bytes.high).Uint(t.trashBytes.high)
}

func readTotal(r *codec.Reader) total {
	t := total{}.replacing(Usage{}, readUsage(r))
	if r.More() {
		t.bytes.high, t.trashBytes.high = r.Uint(), r.Uint()
	}
	return t
}
