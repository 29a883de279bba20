package projects

import (
	"context"
	"net/http"
	"os"
	"testing"

	"shoal/internal/importer"
	"shoal/internal/s3/meta"
	"shoal/test/openbug"
)

// A retaggedBucket lists what its fakeBucket does, since a change of tags moves neither an ETag nor a time.
type retaggedBucket struct{ *fakeBucket }

func (retaggedBucket) Tags(context.Context, string) (map[string]string, error) {
	return map[string]string{"split": "test"}, nil
}

func TestAnImportCatchesUpWithAnObjectsTags(t *testing.T) {
	openbug.OnRequest(t, "IMPORT1", `the object has the tags \[\{split train\}\]`)
	play(t, func(l *lab) {
		b := &fakeBucket{objects: contents{"f": "1"}, header: http.Header{"X-Amz-Tagging-Count": {"1"}}}
		l.expectImport(b.source(), 1, 0)
		_, _, err := l.b.importTo("/in", importer.Bucket("s3://old", retaggedBucket{b}, importer.Owner{UID: 5, GID: 6}), importer.Options{Verify: true})
		l.Must(err)
		o, err := l.b.Head(l.Context(), root, "in", "f")
		l.Must(err)
		if _, tags := meta.Decode(o.Meta); len(tags) != 1 || tags[0].Value != "test" {
			l.Errorf("the object has the tags %v", tags)
		}
	})
}

func TestAnImportCatchesUpWithAFileThatHasLostItsFirstName(t *testing.T) {
	openbug.OnRequest(t, "IMPORT2", `the other name has "old"`)
	play(t, func(l *lab) {
		d := l.newLocalDir("a/ b/ a/f=old")
		l.Must(os.Link(d.at("a/f"), d.at("b/f")))
		l.expectImport(d.source(), 2, 0)
		l.Must(os.Remove(d.at("a/f")))
		d.write("b/f", "newer")
		_, reported, _ := l.b.importTo("/in", d.source(), importer.Options{})
		if got, err := l.b.get("/in/b/f"); got != "newer" {
			l.Errorf("the other name has %q (%v), and the import has named %q", got, err, reported)
		}
	})
}
