package fs_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

// resent returns the caller of a copy of c's request that arrives now.
func resent(c fs.Caller) fs.Caller {
	c.Arrived = time.Now()
	return c
}

// The front-end dies at any step of a write. Whatever readers have seen of that, and a newer
// change has replaced, must not come back when the write is sent again.
func TestAResentWriteTakesEffectOnce(t *testing.T) {
	for name, c := range map[string]struct {
		newer func(*scene) request
		want  string
	}{
		"overwritten": {func(s *scene) request { return s.write("f", 0, "two") }, "f=two"},
		"truncated":   {func(s *scene) request { return s.truncate("f", 1) }, "f=o"},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
				write, first := s.write("f", 0, "one"), s.caller()
				s.interrupt(pause, write, first)
				s.a.Host.Kill()
				time.Sleep(time.Second)
				want := "f=one"
				if s.picture() == want {
					s.do(c.newer(s))
					want = c.want
				}
				s.Must(write(s.b, resent(first)))
				s.expect(want)
			})
		})
	}
}

func TestAResentWriteSetsTheSizeThatItsFirstCopyDidNot(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		before := s.stat("f")
		write, first := s.write("f", 3, "er"), s.caller()
		s.interrupt(pause, write, first)
		s.a.Host.Kill()
		time.Sleep(time.Second)
		s.Must(write(s.b, resent(first)))
		s.expect("f=older")
		if s.stat("f").Mtime == before.Mtime {
			s.Error("the mtime has not moved")
		}
	})
}

// A chmod falls between the write's two steps. A backup that goes by the mtime must still see the write.
func TestALateWriteMovesTheMtimeUnlessThatHasBeenSetSince(t *testing.T) {
	for _, fate := range []string{"woken", "resent"} {
		t.Run(fate, func(t *testing.T) {
			atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
				ino, write, first := s.ino("f"), s.write("f", 0, "new"), s.caller()
				longAgo := fs.Time(time.Hour)
				_, err := s.a.SetAttr(s.Context(), s.caller(), ino, fs.Change{Mtime: &longAgo})
				s.Must(err)
				writing := s.interrupt(pause, write, resent(first))
				time.Sleep(time.Second)
				_, err = s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{Mode: new(uint32(0o600))})
				s.Must(err)
				if fate == "woken" {
					err = writing.Wake()
				} else {
					s.a.Host.Kill()
					err = write(s.b, resent(first))
				}
				if err == nil && s.stat("f").Mtime == longAgo {
					s.Error("the write is acked, and the mtime has not moved")
				}
			})
		})
	}
}

// The same for an unstable write, whose front-end dies while it publishes. The client sends it again as a durable one.
func TestAResentUnstableWriteMovesAnMtimeThatWasSetBeforeIt(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "two")) // A file that still has its ETag takes no unstable write.
		ino, data, first := s.ino("f"), pieces("n"), s.caller()
		longAgo := fs.Time(time.Hour)
		_, err := s.a.SetAttr(s.Context(), s.caller(), ino, fs.Change{Mtime: &longAgo})
		s.Must(err)
		s.interrupt(pause, func(f *stack.Frontend, c fs.Caller) error {
			if _, err := f.WriteUnstable(s.Context(), c, ino, 3, data, plenty()); err != nil {
				return err
			}
			_, _, err := f.Commit(s.Context(), root, ino)
			return err
		}, resent(first))
		time.Sleep(time.Second)
		s.a.Host.Kill()
		_, err = s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{Mode: new(uint32(0o600))})
		s.Must(err)
		_, err = s.b.Check(s.Context(), func() {}) // with fresh hints, b finds the receipt at its first attempt
		s.Must(err)
		s.Must(s.write("f", 3, string(data))(s.b, resent(first)))
		if s.stat("f").Mtime == longAgo {
			s.Error("the write is acked, and the mtime has not moved")
		}
	})
}

func TestAWriteThatHasTakenEffectIsNotRefused(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		ino := s.ino("f")
		chmod := func(mode uint32) {
			_, err := s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{Mode: &mode})
			s.Must(err)
		}
		chmod(0o666)
		write, user := s.write("f", 0, "one"), s.caller()
		user.UID = 1000
		writing := s.interrupt(pause, write, user)
		time.Sleep(time.Second)
		chmod(0o444)
		err := writing.Wake()
		if s.picture() == "f=one" {
			s.Must(err)
			s.Must(write(s.b, resent(user)))
		}
	})
}

