package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestSplitterFindsRequestsHoweverTheyAreCut(t *testing.T) {
	const count = 3
	want, stream := sample, bytes.Repeat(encodeRequest(sample), count)
	want.Tag = 99
	for size := 1; size <= len(stream); size++ {
		var s Splitter
		found := 0
		for piece := range slices.Chunk(bytes.Clone(stream), size) {
			err := s.Requests(piece, func(f Frame) error {
				found++
				f.RetagRequest(want.Tag)
				got, err := decodeRequest(f)
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("in pieces of %d: got %+v", size, got)
				}
				return err
			})
			if clear(piece); err != nil {
				t.Fatal(err)
			}
		}
		if found != count {
			t.Fatalf("in pieces of %d: found %d", size, found)
		}
	}
}

// FuzzSplitter checks that a splitter and a decoder agree on what is a request,
// and where it ends.
func FuzzSplitter(f *testing.F) {
	f.Add(encodeRequest(sample))
	f.Fuzz(func(t *testing.T, stream []byte) {
		stream = resum(stream, requestHeaderSize)
		new(Splitter).Replies(stream, func(Frame) error { return nil })
		frame, _ := firstRequest(stream)
		if r, err := decodeRequest(stream); err != nil || r.Length > MaxSmall {
			if frame != nil {
				t.Fatalf("a request was passed on, to read %d bytes or meet %v", r.Length, err)
			}
			return
		}
		if _, err := decodeRequest(frame); err != nil {
			t.Fatalf("%d of %d bytes were split off: %v", len(frame), len(stream), err)
		}
		if _, err := decodeRequest(frame[:len(frame)-1]); err == nil {
			t.Fatal("too much was split off")
		}
	})
}
