package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"shoal/internal/fs"
)

const verifyBlock = 4 << 20

// verify reads a regular file from the source again, and from the cluster.
func (r *run) verify(e *entry, ino fs.Ino) error {
	content, err := e.open(r.ctx)
	if err != nil {
		return err
	}
	defer content.Close()
	// The last block is short, so that both ends are seen.
	block := min(e.Size+1, verifyBlock)
	want, got := make([]byte, block), make([]byte, block)
	for offset, isLast := int64(0), false; !isLast; offset += block {
		wanted, err := io.ReadFull(content, want)
		if isLast = err == io.EOF || err == io.ErrUnexpectedEOF; err != nil && !isLast {
			return err
		}
		n, _, err := r.files.Read(r.ctx, fs.Caller{}, ino, offset, got)
		if errors.Is(err, fs.ErrDamaged) {
			return refusal{err}
		}
		if err != nil {
			return err
		}
		if !bytes.Equal(want[:wanted], got[:n]) {
			return refusal{fmt.Errorf("differs from the source in the %d bytes from %d; remove it, and import again", block, offset)}
		}
		r.Progress.note(func(c *Counts) { c.Verified += int64(n) })
	}
	return nil
}
