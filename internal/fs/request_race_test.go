package fs_test

// Races between two clients, and front-ends that die. journal/design/simulation.md says
// which rule each test needs.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// race pauses one request in a, and meanwhile makes another through b.
func (s *scene) race(pause stack.Pause, paused, other request, refusals ...error) (pausedWon, otherWon bool) {
	s.Helper()
	sleeper := s.interrupt(pause, paused, root)
	otherWon = s.either(other(s.b, root), refusals...)
	return s.either(sleeper.Wake(), refusals...), otherWon
}

func (s *scene) expectOneWinner(pausedWon, otherWon bool) {
	if s.Helper(); pausedWon == otherWon {
		s.Fatalf("the paused request won: %v; the other: %v", pausedWon, otherWon)
	}
}

// busyElsewhere makes a busy directory, whose entries are apart from its inode.
func (s *scene) busyElsewhere(dir string) {
	s.makeBusy(dir)
	create, remove := s.create(dir+"/f"), s.remove(dir+"/f")
	s.do(create, remove)
	s.scatter()
}

func TestRmdirAgainstAPausedCreateInABusyDirectory(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		s.expectOneWinner(s.race(pause, s.create("d/f"), s.rmdir("d"), fs.ErrStale, fs.ErrNotEmpty))
		s.expect("", "d/ d/f=")
	})
}

func TestCreateInABusyDirectoryAgainstAPausedRmdir(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		s.expectOneWinner(s.race(pause, s.rmdir("d"), s.create("d/f"), fs.ErrStale, fs.ErrNotEmpty))
		s.expect("", "d/ d/f=")
	})
}

func TestRmdirIsNotRefusedForADirectoryThatHasMovedAway(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.rmdir("d"), root)
		if s.either(s.rename("d", "e")(s.b, root), fs.ErrNotFound) {
			s.do(s.create("e/f"))
		}
		s.either(sleeper.Wake(), fs.ErrNotFound)
	})
}

func TestABusyDirectorysTimeMovesAfterASlowCreate(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		dir, sleeper := s.ino("d"), s.interrupt(pause, s.create("d/f"), root)
		time.Sleep(2 * time.Second) // it is busy no longer
		cached, err := s.b.ReadDir(s.Context(), root, dir, 0, 10)
		s.Must(err)
		s.Must(sleeper.Wake())
		if now, err := s.b.GetAttr(s.Context(), dir); err != nil || len(cached.Entries) == 0 && now.Mtime == cached.Dir.Mtime {
			s.Fatalf("a client would keep its empty listing: %v", err)
		}
	})
}

func TestCrossedMovesMakeNoLoop(t *testing.T) {
	atEveryStep(t, "p/ p/d/ p/d/x/ q/ q/e/ q/e/y/", func(s *scene, pause stack.Pause) {
		s.expectOneWinner(s.race(pause, s.rename("p/d", "q/e/y/d"), s.rename("q/e", "p/d/x/e"), fs.ErrInvalid))
	})
}

func TestAnExclusiveCreateHasOneWinner(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		s.expectOneWinner(s.race(pause, s.create("f"), s.create("f"), fs.ErrExists))
	})
}

// twice makes one request of two.
func twice(first, second request) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		if err := first(f, c); err != nil {
			return err
		}
		return second(f, c)
	}
}

func TestTruncateAgainstAPausedWrite(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.race(pause, s.write("f", 2, "NEW"), s.truncate("f", 1))
		s.expect("f=o", "f=o.NEW")
		before := s.picture()
		s.do(s.truncate("f", 6))
		s.expect((before + ".....")[:len("f=")+6])
	})
}

func TestTruncateAgainstAPausedWriteOfANewChunk(t *testing.T) {
	atEveryStep(t, "f=", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 1<<20, "x"), s.truncate("f", 5))
		s.race(pause, s.write("f", 2, "NEW"), s.truncate("f", 1))
		s.do(s.write("f", 5, "!"))
		s.expect("f=.....!", "f=..NEW!")
	})
}

