package xdr

import (
	"bytes"
	"testing"
)

// The example of RFC 4506, section 7.
var example = []byte("\x00\x00\x00\x09sillyprog\x00\x00\x00" + "\x00\x00\x00\x02" + "\x00\x00\x00\x04lisp" +
	"\x00\x00\x00\x04john" + "\x00\x00\x00\x06(quit)\x00\x00")

func TestEncodesTheExampleOfTheRFC(t *testing.T) {
	e := Encoder(bytes.Repeat([]byte{0xff}, 100)[:0]) // padding must not leak what was there
	e.String("sillyprog")
	e.Uint32(2)
	e.Opaque([]byte("lisp"))
	n := copy(e.OpaqueAhead(8, 20), "(quit)")
	e.String("john")
	e.OpaqueInPlace(n)
	if !bytes.Equal(e, example) {
		t.Errorf("got %q", e)
	}
}

func TestDecodesTheExampleAndNoPrefixOfIt(t *testing.T) {
	for n := range len(example) + 1 {
		d := NewDecoder(example[:n])
		name, kind, _, _, data := d.Opaque(255), d.UpTo(2), d.Opaque(255), d.Opaque(32), d.Opaque(65535)
		if whole := n == len(example); whole != (d.Err() == nil) {
			t.Errorf("%d bytes: %v", n, d.Err())
		} else if whole && (string(name) != "sillyprog" || kind != 2 || string(data) != "(quit)") {
			t.Errorf("got %q, %d, %q", name, kind, data)
		}
	}
}

func TestRefusesWhatExceedsItsLimit(t *testing.T) {
	d := NewDecoder(example)
	if d.Opaque(8) != nil || d.Uint32() != 0 || d.Err() != ErrMalformed {
		t.Error("a long string was accepted, or the failure did not stick")
	}
}
