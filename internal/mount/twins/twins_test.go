package twins

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"shoal/internal/pagehash"
)

// newFile returns one whose kernel has read the given bytes, and whose store has room for one page.
func newFile(content string, kernelSize int64) *File {
	f := NewStore(2 * pageSize).NewFile()
	f.Use()
	f.NoteRead(0, int64(len(content)), []byte(content), kernelSize, kernelSize)
	return f
}

// merged returns what the file holds after the write-back of its first page.
func merged(f *File, ours, theirs string) string {
	result := []byte(theirs)
	if isConflict := f.Exchange(0, []byte(ours))[0].Merge([]byte(ours), result); isConflict {
		return "conflict: " + string(result)
	}
	return string(result)
}

func TestMerge(t *testing.T) {
	for _, c := range []struct{ twin, ours, theirs, want string }{
		{"----", "ab--", "--cd", "abcd"},
		{"----", "ab--", "-bc-", "abc-"},
		{"----", "ab--", "-xc-", "conflict: -xc-"},
		{"----", "a---", "--", "a-"},
		{"----", "a--b", "--", "conflict: --"},
		{"----", "----", "--cd", "--cd"}, // A page is dirty from its fault on, and can be written back before the store.
	} {
		if got := merged(newFile(c.twin, int64(len(c.twin))), c.ours, c.theirs); got != c.want {
			t.Errorf("%q gives %q", c, got)
		}
	}
}

func TestAStoreThatMayHaveBeenRepeatedIsAConflict(t *testing.T) {
	f := newFile("----", 4)
	merged(f, "ab--", "----")
	for theirs, want := range map[string]string{"abcd": "abcd", "xb--": "conflict: xb--"} {
		if got := merged(f, "ab--", theirs); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestWhatTheKernelClearsBeyondItsSizeIsNoStore(t *testing.T) {
	f := newFile("headtail", 4)
	if got := merged(f, "HEAD\x00\x00\x00\x00", "headtail"); got != "HEADtail" {
		t.Errorf("the file holds %q", got)
	}
}

func TestAWriteThroughThePagesIsNoStore(t *testing.T) {
	f := newFile("----", 4)
	f.NoteWritten(2, []byte("w"))
	if got := merged(f, "a-w-", "--x-"); got != "a-x-" {
		t.Errorf("the file holds %q", got)
	}
}

func TestATwinThatHasLostItsBytesMergesOnlyOnceItIsRestored(t *testing.T) {
	old := strings.Repeat("-", pageSize)
	ours, theirs := "a"+old[1:], "-b"+old[2:]
	evicted := func() *File { return newFile(old+old, math.MaxInt64) }
	if got := merged(evicted(), ours, old); got != ours {
		t.Errorf("an unchanged page becomes %.20q", got)
	}
	for cluster, want := range map[string]string{old: "ab-", theirs: "conflict: -b-"} {
		f := evicted()
		f.Restore(1, func(_ int64, page []byte) { copy(page, cluster) })
		if got := merged(f, ours, theirs); !strings.HasPrefix(got, want) {
			t.Errorf("got %.20q, want %q", got, want)
		}
	}
}

func TestCopiesAreBoundedAndReleased(t *testing.T) {
	f := newFile(strings.Repeat("x", 10*pageSize), math.MaxInt64)
	if kept := f.store.copies.Len(); kept != 1 {
		t.Errorf("%d copies are kept", kept)
	}
	if got := f.Exchange(0, make([]byte, pageSize))[0].Hash; got != pagehash.Of(bytes.Repeat([]byte("x"), pageSize)) {
		t.Errorf("the first page has the hash %x", got)
	}
	f.Release()
	if kept := f.store.copies.Len(); kept != 0 {
		t.Errorf("%d copies are left", kept)
	}
}
