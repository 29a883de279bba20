package kept

import (
	"errors"
	"sync/atomic"

	"shoal/internal/frontend"
	"shoal/internal/fs"
)

// fillMaskedStripes writes a file whose stripes skip various columns, as they would behind a slow enclosure.
func (f *filler) fillMaskedStripes() {
	const path, writes, size = "/files/masked", 6, 200 << 10
	f.writeAt(path, 0, 1)
	file, data := f.handle(path), content(path, writes*size)
	f.written[path] = data
	f.do(func() error {
		attr, err := f.nfs.GetAttr(f.ctx, file)
		if err != nil {
			return err
		}
		return f.withStack(func(s *frontend.Stack) error {
			var masked atomic.Bool
			s.Data.SkipColumnsAtRandom(func(hasMask bool) { masked.CompareAndSwap(false, hasMask) })
			for at := 0; at < len(data); at += size {
				if _, err := s.FS.Write(f.ctx, fs.Caller{}, fs.Ino(attr.FileID), int64(at), data[at:at+size]); err != nil {
					return err
				}
			}
			if !masked.Load() {
				return errors.New("no stripe has skipped a column")
			}
			return nil
		})
	})
}