func TestWriteAgainstAPausedTruncate(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		var seen string
		s.race(pause, s.truncate("f", 1), twice(s.write("f", 2, "NEW"), func(*stack.Frontend, fs.Caller) error {
			seen = s.picture()
			return nil
		}))
		s.expect(map[string]string{"f=olNEW": "f=o", "f=o": "f=o", "f=o.NEW": "f=o.NEW"}[seen])
	})
}

func TestGrowingAFileShowsNoHalfOfAPausedWrite(t *testing.T) {
	atEveryStep(t, "f=o", func(s *scene, pause stack.Pause) {
		var seen string
		s.race(pause, s.write("f", 1, "NEWER"), twice(s.truncate("f", 3), func(*stack.Frontend, fs.Caller) error {
			seen = s.picture()
			return nil
		}))
		s.expect(map[string]string{"f=o..": "f=oNEWER", "f=oNE": "f=oNE"}[seen])
	})
}

func TestTheSweepSparesWhatALiveSessionHasNotYetNamed(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.put("f", "new"), root)
		s.sweep()
		s.Must(sleeper.Wake())
		s.expect("f=new")
	})
}

// The name may have reached only the first member of its leaf, where a read
// would pass over it.
func TestTheSweepSettlesANameBeforeItFreesAnOrphan(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		// a's inodes get a leaf of their own.
		inodes := binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(s.a.Session.ID()+1)<<40)
		s.Must(s.b.DB.Cut(s.Context(), inodes))
		s.interrupt(pause, s.create("d/f"), root)
		s.evict()
		var records []txn.Record
		s.Must(s.b.DB.Scan(s.Context(), inodes[:1], inodes, func(key, value []byte) bool {
			records = append(records, txn.Record{Key: key, Value: value})
			return true
		}))
		s.Must(s.b.Sweep(s.Context(), s.seal(), records))
		s.sweep()
		s.expect("d/", "d/ d/f=")
	})
}

func TestTheSweepSparesAFileThatHasLeftItsFirstName(t *testing.T) {
	play(t, func(s *scene) {
		s.Must(twice(s.put("f", "moved"), s.put("g", "linked"))(s.a, root))
		s.do(s.rename("f", "f2"), s.link("g", "g2"), s.remove("g"))
		s.a.Session.Close()
		s.sweep()
		s.expect("f2=moved g2=linked")
	})
}

func TestAFrontEndThatDiesLeavesWholeOldOrWholeNewAndNoGarbage(t *testing.T) {
	t.Parallel()
	for _, story := range []struct {
		name, before string
		request      func(*scene) request
		after        string
	}{
		{"create", "", func(s *scene) request { return s.create("f") }, "f="},
		{"write", "f=old", func(s *scene) request { return s.write("f", 0, "newer") }, "f=newer"},
		{"truncate", "f=old", func(s *scene) request { return s.truncate("f", 1) }, "f=o"},
		{"rename", "f=new g=old", func(s *scene) request { return s.rename("f", "g") }, "g=new"},
		{"remove", "f=old", func(s *scene) request { return s.remove("f") }, ""},
		{"rmdir", "d/", func(s *scene) request { return s.rmdir("d") }, ""},
		{"put", "f=old", func(s *scene) request { return s.put("f", "new") }, "f=new"},
		{"complete", "f=old", func(s *scene) request { return s.complete("f", "n", "ew") }, "f=new"},
	} {
		t.Run(story.name, func(t *testing.T) {
			atEveryStep(t, story.before, func(s *scene, pause stack.Pause) {
				s.interrupt(pause, story.request(s), root)
				s.evict()
				s.sweep()
				s.sweep() // what the first pass settled
				s.expect(story.before, story.after)
				s.Must(s.b.Swept())
			})
		})
	}
}

func TestAnObjectsPartsSurviveFlushingAndCleaning(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.complete("f", long, long))
		s.a.Session.Close()
		s.b.WithUpkeep()
		time.Sleep(90 * time.Second)
		s.expect("f=" + long + long)
		s.Must(s.b.Swept())
	})
}