func TestAWriteToAFileThatHasGoneIsRememberedUntilItIsSwept(t *testing.T) {
	play(t, func(s *scene) {
		before, ino := s.countRecords(), s.largeFile("f")
		appending := func(f *stack.Frontend, c fs.Caller) error {
			return errorOf(f.Append(s.Context(), c, ino, []byte("end")))
		}
		writes := []request{s.write("f", 1024, "inside"), s.write("f", 1<<20, "beyond"), appending}
		var firsts []fs.Caller
		for i, write := range writes {
			firsts = append(firsts, s.caller())
			s.Must(write(s.a, firsts[i]))
		}
		s.do(s.remove("f"))
		time.Sleep(100 * time.Second)
		s.sweep()
		for i, write := range writes {
			s.Must(write(s.b, resent(firsts[i])))
			s.expectError(write(s.b, s.caller()), fs.ErrStale)
		}
		s.expectSound()

		time.Sleep(time.Minute)
		s.sweep()
		if after := s.countRecords(); after != before {
			s.Errorf("%d records are left, of %d before the file was made", after, before)
		}
	})
}

// The write's receipt stays unfinished.
func TestAWriteThatWasReadKeepsItsAnswerThoughItsFrontendAndItsFileHaveGone(t *testing.T) {
	for _, pause := range stack.PausesAt(swapsOnly) {
		stage(t, func(s *scene) {
			ino := s.largeFile("f")
			write, first := s.write("f", 1024, "new"), s.caller()
			s.interrupt(pause, write, first)
			s.evict()
			isWritten := bytes.Contains(new(pageCache).open(s, s.b, ino), []byte("new"))
			s.do(s.remove("f"))
			if err := write(s.b, resent(first)); isWritten && !s.either(err, fs.ErrStale) {
				s.Errorf("its bytes were read, and the repetition got: %v", err)
			}
		})
	}
}

// Root takes over a user's program, makes it setuid, and checks its bytes. The user's write was on its way.
func TestAWokenWritePutsNoBytesUnderNewPrivileges(t *testing.T) {
	for name, offset := range map[string]int64{"into a hole": 0, "over bytes": 256 << 10} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				user := fs.Caller{UID: 1000, GID: 1000}
				s.do(s.making("f", fs.Spec{Kind: fs.Regular, Attrs: fs.Change{UID: &user.UID}}))
				s.do(s.write("f", 256<<10, "good"))
				s.scatter() // as in a large file, whose first chunks are not in its inode's leaf
				ino := s.ino("f")
				read := func() string {
					data := make([]byte, 4)
					_, _, err := s.b.Read(s.Context(), root, ino, offset, data)
					s.Must(err)
					return string(data)
				}
				writing := s.interrupt(pause, s.write("f", offset, "evil"), resent(user))
				time.Sleep(time.Second)
				_, err := s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{UID: new(uint32(0)), Mode: new(uint32(0o4755))})
				s.Must(err)
				checked := read()
				if err := writing.Wake(); read() != checked {
					s.Errorf("the file has changed since root made it setuid and read it; the write got: %v", err)
				}
			})
		})
	}
}

func TestAWokenWriteDoesNotLandAfterItsRightHasBeenTakenAway(t *testing.T) {
	user := fs.Caller{UID: 1000, GID: 1000}
	for name, c := range map[string]struct{ before, after fs.Change }{
		"chmod": {fs.Change{Mode: new(uint32(0o666))}, fs.Change{Mode: new(uint32(0o444))}},
		"chown": {fs.Change{UID: &user.UID}, fs.Change{UID: new(uint32(0))}},
		"chgrp": {fs.Change{Mode: new(uint32(0o664)), GID: &user.GID}, fs.Change{GID: new(uint32(0))}},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "f=good", func(s *scene, pause stack.Pause) {
				_, err := s.b.SetAttr(s.Context(), root, s.ino("f"), c.before)
				s.Must(err)
				writing := s.interrupt(pause, s.write("f", 0, "evil"), resent(user))
				time.Sleep(time.Second)
				_, err = s.b.SetAttr(s.Context(), s.caller(), s.ino("f"), c.after)
				s.Must(err)
				checked := s.picture()
				s.either(writing.Wake(), fs.ErrAccess, fs.ErrTooOld)
				s.expect(checked)
			})
		})
	}
}

// Those who change a busy directory only watch its inode, as a write does a file's.
func TestAWokenCreateDoesNotLandAfterItsRightHasBeenTakenAway(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		chmod := func(mode uint32) {
			_, err := s.b.SetAttr(s.Context(), s.caller(), s.ino("d"), fs.Change{Mode: &mode})
			s.Must(err)
		}
		chmod(0o777)
		s.makeBusy("d")
		s.scatter()
		creating := s.interrupt(pause, s.create("d/f"), resent(fs.Caller{UID: 1000, GID: 1000}))
		time.Sleep(time.Second)
		chmod(0o555)
		checked := s.picture()
		s.either(creating.Wake(), fs.ErrAccess, fs.ErrTooOld)
		s.expect(checked)
	})
}

