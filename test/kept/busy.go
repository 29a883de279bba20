package kept

import (
	"fmt"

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
