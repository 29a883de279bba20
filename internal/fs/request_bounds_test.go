package fs_test

// Requests whose cost a client could raise at will.

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"shoal/internal/fs"
)

// nest makes a chain of directories in the bucket, and returns them from the top.
func (s *scene) nest(name string, depth int) (chain []fs.Ino) {
	dir := s.ino(".")
	for range depth {
		made, _, err := s.b.Create(s.Context(), root, dir, name, fs.Spec{Kind: fs.Directory})
		s.Must(err)
		dir = made.Ino
		chain = append(chain, dir)
	}
	return chain
}

// allocatedBy counts for the whole process, so its test must not be parallel.
func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestADeepTreeCostsNoMoreThanAKeyCanReach(t *testing.T) {
	stage(t, func(s *scene) {
		chain := s.nest(strings.Repeat("d", fs.MaxName), 1100)
		s.build("moving/")
		if got := allocatedBy(func() {
			_, err := s.keys(root, fs.Query{Limit: 1000})
			s.Must(err)
		}); got > 16*mib {
			s.Errorf("a listing allocates %d MiB", got/mib)
		}

		_, _, err := s.a.Rename(s.Context(), root, s.ino("."), "moving", chain[len(chain)-1], "moved")
		s.expectError(err, fs.ErrNameTooLong)
		_, _, err = s.a.Rename(s.Context(), root, s.ino("."), "moving", chain[1000], "moved")
		s.Must(err)
		s.expectError(s.a.RemoveBucket(s.Context(), root, bucket), fs.ErrNotEmpty)
		s.expectSound()
	})
}

func TestTheDeepestKeyIsListedAndPruned(t *testing.T) {
	play(t, func(s *scene) {
		key := strings.Repeat("d/", fs.MaxKey/2)
		s.do(s.put(key, ""))
		s.expectError(s.put(key+"f", "")(s.a, root), fs.ErrBadKey)
		s.do(s.create(key + "f"))
		if keys, err := s.keys(root, fs.Query{Limit: 10}); err != nil || !slices.Equal(keys, []string{key}) {
			s.Errorf("%d keys are listed: %v", len(keys), err)
		}
		s.do(s.remove(key+"f"), s.delete(key))
		s.expect("")
		s.nest("d", fs.MaxKey/2)
		s.Must(s.a.RemoveBucket(s.Context(), root, bucket))
	})
}

// A listing forgets what it had read ahead in the outer levels, and reads it again.
func TestAListingResumesEveryLevelOfADeepTree(t *testing.T) {
	play(t, func(s *scene) {
		var want []string
		for depth := range 40 {
			for _, name := range []string{"a", "d.txt", "d-/f", "d0", "e/f"} {
				want = append(want, strings.Repeat("d/", depth)+name)
			}
		}
		for i := range 400 { // The top directory then has too many entries for one leaf.
			want = append(want, fmt.Sprint("c", i), fmt.Sprint("f", i))
		}
		for _, key := range want {
			s.do(s.put(key, ""))
		}
		slices.Sort(want)
		for _, limit := range []int{37, 1000} {
			if keys, err := s.keys(root, fs.Query{Limit: limit}); err != nil || !slices.Equal(keys, want) {
				s.Errorf("pages of %d give %d keys of %d: %v", limit, len(keys), len(want), err)
			}
		}
	})
}

// A meddler changes a file once a download of it has begun.
type meddler struct {
	bytes.Buffer
	meddle func()
}

func (m *meddler) Write(p []byte) (int, error) {
	if m.Len() == 0 {
		m.meddle()
	}
	return m.Buffer.Write(p)
}

func TestADownloadMapsAWindowAtATime(t *testing.T) {
	play(t, func(s *scene) {
		const extents, spacing = 4500, 8 << 10
		s.do(s.create("f"))
		ino := s.ino("f")
		want := make([]byte, extents*spacing+1)
		for at := spacing; at < len(want); at += spacing {
			want[at] = 'x'
			_, err := s.b.Write(s.Context(), root, ino, int64(at), []byte("x"))
			s.Must(err)
		}
		s.expectObject("f", want)

		// Had the whole range been mapped at the start, this would go unnoticed.
		before := s.stat("f")
		err := s.download("f", &meddler{meddle: func() {
			s.do(s.write("f", int64(len(want)-1), "y"))
			_, err := s.b.SetAttr(s.Context(), root, ino, fs.Change{Mtime: &before.Mtime})
			s.Must(err)
		}})
		s.expectError(err, fs.ErrChanged)
	})
}

func TestCompletingTheMostPartsTakesLittleMemory(t *testing.T) {
	stage(t, func(s *scene) {
		u, err := s.a.StartUpload(s.Context(), root, bucket, "k", nil)
		s.Must(err)
		for number := 1; number <= fs.MaxParts; number++ {
			s.Must(putPart(s.a, root, "k", u.ID, number, []byte("x")))
		}
		s.expectError(putPart(s.a, root, "k", u.ID, fs.MaxParts+1, []byte("x")), fs.ErrInvalid)

		inUse := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		before := inUse()
		takeAll := func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) { return parts, fs.Label{}, nil }
		_, err = s.a.CompleteUpload(s.Context(), root, bucket, "k", u.ID, takeAll, func(*fs.Object) error {
			// The condition is judged when all the records are ready to be written.
			held := inUse() - before
			if s.Logf("it holds %d KiB", held>>10); held > 8*mib {
				s.Error("that is too much")
			}
			return nil
		})
		s.Must(err)
		s.expectObject("k", bytes.Repeat([]byte("x"), fs.MaxParts))
	})
}