// a's hint of a busy directory's leaf claims its entries too. The commit goes to
// their true leaf, fails there, and has learned nothing of the directory's.
func TestAPutIsNotMisledForEverByAStaleHint(t *testing.T) {
	play(t, func(s *scene) {
		ctx := s.Context()
		dir, _, err := s.b.Lookup(ctx, root, fs.Root, bucket)
		s.Must(err)
		inode := codec.Writer{keyspace.Inodes}.Word(uint64(dir.Ino))
		s.Must(errors.Join(s.b.DB.Cut(ctx, inode), s.b.DB.Cut(ctx, keyspace.End(inode))))
		for range 80 {
			s.Must(s.put("k", "")(s.b, root))
		}
		s.Must(s.put("k", "")(s.a, root))

		elsewhere := []byte{keyspace.Exports}
		s.Must(errors.Join(s.b.DB.Cut(ctx, inode.Byte(0)), s.b.DB.Cut(ctx, elsewhere)))
		time.Sleep(10 * time.Millisecond)
		s.Must(s.a.DB.Cut(ctx, elsewhere)) // which renews a's hint of the parent

		start := time.Now()
		s.Must(s.put("new", "")(s.a, root))
		if took := time.Since(start); took > 100*time.Millisecond {
			s.Errorf("the put took %v", took)
		}
	})
}

// The inode is written while the directory is checked, so that check may be long
// past when the entry follows.
func TestRmdirAgainstACreateThatIsPausedBetweenItsInodeAndItsEntry(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for name, creating := range map[string]func(*scene) request{
			"create": func(s *scene) request { return s.create("d/f") },
			"mkdir":  func(s *scene) request { return s.mkdir("d/f") },
		} {
			if testtier.Quick() && name != "create" {
				continue
			}
			t.Run(fmt.Sprint(name, "/busy=", busy), func(t *testing.T) {
				atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
					if busy {
						s.busyElsewhere("d")
					}
					sleeper := s.interrupt(pause, creating(s), root)
					time.Sleep(settling) // it is busy no longer
					removed := s.either(s.rmdir("d")(s.b, root), fs.ErrNotEmpty)
					s.sweep() // which merges the leaves that rmdir has fenced
					s.expectOneWinner(s.either(sleeper.Wake(), fs.ErrStale), removed)
					s.expect("", "d/ d/f=", "d/ d/f/")
					s.a.Session.Close()
					s.sweep()
					s.Must(s.b.Swept())
				})
			})
		}
	}
}

// The held truncate takes none of the write's bytes, so it is no reason to write them again.
func TestAWriteThatWasSeenDoesNotReturnAfterATruncate(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "o"))
		s.scatter()
		held, unread := s.truncate("f", 4), s.caller()
		time.Sleep(patience)
		sleeper := s.interrupt(pause, s.write("f", 1, "NEW"), s.caller())
		seen := s.picture()
		s.either(held(s.b, unread), fs.ErrTooOld)
		s.do(s.truncate("f", 1))
		if !s.either(sleeper.Wake(), fs.ErrTooOld) && seen == "f=oNEWr" {
			s.Error("a write that had been seen was refused")
		}
		if seen == "f=oNEWr" {
			s.expect("f=o")
		}
	})
}

func TestAHeldTruncateDoesNotMakeAWriteAppearTwice(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "o"))
		s.scatter()
		time.Sleep(patience)
		held, unread := s.truncate("f", 1), s.receivedCaller()
		time.Sleep(patience)
		sleeper := s.interrupt(pause, s.write("f", 1, "NEW"), s.caller())
		seen := s.picture()
		s.either(held(s.b, unread), fs.ErrTooOld)
		if seen == "f=oNEWr" {
			s.expect(seen)
		}
		s.Must(sleeper.Wake())
		s.expect("f=oNEWr", "f=oNEW")
	})
}

// The rename is young when it begins, and the leases on its directory are running.
func TestARenameThatIsPausedAtAnyStepDoesNotCarryAwayANewerKey(t *testing.T) {
	atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
		s.do(s.put("d/e/f", "old"))
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.caller())
		time.Sleep(patience)
		s.do(s.put("d/e/f", "new"))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.expect("d/ d/e/ d/e/f=new", "d/ d/e/ d/e/f=new x/ x/e/ x/e/f=old")
	})
}

