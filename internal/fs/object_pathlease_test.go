package fs_test

// Renames of directories, against changes by key below them. See object_pathlease.go.

import (
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// leaseEnded is longer than any lease runs.
const leaseEnded = 5 * time.Second

// inBothLayouts plays a script with all records in one leaf, and with each in its own.
func inBothLayouts(t *testing.T, picture string, script func(*scene)) {
	for _, layout := range []string{"apart", "together"} {
		t.Run(layout, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build(picture)
				if layout == "apart" {
					s.scatter()
				}
				time.Sleep(leaseEnded)
				script(s)
			})
		})
	}
}

// The delete finds nothing, so it does not change its directory's inode. The rename
// would take away its trace, which is all that stops the put.
func TestAHeldRenameDoesNotCarryAwayTheTraceOfADelete(t *testing.T) {
	inBothLayouts(t, "d/", func(s *scene) {
		rename := s.rename("d", "x")
		renamer := s.receivedCaller()
		putter := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.delete("d/f"))
		s.either(rename(s.a, renamer), fs.ErrTooOld)
		s.either(s.put("d/f", "stale")(s.a, putter), fs.ErrTooOld)
		s.expect("d/", "x/")
	})
}

func TestAHeldRenameDoesNotCarryAwayTheTraceOfARefusedPut(t *testing.T) {
	inBothLayouts(t, "d/", func(s *scene) {
		rename := s.rename("d", "x")
		renamer := s.receivedCaller()
		firstCopy := s.receivedCaller()
		time.Sleep(patience)
		s.Must(s.b.RefusePut(s.Context(), s.caller(), bucket, "d/f"))
		s.either(rename(s.a, renamer), fs.ErrTooOld)
		s.either(s.put("d/f", "refused")(s.a, firstCopy), fs.ErrTooOld)
		s.expect("d/", "x/")
	})
}

// The rename arrives between the two puts. It moves the newer one's stamp out of the held one's way.
func TestARenameOfADirectoryPassesOnTheStampsBelowIt(t *testing.T) {
	for name, key := range map[string]string{"in it": "d/f", "further down": "d/e/f"} {
		t.Run(name, func(t *testing.T) {
			inBothLayouts(t, "d/ d/e/", func(s *scene) {
				rename := s.rename("d", "x")
				putter := s.receivedCaller()
				time.Sleep(300 * time.Millisecond)
				renamer := s.receivedCaller()
				time.Sleep(210 * time.Millisecond)
				s.do(s.put(key, "new"))
				s.orAgain(rename(s.a, renamer), rename)
				renamed := s.picture()
				s.either(s.put(key, "stale")(s.a, putter), fs.ErrTooOld)
				s.expect(renamed)
			})
		})
	}
}

// The rename is young, and cannot see the newer changes. It may move them, but must undo none.
func TestAYoungRenameOfADirectoryOverwritesNothing(t *testing.T) {
	testtier.Long(t)
	atEveryStep(t, "d/ d/e/ d/e/f=old d/e/g=old x/", func(s *scene, pause stack.Pause) {
		other := s.Start()
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.receivedCaller())
		time.Sleep(10 * time.Millisecond)
		putter := s.receivedCaller()
		time.Sleep(10 * time.Millisecond)
		s.do(insisting(s.put("d/e/f", "new")), insisting(s.delete("d/e/g")))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.expectError(s.put("d/e/g", "stale")(other, putter), fs.ErrTooOld)
		const cameFirst, movedThem, wasRefused = "d/ d/e/ d/e/f=new x/ x/e/ x/e/f=old x/e/g=old", "x/ x/e/ x/e/f=new", "d/ d/e/ d/e/f=new x/"
		s.expect(cameFirst, movedThem, wasRefused)
		s.do(s.put("x/next", ""), s.put("d/next", ""))
	})
}

