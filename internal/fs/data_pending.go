package fs

import (
	"bytes"
	"context"

	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
)

// pendingData is bytes that are durable, or short enough to need no storing, and
// that no file points at yet.
type pendingData struct {
	schema.Extents
	written *stripe.Written
}

func (f *FS) store(ctx context.Context, ino Ino, offset int64, data []byte) (pendingData, error) {
	if offset+int64(len(data)) <= schema.MaxInline {
		return pendingData{Extents: schema.Extents{{Offset: offset, Inline: bytes.Clone(data)}}}, nil
	}
	written, err := f.data.Write(ctx, uint64(ino), offset, data)
	if err != nil {
		return pendingData{}, translate(err)
	}
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, nil
}

// awaitStored is store for bytes that are being gathered.
func awaitStored(ctx context.Context, pending stripe.Pending) (pendingData, error) {
	written, err := pending.Wait(ctx)
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, translate(err)
}

func (f *FS) storeInTurn(ctx context.Context, c Caller, ino Ino, offset int64, data []byte) (pendingData, error) {
	if len(data) >= admit.LongTransfer {
		if err := f.writes.EnterFor(ctx, ino, 1); err != nil {
			return pendingData{}, err
		}
		defer f.writes.Leave(1)
	}
	if !c.InBurst || offset+int64(len(data)) <= schema.MaxInline {
		return f.store(ctx, ino, offset, data)
	}
	written, err := f.data.WriteInBurst(ctx, uint64(ino), offset, data, f.writes.GatherBytes())
	if err != nil {
		return pendingData{}, translate(err)
	}
	return pendingData{schema.ExtentsOf(written.Pieces), &written}, nil
}

// settle ends the wait of pending data, once it is known whether a file points at it.
func (f *FS) settle(d pendingData, used bool) {
	if !used {
		f.release(d.Extents)
	}
	if d.written != nil {
		d.written.Done()
	}
}