// This is how a job publishes its checkpoint.
func TestASlowRenameOfADirectoryThatWasFilledOverNFSIsServed(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		time.Sleep(5 * time.Second)
		s.makeBusy("d")
		rename := s.rename("d", "x")
		slow := s.receivedCaller()
		time.Sleep(patience)
		s.Must(rename(s.a, slow))
	})
}

// A client sends a refused write again. So a write whose bytes have been seen, and
// then cut, must not be refused.
func TestASlowWriteThatWasSeenDoesNotReturnAfterANewerTruncate(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "o"))
		s.scatter()
		write := s.write("f", 1, "NEW")
		sleeper := s.interrupt(pause, write, s.receivedCaller())
		seen := s.picture()
		time.Sleep(patience)
		s.do(s.truncate("f", 1))
		if !s.either(sleeper.Wake(), fs.ErrTooOld) {
			s.do(write)
		}
		if seen == "f=oNEWr" {
			s.expect("f=o")
		}
	})
}

// The write is overtaken between its steps by a change that leaves its size unset.
func TestASlowWriteIsNotAckedWithoutItsSize(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "o"))
		s.scatter()
		sleeper := s.interrupt(pause, s.write("f", 5, "NEW"), s.receivedCaller())
		time.Sleep(patience)
		s.do(s.pinMtime("f"))
		if s.either(sleeper.Wake(), fs.ErrTooOld) {
			s.expect("f=olderNEW")
		}
	})
}

// A truncate fences only the chunks that it may clip. So the write's bytes can appear
// after the truncate has set the times, and a client may have cached the old ones under those.
func TestASlowWriteBelowANewerTruncateChangesTheTimes(t *testing.T) {
	const size = 1 << 20
	for name, isPinned := range map[string]bool{"alone": false, "and a newer mtime": true} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
				s.do(s.write("f", 0, "o"), s.write("f", size, "x"))
				s.scatter()
				sleeper := s.interrupt(pause, s.write("f", 0, "NEW"), s.receivedCaller())
				time.Sleep(patience)
				s.do(s.truncate("f", size))
				if isPinned {
					s.do(s.pinMtime("f"))
				}
				cached := s.picture()
				before := s.stat("f")
				isAcked := s.either(sleeper.Wake(), fs.ErrTooOld)
				after := s.stat("f")
				if isPinned && after.Mtime != pinnedMtime {
					s.Fatalf("the write has replaced a newer mtime")
				}
				timesMoved := after.Ctime != before.Ctime && (isPinned || after.Mtime != before.Mtime)
				if isAcked && s.picture() != cached && !timesMoved {
					s.Fatalf("the bytes have changed, and the times have not")
				}
			})
		})
	}
}

// A truncate that has been given up must find the write's stamp on the inode, from the
// moment that the write's bytes can be seen. Here the stamp has to wait for the intent of a
// paused SETATTR, while nothing is in the way of the chunk.
func TestAWriteStampsItsInodeBeforeItsBytesAppear(t *testing.T) {
	atEveryStep(t, "f=older", func(s *scene, pause stack.Pause) {
		s.do(s.write("f", 0, "o"))
		s.scatter()
		s.Must(s.b.DB.Cut(s.Context(), append(inodeKey(s.ino("f")), 'a'))) // The SETATTR's id goes there.
		other := s.Start()
		pin := s.pinMtime("f")
		write := s.write("f", 0, "NEW")
		truncate := s.truncate("f", 0)
		_, err := s.a.Check(s.Context(), func() {})
		s.Must(err)
		early := s.receivedCaller()
		held := s.receivedCaller()
		time.Sleep(patience)
		pinning := pause(other.Host, func() error { return pin(other, early) })

		written := make(chan error, 1)
		writer := s.receivedCaller()
		go func() { written <- write(s.a, writer) }()
		time.Sleep(20 * time.Millisecond) // which is less than a writer waits for an intent
		s.a.Host.Pause()
		wasSeen := strings.HasPrefix(s.picture(), "f=NEW")
		wasCut := s.either(truncate(s.b, held), fs.ErrTooOld)
		s.a.Host.Resume()
		s.Must(<-written)
		s.either(pinning.Wake(), fs.ErrTooOld)
		if wasSeen && wasCut {
			s.Fatalf("a truncate that had been given up has cut the bytes of a newer write")
		}
	})
}
