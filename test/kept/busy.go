package kept

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"shoal/internal/frontend"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// fillBusyDirectory leaves fence lists, and the record of a pruned directory.
func (f *filler) fillBusyDirectory() {
	f.put("/objects/storm/first", 10)
	f.widen("/objects/storm")
	for i := range 4 {
		f.put(fmt.Sprint("/objects/storm/", i), 4<<10)
	}
	f.put("/objects/pruned/key", 10)
	f.do(func() error { return f.s3.Delete(f.ctx, "objects", "pruned/key") })
	delete(f.written, "/objects/pruned/key")
}

// fillBusyFile leaves a file in a term that nobody has ended. Any look at it would, so this must come after the survey.
func (f *filler) fillBusyFile(absolute string) {
	file := f.handle(absolute)
	f.do(func() error {
		attr, err := f.nfs.GetAttr(f.ctx, file)
		if err != nil {
			return err
		}
		ino := schema.Ino(attr.FileID)
		return f.withStack(func(s *frontend.Stack) error {
			return s.DB.Run(f.ctx, func(tx *txn.Tx) error {
				n := schema.DecodeInode(ino, tx.Get(ino.Key()))
				n.BusyUntil = 1 // The mtime then stays as it was surveyed.
				tx.Put(ino.Key(), n.Encode())
				return nil
			})
		})
	})
}

var describedETag = regexp.MustCompile(`etag [^,]*`)

// expectNewETag ends the busy file's term, and puts the ETag that it must have from then on into m.Files.
func (c *instance) expectNewETag(ctx context.Context, m manifest) error {
	if m.BusyFile == "" {
		return nil
	}
	bucket, key, _ := strings.Cut(m.BusyFile[1:], "/")
	object, err := c.s3.Get(ctx, bucket, key)
	if err != nil {
		return err
	}
	was := m.Files[m.BusyFile]
	m.Files[m.BusyFile] = describedETag.ReplaceAllLiteralString(was, "etag "+object.Header("etag"))
	if m.Files[m.BusyFile] == was {
		return fmt.Errorf("%s has the ETag that it had before its term", m.BusyFile)
	}
	return nil
}
