package fs_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// piece is the least write that can be unstable by itself.
const piece = 64 << 10

// allowance is an fs.Memory.
type allowance struct {
	limit int64
	used  atomic.Int64
}

func (a *allowance) TryAcquire(bytes int64) bool {
	if a.used.Add(bytes) > a.limit {
		a.Release(bytes)
		return false
	}
	return true
}

func (a *allowance) Release(bytes int64) { a.used.Add(-bytes) }

func plenty() *allowance { return &allowance{limit: 1 << 30} }

func pieces(letters string) []byte {
	var data []byte
	for _, letter := range []byte(letters) {
		data = append(data, bytes.Repeat([]byte{letter}, piece)...)
	}
	return bytes.ReplaceAll(data, []byte("."), []byte{0})
}

// writeUnstable writes pieces through f, from the given one on.
func (s *scene) writeUnstable(f *stack.Frontend, ino fs.Ino, at int64, letters string) fs.WriteResult {
	s.Helper()
	wrote, err := f.WriteUnstable(s.Context(), s.caller(), ino, at*piece, pieces(letters), plenty())
	s.Must(err)
	return wrote
}

// hold is writeUnstable for a write that must not be made durable.
func (s *scene) hold(f *stack.Frontend, ino fs.Ino, at int64, letters string) fs.Verifier {
	s.Helper()
	wrote := s.writeUnstable(f, ino, at, letters)
	if !wrote.Unstable {
		s.Fatalf("the write of %q was made durable", letters)
	}
	return wrote.Verifier
}

func (s *scene) commit(f *stack.Frontend, ino fs.Ino) fs.Verifier {
	s.Helper()
	_, verifier, err := f.Commit(s.Context(), root, ino)
	s.Must(err)
	return verifier
}

func (s *scene) expectPieces(f *stack.Frontend, ino fs.Ino, letters string) {
	s.Helper()
	found := make([]byte, (len(letters)+1)*piece)
	n, _, err := f.Read(s.Context(), root, ino, 0, found)
	s.Must(err)
	if !bytes.Equal(found[:n], pieces(letters)) {
		var firstBytes []byte
		for i := 0; i < n; i += piece {
			firstBytes = append(firstBytes, found[i])
		}
		s.Fatalf("the file has %d bytes, in pieces that start with %q; want %q", n, firstBytes, letters)
	}
}

func (s *scene) newFile(name string) fs.Ino {
	s.do(s.create(name))
	return s.ino(name)
}

func TestCommittedWritesOutliveTheirFrontend(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		verifier := s.hold(s.a, file, 3, "d")
		s.hold(s.a, file, 0, "ab")
		if s.commit(s.b, file) == verifier {
			s.Error("one front-end vouches for the writes that another holds")
		}
		if s.commit(s.a, file) != verifier {
			s.Error("the writes were lost")
		}
		s.a.Host.Kill()
		s.expectPieces(s.b, file, "ab.d")
	})
}

func TestUnstableWritesArePublishedWithoutACommit(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		memory := plenty()
		_, err := s.a.WriteUnstable(s.Context(), s.caller(), file, 0, pieces("a"), memory)
		s.Must(err)
		time.Sleep(time.Second)
		s.expectPieces(s.b, file, "a")
		if used := memory.used.Load(); used != 0 {
			s.Errorf("%d bytes of memory are still held", used)
		}
	})
}