// The rename has been given up, and lands while the put is between its steps.
func TestAHeldRenameDoesNotCarryAwayAPausedPut(t *testing.T) {
	for name, key := range map[string]string{"in it": "d/f", "further down": "d/e/f"} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ d/e/", func(s *scene, pause stack.Pause) {
				rename := s.rename("d", "x")
				renamer := s.receivedCaller()
				time.Sleep(patience)
				sleeper := s.interrupt(pause, s.put(key, "new"), s.receivedCaller())
				s.either(rename(s.b, renamer), fs.ErrTooOld)
				s.Must(sleeper.Wake())
				s.ino(key)
			})
		})
	}
}

// A change to a busy directory does not stamp its inode, so it needs the lease.
func TestAHeldRenameDoesNotCarryAwayANewerKeyOfABusyDirectory(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.makeBusy("d")
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.receivedCaller())
		time.Sleep(patience)
		s.do(s.put("d/f", "new"))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.ino("d/f")
	})
}

// The put's front-end remembers a lease that a rename has since limited.
func TestALimitOnALeaseIsSeenDespiteAStaleHint(t *testing.T) {
	atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
		other := s.Start()
		s.Must(s.put("d/e/f", "old")(other, s.caller()))
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.receivedCaller())
		time.Sleep(patience)
		s.Must(s.put("d/e/f", "new")(other, s.caller()))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.expect("d/ d/e/ d/e/f=new", "d/ d/e/ d/e/f=new x/ x/e/ x/e/f=old")
	})
}

// An upload is kept under its bucket's inode number, and does not stamp that inode.
func TestAHeldRenameOfABucketDoesNotCarryAwayANewerUpload(t *testing.T) {
	inBothLayouts(t, "", func(s *scene) {
		renamer := s.receivedCaller()
		time.Sleep(patience)
		_, err := s.b.StartUpload(s.Context(), s.caller(), bucket, "f", nil)
		s.Must(err)
		_, _, err = s.a.Rename(s.Context(), renamer, fs.Root, bucket, fs.Root, "moved")
		s.expectError(err, fs.ErrTooOld)
	})
}

func TestASlowRenameIsServedUnlessALeaseIsRunning(t *testing.T) {
	for name, test := range map[string]struct {
		key   string
		pause time.Duration
	}{
		"the put has stamped the inode": {"d/f", 0},
		"the lease has ended":           {"d/e/f", leaseEnded},
	} {
		t.Run(name, func(t *testing.T) {
			inBothLayouts(t, "d/ d/e/", func(s *scene) {
				s.do(s.put(test.key, "older"))
				time.Sleep(test.pause)
				slow := s.receivedCaller()
				time.Sleep(patience)
				s.Must(s.rename("d", "x")(s.a, slow))
				s.ino(path.Join("x", test.key[len("d/"):]))
			})
		})
	}
}

// One rename has limited the lease to its own deadline. That is no use to another,
// whose deadline is earlier.
func TestARenameDoesNotRelyOnALaterLimit(t *testing.T) {
	atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
		s.Must(s.b.LimitLease(s.Context(), s.ino("d"), time.Second))
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.receivedCaller())
		time.Sleep(patience)
		s.do(s.put("d/e/f", "new"))
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.ino("d/e/f")
	})
}

// countWrites returns how many Ops b writes in order to serve a request.
func (s *scene) countWrites(r request) int64 {
	var writes atomic.Int64
	time.Sleep(10 * time.Millisecond) // for what earlier requests left running
	s.b.Host.PauseBefore(func(_ int, op *fabric.Op) bool {
		if len(op.Patches) > 0 {
			writes.Add(1)
		}
		return false
	})
	defer s.b.Host.Disarm()
	s.do(r)
	return writes.Load()
}

