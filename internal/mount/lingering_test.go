package mount

import "testing"

func TestAWriteBackIsPatchedUntilItsPageIsReadAgain(t *testing.T) {
	fs, n := &fileSystem{copiesWriteBacks: true}, new(node)
	n.mappers.list = []*mapper{{}}
	want := func(patched string) {
		t.Helper()
		data := []byte("......")
		n.applyPatches(pageSize-3, data)
		if string(data) != patched {
			t.Errorf("a write-back becomes %q, want %q", data, patched)
		}
	}
	fs.linger(n, pageSize-2, []byte("abcd"))
	want(".abcd.")
	n.noteReadingPages(0, pageSize)
	want("...cd.")
	n.noteReadingPages(pageSize, pageSize)
	want("......")
}