func TestAFrontendShowsItsOwnUnstableWrites(t *testing.T) {
	sizeBy := map[string]func(*scene, fs.Ino) (int64, error){
		"Read": func(s *scene, file fs.Ino) (int64, error) {
			n, _, err := s.a.Read(s.Context(), root, file, 0, make([]byte, 2*piece))
			return int64(n), err
		},
		"GetAttr": func(s *scene, file fs.Ino) (int64, error) {
			attr, err := s.a.GetAttr(s.Context(), file)
			return attr.Size, err
		},
		"GetAttrs": func(s *scene, file fs.Ino) (int64, error) {
			attrs, err := s.a.GetAttrs(s.Context(), []fs.Ino{file})
			return attrs[0].Size, err
		},
		"SetAttr": func(s *scene, file fs.Ino) (int64, error) {
			delta, err := s.a.SetAttr(s.Context(), s.caller(), file, fs.Change{Mode: new(uint32(0o600))})
			return delta.After.Size, err
		},
		"Lookup": func(s *scene, _ fs.Ino) (int64, error) {
			attr, _, err := s.a.Lookup(s.Context(), root, s.ino("."), "f")
			return attr.Size, err
		},
		"Head": func(s *scene, _ fs.Ino) (int64, error) {
			object, err := s.a.Head(s.Context(), root, bucket, "f")
			return object.Size, err
		},
	}
	for name, size := range sizeBy {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				file := s.newFile("f")
				verifier := s.hold(s.a, file, 0, "a")
				if got, err := size(s, file); got != piece || err != nil {
					s.Errorf("the size is %d, %v", got, err)
				}
				if s.commit(s.a, file) != verifier {
					s.Error("the write was lost")
				}
			})
		})
	}
}

func TestOverlappingWritesKeepTheirOrder(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		verifier := s.hold(s.a, file, 0, "aaa")
		if s.writeUnstable(s.a, file, 1, "b").Unstable {
			s.Error("a write over an unstable one is unstable too")
		}
		s.hold(s.a, file, 3, "cc")
		s.Must(s.write("f", 4*piece, string(pieces("d")))(s.a, s.caller()))
		if s.writeUnstable(s.a, file, 0, "e").Unstable {
			s.Error("a write over published bytes is unstable")
		}
		if s.commit(s.a, file) != verifier {
			s.Error("a write was lost")
		}
		s.expectPieces(s.b, file, "ebacd")
	})
}

func TestAWriteOverAnUploadsPartIsDurable(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.complete("f", string(pieces("ab"))))
		file := s.ino("f")
		if s.writeUnstable(s.a, file, 1, "c").Unstable {
			s.Error("it is unstable")
		}
		s.hold(s.a, file, 2, "d")
	})
}

func TestWritesAreDurableWhenMemoryIsShort(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		memory := &allowance{limit: piece}
		for i, wantUnstable := range []bool{true, false} {
			wrote, err := s.a.WriteUnstable(s.Context(), s.caller(), file, int64(i)*piece, pieces("a"), memory)
			if s.Must(err); wrote.Unstable != wantUnstable {
				s.Errorf("write %d: %+v", i, wrote)
			}
		}
	})
}

func TestAnUnstableWriteNeedsTheRightToWrite(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		s.hold(s.a, file, 0, "a")
		_, err := s.a.WriteUnstable(s.Context(), fs.Caller{UID: 7}, file, piece, pieces("b"), plenty())
		if !errors.Is(err, fs.ErrAccess) {
			s.Errorf("a stranger who writes behind the owner gets %v", err)
		}
	})
}

// The client has its answer from a, which is then paused at each step of publishing. It moves
// to b at once, so the stamps of what it does there cannot tell a that they are newer.
func TestALateUnstableWriteUndoesNothing(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	const setMtime = fs.Time(1000)
	resend := func(s *scene) request { return s.write("f", piece, string(pieces("aaaa"))) }
	for name, newer := range map[string]struct {
		requests func(*scene) []request
		want     string
	}{
		"an overwrite":                        {func(s *scene) []request { return []request{resend(s), s.write("f", 4*piece, string(pieces("b")))} }, "oaaab"},
		"a truncate":                          {func(s *scene) []request { return []request{resend(s), s.truncate("f", piece)} }, "o"},
		"a hole":                              {func(s *scene) []request { return []request{resend(s), s.truncate("f", 0), s.truncate("f", 5*piece)} }, "....."},
		"a truncate, with nothing sent again": {func(s *scene) []request { return []request{s.truncate("f", 0)} }, ""},
	} {
		for _, scattered := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, scattered: %t", name, scattered), func(t *testing.T) {
				t.Parallel()
				for step, pause := range stack.EveryPause() {
					stage(t, func(s *scene) {
						file := s.newFile("f")
						s.do(s.write("f", 0, string(pieces("o"))))
						if scattered {
							s.Must(s.b.Scatter(s.Context(), func([]byte) bool { return true }))
						}
						s.hold(s.a, s.newFile("first"), 0, "x") // so that a has a segment
						s.a.FlushAll(s.Context())

						s.hold(s.a, file, 1, "aaaa")
						sleeper := pause(s.a.Host, func() error {
							_, _, err := s.a.Commit(s.Context(), root, file)
							return err
						})
						s.do(newer.requests(s)...)
						_, err := s.b.SetAttr(s.Context(), s.caller(), file, fs.Change{Mtime: new(setMtime)})
						s.Must(err)
						s.Must(sleeper.Wake())

						s.expectPieces(s.b, file, newer.want)
						if attr, err := s.b.GetAttr(s.Context(), file); attr.Mtime != setMtime {
							s.Errorf("paused at step %d, it moved the mtime: %v", step, err)
						}
					})
				}
			})
		}
	}
}

