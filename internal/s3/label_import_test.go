package s3

import (
	"strings"
	"testing"
)

func TestAnImportedTagKeepsItsETagAndItsNote(t *testing.T) {
	digest := strings.Repeat("0f", 16)
	for etag, isKept := range map[string]bool{digest: true, `"` + digest + `-12"`: true, digest + "-0": false, digest[2:]: false, "0x8DA": false, "": false} {
		encoded := ImportedTag(etag, []byte("note"))
		got, ok := decodeTag(encoded)
		if !ok || got.hasETag(etag) != isKept || isDerived(encoded) == isKept || string(ImportersNote(encoded)) != "note" {
			t.Errorf("%q is kept as %x", etag, encoded)
		}
		if note := ImportersNote(got.encode()); len(note) > 0 {
			t.Errorf("a plain tag has the note %q", note)
		}
	}
}
