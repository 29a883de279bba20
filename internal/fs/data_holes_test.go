package fs_test

import (
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func TestASparseFileUsesLessThanItsSize(t *testing.T) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		const block = 128 << 10
		f, ctx := w.Start(), w.Context()
		file, _, err := f.Create(ctx, fs.Caller{}, fs.Root, "f", fs.Spec{Kind: fs.Regular})
		w.Must(err)
		write := func(at int64) {
			_, err := f.Write(ctx, fs.Caller{}, file.Ino, at*block, make([]byte, block))
			w.Must(err)
		}
		resize := func(blocks int64) {
			_, err := f.SetAttr(ctx, fs.Caller{}, file.Ino, fs.Change{Size: new(blocks * block)})
			w.Must(err)
		}
		expect := func(when string, used int64) {
			attr, err := f.GetAttr(ctx, file.Ino)
			w.Must(err)
			if attr.Used() != used {
				t.Errorf("%s it uses %d bytes, want %d", when, attr.Used(), used)
			}
		}

		expect("while empty", 0)
		write(2)
		expect("after a seek", block)
		write(0)
		write(1)
		expect("once written out of order", 3*block)
		resize(1000)
		write(500)
		expect("once extended", 4*block)
		_, err = f.WriteUnstable(ctx, fs.Caller{}, file.Ino, 2000*block, make([]byte, block), plenty())
		w.Must(err)
		_, _, err = f.Commit(ctx, root, file.Ino)
		w.Must(err)
		expect("after an unstable write", 5*block)
		resize(2)
		expect("once cut", 2*block)
		resize(0)
		resize(1000)
		expect("as one hole", 1)
	})
}