func TestALostWriteChangesOnlyItsOwnFilesVerifier(t *testing.T) {
	play(t, func(s *scene) {
		file, other := s.newFile("f"), s.newFile("other")
		verifier := s.hold(s.a, file, 0, "a")
		s.hold(s.a, other, 0, "o")
		s.do(s.truncate("f", 0))
		// Any number of clients may have written, and each must hear of it.
		for range 2 {
			if s.commit(s.a, file) == verifier {
				s.Error("a lost write was committed")
			}
		}
		if s.commit(s.a, other) != verifier {
			s.Error("the writers of another file must send everything again")
		}
		if s.writeUnstable(s.a, file, 0, "a").Unstable {
			s.Error("the second sending is unstable too, so the client may never finish")
		}
		s.expectPieces(s.b, file, "a")
	})
}

func TestLackOfSpaceReachesAnUnstableWriter(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Enclosures: 3, Drives: 3, DriveSize: 24 << 20, BufferSize: 6 << 20}, func(w *stack.World) {
		s := &scene{World: w, a: w.Start()}
		file, _, err := s.a.Create(s.Context(), root, fs.Root, "f", fs.Spec{Kind: fs.Regular})
		s.Must(err)
		data := pieces(strings.Repeat("a", fs.MaxWrite/piece))
		offset := int64(0)
		for s.hold(s.a, file.Ino, offset/piece, strings.Repeat("a", fs.MaxWrite/piece)) == s.commit(s.a, file.Ino) {
			offset += fs.MaxWrite
		}
		_, err = s.a.WriteUnstable(s.Context(), s.caller(), file.Ino, offset, data, plenty())
		if !errors.Is(err, fs.ErrNoSpace) {
			s.Errorf("the second sending, at %d, gets %v", offset, err)
		}
	})
}

func TestWritersOfDisjointRangesLoseNothing(t *testing.T) {
	play(t, func(s *scene) {
		const writers, each = 6, 12
		file := s.newFile("f")
		letter := func(i int) string { return string(rune('a' + i%writers)) }
		var running sync.WaitGroup
		for writer := range writers {
			f := []*stack.Frontend{s.a, s.b}[writer%2]
			running.Go(func() {
				for i := writer; i < writers*each; i += writers {
					wrote, err := f.WriteUnstable(s.Context(), fs.Caller{Arrived: time.Now()}, file, int64(i)*piece, pieces(letter(i)), plenty())
					_, verifier, commitErr := f.Commit(s.Context(), root, file)
					if err != nil || commitErr != nil || !wrote.Unstable || verifier != wrote.Verifier {
						s.Errorf("piece %d: %+v, %v; committed with %v, %v", i, wrote, err, verifier, commitErr)
					}
				}
			})
		}
		running.Wait()
		s.expectPieces(s.b, file, strings.Repeat("abcdef", each))
	})
}