// The bytes may be stored already, but beyond the end, where root does not see them.
func TestALateAppendLeavesNoNewBytesUnderPrivileges(t *testing.T) {
	for _, fate := range []string{"woken", "resent"} {
		t.Run(fate, func(t *testing.T) {
			atEveryStep(t, "f=good", func(s *scene, pause stack.Pause) {
				ino, write, user := s.ino("f"), s.write("f", 4, "evil"), s.caller()
				user.UID = 1000
				_, err := s.b.SetAttr(s.Context(), root, ino, fs.Change{UID: &user.UID})
				s.Must(err)
				writing := s.interrupt(pause, write, resent(user))
				time.Sleep(time.Second)
				_, err = s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{UID: new(uint32(0)), Mode: new(uint32(0o4755))})
				s.Must(err)
				checked := s.picture()
				if fate == "woken" {
					err = writing.Wake()
				} else {
					s.a.Host.Kill()
					err = write(s.b, resent(user))
				}
				if now := s.picture(); now != checked && s.stat("f").Mode&0o4000 != 0 {
					s.Errorf("%q has become %q, and is still setuid; the write got: %v", checked, now, err)
				}
			})
		})
	}
}

// Several front-ends at once put far more receipts on one chunk than its record holds.
func TestWritesToABusyChunkAreRememberedUntilTheyAreSwept(t *testing.T) {
	play(t, func(s *scene) {
		const writers, each = 16, 40
		s.build("f=old")
		before, ino := s.countRecords(), s.ino("f")
		sendAll := func(frontends ...*stack.Frontend) {
			var sending sync.WaitGroup
			for w := range writers {
				sending.Go(func() {
					for i := range each {
						id := uint64(1000 + w*each + i)
						if _, err := frontends[w%2].Write(s.Context(), fs.Caller{OpID: id}, ino, 0, fmt.Append(nil, id)); err != nil {
							s.Error(err)
						}
					}
				})
			}
			sending.Wait()
		}
		sendAll(s.a, s.b)
		s.do(s.write("f", 0, "last"))
		time.Sleep(100 * time.Second)
		s.sweep()
		sendAll(s.b, s.a)
		s.expect("f=last")
		s.expectSound()

		time.Sleep(time.Minute)
		s.sweep()
		if after := s.countRecords(); after != before {
			s.Errorf("%d records are left, of %d before the writes", after, before)
		}
	})
}

func (s *scene) countRecords() (n int) {
	inodes := []byte{keyspace.Inodes}
	s.Must(s.b.DB.Scan(s.Context(), inodes, keyspace.End(inodes), func(_, _ []byte) bool { n++; return true }))
	return n
}

func TestAResentUnstableWriteTakesEffectOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.create("f"))
		ino, first := s.ino("f"), s.caller()
		send := func(f *stack.Frontend) {
			_, err := f.WriteUnstable(s.Context(), resent(first), ino, 0, bytes.Repeat([]byte{1}, 64<<10), plentyOfMemory{})
			s.Must(err)
			_, _, err = f.Commit(s.Context(), root, ino)
			s.Must(err)
		}
		send(s.a)
		s.do(s.truncate("f", 0))
		send(s.b)
		s.expect("f=")
	})
}

type plentyOfMemory struct{}

func (plentyOfMemory) TryAcquire(int64) bool { return true }
func (plentyOfMemory) Release(int64)         {}

// One client writes consecutive blocks of 4 KiB inside a large file, with many in flight.
func TestSmallWritesIntoALargeFileShareTheirSwaps(t *testing.T) {
	rate := func(inFlight int) (writes int64) {
		stageWithSyncs(t, sim.Direct.Sync, func(s *scene) {
			s.do(s.create("f"))
			s.do(s.write("f", 0, string(make([]byte, 4096))), s.write("f", 1<<30, "end"))
			s.scatter()
			ino, end := s.ino("f"), time.Now().Add(time.Second/2)
			var blocks atomic.Int64
			var writers sync.WaitGroup
			for range inFlight {
				writers.Go(func() {
					for time.Now().Before(end) {
						n := blocks.Add(1)
						c := fs.Caller{Arrived: time.Now(), OpID: uint64(1000+n) * 0x9e3779b97f4a7c15}
						if _, err := s.a.Write(s.Context(), c, ino, n*4096%(8<<20), make([]byte, 4096)); err != nil {
							s.Error(err)
						}
					}
				})
			}
			writers.Wait()
			writes = 2 * blocks.Load()
		})
		return writes
	}
	one, many := rate(1), rate(64)
	if t.Logf("%d writes a second with one in flight, and %d with 64", one, many); many < 10*one {
		t.Fail()
	}
}

// stageWithSyncs is stage, on drives whose syncs take about so long.
func stageWithSyncs(t *testing.T, sync time.Duration, script func(*scene)) {
	prices := sim.Direct
	prices.Sync = sync
	stack.Run(t, clustertest.Options{Prices: &prices}, func(w *stack.World) {
		s := &scene{World: w, a: w.Start(), b: w.Start()}
		_, _, err := s.b.Create(w.Context(), root, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
		w.Must(err)
		script(s)
	})
}
