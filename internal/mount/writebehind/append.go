package writebehind

import (
	"context"
	"errors"
	"time"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// An append is a block whose offset the cluster chooses. It could overlap any other, so it is
// the only block that the file sends for as long as it is kept.

// Append is Write and Flush for bytes that go to the end of the file, wherever other machines have
// left that. If ctx ends, they may still be on their way. There may be at most memory.MaxBuffer.
func (f *File) Append(ctx context.Context, cred *nfsclient.Cred, origin Origin, data []byte) error {
	if err := f.takeTurn(ctx); err != nil {
		return err
	}
	defer f.endTurn()
	if err := f.drain(ctx); err != nil {
		return err
	}
	buffer, err := f.takeBuffer(ctx, len(data))
	if err != nil {
		return err
	}
	buffer.Bytes = append(buffer.Bytes[:0], data...)
	b := &block{isAppend: true, buffer: buffer, cred: cred}
	b.sentOffset = nfsclient.OffsetOfAppends
	f.keep(b)
	f.noteOrigin(b, origin)
	f.enqueue(b, nfsclient.FileSync)
	return f.drain(ctx)
}

// needsOffset reports whether an append has been refused by a cluster whose upgrade is unfinished.
func (b *block) needsOffset(refusal error) bool {
	return b.sentOffset == nfsclient.OffsetOfAppends && errors.Is(refusal, nfsclient.ErrFBig)
}

// linkForAppend asks no old front-end to choose an offset. If that copy had no answer, a later
// one could not tell whether it had taken effect.
func (f *File) linkForAppend(ctx context.Context, b *block) (*pool.Link, error) {
	const pause = 100 * time.Millisecond
	for ; ; time.Sleep(pause) {
		link, knowsAppends, err := f.Pool.PickForAppend(ctx, f.Handle)
		if err != nil || knowsAppends || b.sentOffset != nfsclient.OffsetOfAppends {
			return link, err
		}
		doubt, isInDoubt := f.doubtOf(b)
		if !isInDoubt {
			return link, f.placeAtEnd(b)
		}
		// Only a new front-end can find the receipt of an earlier copy.
		if f.Pool.MayHaveForgotten(doubt) {
			return nil, pool.ErrOutcomeUnknown
		}
	}
}

func (f *File) doubtOf(b *block) (first nfsclient.Copy, isInDoubt bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return b.firstInDoubt, b.isInDoubt()
}

// placeRefused is placeAtEnd after a refusal. If that is from a new front-end, the cluster has never
// kept receipts, and so no earlier copy was carried out.
func (f *File) placeRefused(link *pool.Link, b *block) error {
	if _, isInDoubt := f.doubtOf(b); isInDoubt {
		knowsAppends, err := link.KnowsAppends(context.Background())
		if err != nil {
			return err
		}
		if !knowsAppends {
			return nfsclient.ErrJukebox // An old build has just taken its address. Another link will be picked.
		}
	}
	return f.placeAtEnd(b)
}

// placeAtEnd makes an append a plain write at the file's present size. That is all that an older
// cluster can do, although another machine may choose the same offset at the same moment.
func (f *File) placeAtEnd(b *block) error {
	attr, err := f.Pool.Client(*b.cred, f.Affinity).GetAttr(context.Background(), f.Handle)
	b.sentOffset = attr.Size
	return err
}
