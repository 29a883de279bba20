package writebehind

import (
	"context"
	"errors"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// An append is a block whose offset the cluster chooses. It could overlap any other, so it is
// the file's only block for as long as it is kept.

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

// placeAtEnd makes an append a plain write at the file's present size. That is all that an older
// cluster can do, although another machine may choose the same offset at the same moment.
func (f *File) placeAtEnd(b *block) error {
	f.mu.Lock()
	firstInDoubt := b.firstInDoubt
	f.mu.Unlock()
	if firstInDoubt.Date != 0 {
		return pool.ErrOutcomeUnknown // A newer front-end may have carried out an earlier copy.
	}
	attr, err := f.Pool.Client(*b.cred, f.Affinity).GetAttr(context.Background(), f.Handle)
	b.sentOffset = attr.Size
	return err
}
