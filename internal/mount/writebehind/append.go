package writebehind

import (
	"context"

	"shoal/internal/nfsclient"
)

// An append is a block whose offset the cluster chooses. It could overlap any other, so it is
// the only block that the file sends for as long as it is kept.

// LastAppend returns the answer to the latest.
func (f *File) LastAppend() nfsclient.Change {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lastAppend
}

// followsLastAppend reports whether nobody else has appended before a block, which then has not waited for the file's turn.
func (f *File) followsLastAppend(b *block, answer nfsclient.Change) bool {
	return answer.After.Size == f.LastAppend().After.Size+uint64(len(b.buffer.Bytes))
}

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
	b := &block{isAppend: true, isPart: origin.AppendsMore || f.expectsPart, buffer: buffer, cred: cred}
	f.expectsPart = origin.AppendsMore
	b.sentOffset = nfsclient.OffsetOfAppends
	if origin.AppendsMore {
		b.sentOffset = nfsclient.OffsetOfAppendParts
	}
	f.keep(b, origin)
	f.noteOrigin(b, origin)
	f.enqueue(b, nfsclient.FileSync)
	return f.drain(ctx)
}
