package wire

import (
	"bytes"
	"slices"
	"testing"

	"shoal/internal/fabric"
)

// paddedWrite has a few bytes in the first of three blocks.
func paddedWrite(forms Forms) (frame, blocks []byte) {
	payloads := [][]byte{[]byte("data"), fabric.Zeros(3*fabric.PayloadSize - 4)}
	trailers := []byte("one.two.end.")
	blocks = fabric.Patch{Loan: fabric.Lend(payloads, trailers, 0)}.CopyData()
	loan := fabric.Lend(payloads, trailers, checksum(0, blocks))
	r := Request{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Offset: fabric.BulkBlock, Loan: loan}}}
	forms.Apply(&r)
	return encodeRequest(r), blocks
}

func TestPaddingDoesNotTravelAndEveryFlippedBitIsCaught(t *testing.T) {
	frame, blocks := paddedWrite(Forms{dataSums: true, sparse: true})
	got, err := decodeRequest(frame)
	if err != nil || !got.Valid(1<<20) || got.Patches[0].Offset != fabric.BulkBlock || !bytes.Equal(got.Patches[0].Data, blocks) {
		t.Fatalf("got another write, and %v", err)
	}
	if len(frame) > 256 {
		t.Fatalf("the frame has %d bytes", len(frame))
	}
	for bit := range 8 * len(frame) {
		damaged := slices.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeRequest(damaged); err != ErrCorrupt {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

func TestToAnOlderEnclosureALoanIsAPlainWrite(t *testing.T) {
	frame, blocks := paddedWrite(Forms{dataSums: true})
	plain := Request{Verb: fabric.Write, Space: fabric.Bulk, HasDataSum: true, Patches: []fabric.Patch{{Offset: fabric.BulkBlock, Data: blocks}}}
	if !bytes.Equal(frame, encodeRequest(plain)) {
		t.Fatal("the frames differ")
	}
}
