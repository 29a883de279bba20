package fs_test

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/txn"
)

type ampleMemory struct{}

func (ampleMemory) TryAcquire(int64) bool { return true }
func (ampleMemory) Release(int64)         {}

// Each way of writing is held up between storing its bytes and pointing a file at them,
// in a session that lives on. Upkeep must not take the bytes for dead meanwhile.
func TestStoredBytesAreKeptUntilAFilePointsAtThem(t *testing.T) {
	const holdUp = 50 * time.Second
	data := noise(32 << 10)
	// A guard is looked at just before each commit.
	slowCaller := func(s *scene) fs.Caller {
		c := s.caller()
		c.Guard = &txn.Guard{Key: lock.Guard(lock.ClientID{}).Key, Holds: func([]byte) bool {
			time.Sleep(holdUp)
			return true
		}}
		return c
	}
	newFile := func(s *scene) fs.Ino {
		dir, _, err := s.a.Lookup(s.Context(), root, fs.Root, bucket)
		s.Must(err)
		file, _, err := s.a.Create(s.Context(), root, dir.Ino, "f", fs.Spec{Kind: fs.Regular})
		s.Must(err)
		return file.Ino
	}
	for name, write := range map[string]func(*scene){
		"put": func(s *scene) {
			d, err := s.a.Stage(s.Context(), bytes.NewReader(data), -1, nil)
			s.Must(err)
			defer d.Discard()
			time.Sleep(holdUp)
			_, err = s.a.Put(s.Context(), root, bucket, "f", d, fs.Label{}, nil)
			s.Must(err)
		},
		"write": func(s *scene) {
			_, err := s.a.Write(s.Context(), slowCaller(s), newFile(s), 0, data)
			s.Must(err)
		},
		"unstable write": func(s *scene) {
			s.a.AllowShortUnstableWrites()
			file := newFile(s)
			wrote, err := s.a.WriteUnstable(s.Context(), slowCaller(s), file, 0, data, ampleMemory{})
			s.Must(err)
			_, verifier, err := s.a.Commit(s.Context(), root, file)
			if s.Must(err); !wrote.Unstable || verifier != wrote.Verifier {
				s.Fatal("the write was not kept as an unstable one")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.a.WithUpkeep()
				write(s)
				time.Sleep(time.Minute)
				s.a = s.b // which remembers no segment
				s.expectObject("f", data)
			})
		})
	}
}