// The pieces come a little out of order, as they do from a client with many in flight.
func TestSmallUnstableWritesMakeTallStripesAndFewSwaps(t *testing.T) {
	t.Parallel()
	const size, inFlight = 96 << 20, 16
	stack.Run(t, clustertest.Options{Enclosures: 12, Drives: 2, DriveSize: 4 << 30}, func(w *stack.World) {
		f := w.Start()
		file, _, err := f.Create(w.Context(), root, fs.Root, "f", fs.Spec{Kind: fs.Regular})
		w.Must(err)
		var bulkReads, swaps atomic.Int64
		f.Host.PauseBefore(func(_ int, op *fabric.Op) bool {
			if op.Space == fabric.Bulk && op.ReadLength() > 0 {
				bulkReads.Add(1)
			}
			if op.Space == fabric.Fast && len(op.Patches) > 0 && !op.Urgent {
				swaps.Add(1)
			}
			return false
		})
		random := rand.New(rand.NewPCG(1, 1))
		data := pieces("a")
		for offset := int64(0); offset < size; offset += inFlight * piece {
			for _, i := range random.Perm(inFlight) {
				_, err := f.WriteUnstable(w.Context(), root, file.Ino, offset+int64(i)*piece, data, plenty())
				w.Must(err)
			}
		}
		f.FlushAll(w.Context())
		written := swaps.Load()

		found := make([]byte, 1<<20)
		for offset := int64(0); offset < size; offset += int64(len(found)) {
			n, _, err := f.Read(w.Context(), root, file.Ino, offset, found)
			if w.Must(err); bytes.Count(found[:n], []byte("a")) != len(found) {
				w.Fatalf("the bytes at %d are wrong", offset)
			}
		}
		const mibs = size >> 20
		w.Logf("for each MiB: %.2f swaps on drives, and %.2f strips", float64(written)/mibs, float64(bulkReads.Load())/mibs)
		if bulkReads.Load() > 3*mibs || written > 5*mibs {
			w.Error("that is too many")
		}
	})
}

func TestABurstOfDurableWritesSharesStripes(t *testing.T) {
	t.Parallel()
	const inFlight, rounds = 16, 16
	stripsWritten := func(inBurst bool) (strips int64) {
		stack.Run(t, clustertest.Options{Enclosures: 12, Drives: 2, DriveSize: 4 << 30}, func(w *stack.World) {
			f := w.Start()
			file, _, err := f.Create(w.Context(), root, fs.Root, "f", fs.Spec{Kind: fs.Regular})
			w.Must(err)
			var count atomic.Int64
			f.Host.PauseBefore(func(_ int, op *fabric.Op) bool {
				if op.Space == fabric.Bulk && len(op.Patches) > 0 {
					count.Add(1)
				}
				return false
			})
			// The client's link carries one write at a time.
			link := make(chan struct{}, 1)
			var writers sync.WaitGroup
			for i := range int64(inFlight) {
				writers.Go(func() {
					for round := range int64(rounds) {
						link <- struct{}{}
						time.Sleep(time.Millisecond)
						<-link
						if _, err := f.Write(w.Context(), fs.Caller{InBurst: inBurst}, file.Ino, (round*inFlight+i)*piece, pieces("a")); err != nil {
							w.Error(err)
						}
					}
				})
			}
			writers.Wait()
			strips = count.Load()
		})
		return strips
	}
	alone, together := stripsWritten(false), stripsWritten(true)
	t.Logf("%d strips for lone writes, and %d for a burst", alone, together)
	if together > alone*3/4 {
		t.Error("the burst should take far fewer")
	}
}

// A reader who follows the file must find no zeros where the first piece is to be.
func TestADurableWriteWaitsForTheUnstableOneThatItContinues(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		s.hold(s.a, file, 0, "a")
		_, err := s.a.WriteUnstable(s.Context(), s.caller(), file, piece, pieces("b"), &allowance{})
		s.Must(err)
		s.expectPieces(s.b, file, "ab")
	})
}

func TestAWriteThatContinuesALostOneIsDroppedToo(t *testing.T) {
	play(t, func(s *scene) {
		file := s.newFile("f")
		s.hold(s.a, file, 0, "a")
		s.do(s.truncate("f", 0))
		second := s.writeUnstable(s.a, file, 1, "b")
		s.commit(s.a, file)
		third := s.writeUnstable(s.a, file, 2, "c")
		s.expectPieces(s.b, file, "")
		for _, wrote := range []fs.WriteResult{second, third} {
			if !wrote.Unstable || wrote.Verifier == s.commit(s.a, file) {
				s.Errorf("the client is not told to send the write again: %+v", wrote)
			}
		}
		if s.writeUnstable(s.a, file, 2, "c").Unstable {
			t.Error("a write is dropped a second time")
		}
	})
}
