package wire

import (
	"bufio"
	"io"

	"shoal/internal/fabric"
)

// A sparse write is a Bulk write whose padding does not travel. Its table cuts its one patch
// into runs of data and of zeros, each starting where the last ends. Its data sum covers both.
// Only an enclosure that has answered SparseWrites can take one.

// appendRuns appends the table of a lent patch, and returns how many of its bytes are not zeros.
func appendRuns(table []byte, p fabric.Patch) (_ []byte, dataLength int) {
	p.Loan.Lock()
	defer p.Loan.Unlock()
	run := tableEntry{offset: p.Offset}
	for piece := range p.Loan.Pieces {
		isZeros := fabric.IsZeros(piece)
		if isZeros != run.isZeros && run.length > 0 {
			table = run.append(table)
			run = tableEntry{offset: run.offset + run.length}
		}
		run.isZeros = isZeros
		run.length += int64(len(piece))
		if !isZeros {
			dataLength += len(piece)
		}
	}
	return run.append(table), dataLength
}

// readRuns reads a sparse write's data, and returns its patch with the zeros filled in.
func readRuns(in *bufio.Reader, table []byte, alloc func(n int) []byte) (fabric.Patch, error) {
	start, length := int64(le.Uint64(table)), int64(0)
	for run := range entries(table) {
		if run.offset != start+length || run.length == 0 || run.length > fabric.MaxTransfer-length {
			return fabric.Patch{}, ErrCorrupt
		}
		length += run.length
	}
	data := alloc(int(length))
	for run := range entries(table) {
		place := data[run.offset-start:][:run.length]
		if run.isZeros {
			clear(place)
		} else if _, err := io.ReadFull(in, place); err != nil {
			return fabric.Patch{}, err
		}
	}
	return fabric.Patch{Offset: start, Data: data}, nil
}
