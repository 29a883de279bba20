package writebehind

// A read must not show a hole, old bytes or an early end in place of a write that was accepted, and was then refused.

// maxLosses bounds the ranges that are remembered. Beyond that the last is widened.
const maxLosses = 16

// A loss is the range of such a write.
type loss struct {
	offset, end int64
	// mark is the file's from just after it.
	mark  Mark
	cause error
}

func (f *File) noteLoss(b *block, refusal error) {
	if !b.isAccepted {
		return
	}
	next := loss{b.offset, b.end(), f.failures, refusal}
	if len(f.losses) == maxLosses {
		last := f.losses[maxLosses-1]
		next.offset, next.end = min(next.offset, last.offset), max(next.end, last.end)
		f.losses = f.losses[:maxLosses-1]
	}
	f.losses = append(f.losses, next)
}

// LossSince returns why accepted bytes of a range have been lost since a mark, or nil if none were.
func (f *File) LossSince(mark Mark, offset, end int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.losses {
		if l.mark > mark && l.offset < end && offset < l.end {
			return l.cause
		}
	}
	return nil
}
