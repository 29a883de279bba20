package s3

import (
	"crypto/md5"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/codec"
	"shoal/internal/s3/meta"
)

// ImportedTag returns the tag of a file that is served with an ETag from another store. If that is empty, or
// not of S3's form, the file is served like one that was written through NFS, with an ETag that follows from note.
// The note is the importer's own. Like the rest of the tag, it goes when the file is written.
func ImportedTag(etag string, note []byte) []byte {
	t, isDerived := tag{}, byte(0)
	digest, parts, _ := strings.Cut(strings.Trim(etag, `"`), "-")
	sum, _ := hex.DecodeString(digest)
	count, _ := strconv.ParseUint(parts, 10, 16)
	copy(t.md5[:], sum)
	if t.parts = int(count); !t.hasETag(etag) {
		t, isDerived = tag{md5: md5.Sum(note), parts: 1}, 1
	}
	return codec.Writer(t.encode()).Byte(isDerived).Bytes(note)
}

// ImportersNote returns the note of a tag from ImportedTag, and nothing for any other.
func ImportersNote(encoded []byte) []byte {
	r := codec.NewReader(encoded)
	if _, ok := readTag(&r); !ok {
		return nil
	}
	r.Byte()
	return r.Bytes()
}

// ImportedMeta returns what a PUT would keep of the headers and the tags with which another store serves an object.
func ImportedMeta(header http.Header, tags map[string]string) ([]byte, error) {
	headers, err := headersToKeep(header, true)
	slices.SortFunc(headers, func(a, b meta.Field) int { return strings.Compare(a.Key, b.Key) })
	var fields []meta.Field
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		fields = append(fields, meta.Field{Key: key, Value: tags[key]})
	}
	return meta.Encode(headers, fields), err
}