func TestLeasesCostNothingWhereTheyAreNotNeeded(t *testing.T) {
	// The second of each pair has no lease to see to.
	for name, pair := range map[string]func(*scene) (got, want int64){
		"a rename of a directory with no lease": func(s *scene) (_, _ int64) {
			s.build("d/ f=old")
			return s.countWrites(s.rename("d", "x")), s.countWrites(s.rename("f", "g"))
		},
		"a put below a directory that has just been implied": func(s *scene) (_, _ int64) {
			s.do(s.put("f", "leases the bucket"))
			whole := s.countWrites(s.put("d/e/f", "new"))
			return whole, s.countWrites(s.mkdir("x")) + s.countWrites(s.mkdir("x/y")) + s.countWrites(s.put("d/e/g", "new"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				if got, want := pair(s); got > want {
					s.Fatalf("it takes %d writes, want %d", got, want)
				}
			})
		})
	}
}

// Otherwise a crowd would all find at once that it had ended.
func TestALeaseInUseIsRenewedBeforeItEnds(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/e/")
		began := time.Now()
		for time.Since(began) < 3900*time.Millisecond {
			s.do(s.put("d/e/f", "new"))
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Second)
		slow := s.receivedCaller()
		time.Sleep(patience)
		s.expectError(s.rename("d", "x")(s.a, slow), fs.ErrTooOld)
	})
}

func TestACallerWithoutRightsCannotHoldOffASlowRename(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/e/ d/e/f=old")
		time.Sleep(5 * time.Second)
		rename := s.rename("d", "x")
		slow := s.receivedCaller()
		time.Sleep(patience)
		stranger := s.caller()
		stranger.UID = 1000
		stranger.GID = 1000
		s.expectError(s.delete("d/e/f")(s.b, stranger), fs.ErrAccess)
		s.Must(rename(s.a, slow))
	})
}

// The put's hint shows a directory that has gone quiet, so the put takes no lease. It also
// guesses that the directory is still busy, and so does not stamp the inode. A watch checks each of
// those. A paused create's intent makes the two read the inode again, and they must not see it differently.
func TestAPutDoesNotFindItsDirectoryBothQuietAndBusy(t *testing.T) {
	t.Parallel()
	caught := true
	for step := 1; caught; step += cluster.Copies { // A page is read or swapped by an Op for each copy.
		caught = false
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			stage(t, func(s *scene) {
				s.build("d/ f=")
				s.do(s.widen("d"))
				s.makeBusy("d")
				s.scatter()
				s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
				time.Sleep(3 * time.Second)
				other := s.Start()
				create := s.create("d/g")
				rename := s.rename("d", "x")
				renamer := s.receivedCaller()
				s.do(s.put("f", "leases the bucket"))
				time.Sleep(patience)
				s.Must(s.create("e")(other, root))

				// It swaps its inode's leaf and then the directory's, and is paused before its commit.
				nth := sim.Nth(2*cluster.Copies + 1)
				trap := other.Host.PauseBefore(func(e int, op *fabric.Op) bool { return swapsOnly(op) && nth(e, op) })
				stack.Interrupt(other.Host, trap, func() error { return create(other, root) })
				pause := func(host *sim.Host, call func() error) *stack.Sleeper {
					return stack.Interrupt(host, host.PauseBefore(sim.Nth(step)), call)
				}
				putter := s.interrupt(pause, s.put("d/f", "new"), s.receivedCaller())
				caught = putter.Caught
				s.do(s.create("d/h"))
				s.Must(putter.Wake())
				s.either(rename(s.b, renamer), fs.ErrTooOld)
				s.ino("d/f")
			})
		})
	}
}

// Somebody has stopped while removing the target, and has left its mark there. If the
// rename waited for that removal to end, it would grow old, and the lease would refuse
// it. So would it every retry, for as long as keys below the source were changed.
func TestARenameOntoAnAbandonedRemovalIsNotRefused(t *testing.T) {
	atEveryStep(t, "d/ d/e/ x/", func(s *scene, pause stack.Pause) {
		s.do(s.widen("x"))
		s.interrupt(pause, s.rmdir("x"), root)
		s.a.Host.Kill()
		s.do(s.put("d/e/f", "new"))
		s.Must(s.rename("d", "x")(s.b, s.receivedCaller()))
		s.expect("x/ x/e/ x/e/f=new")
	})
}
