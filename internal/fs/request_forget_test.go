package fs_test

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// outage is longer than the ids of requests last without a death.
const outage = txn.StampLifetime + time.Minute

// A changeToResend is made through a front-end that then dies. undo is what another client does long afterwards.
type changeToResend struct {
	change func(*scene) request
	undo   func(*scene) request
	want   string
}

var changesToResend = map[string]changeToResend{
	"remove": {
		func(s *scene) request { return s.remove("f") },
		func(s *scene) request { return s.put("f", "new") }, "f=new",
	},
	"rename": {
		func(s *scene) request { return s.rename("f", "g") },
		func(s *scene) request { return s.put("f", "new") }, "f=new g=old",
	},
	"write": {
		func(s *scene) request { return s.write("f", 0, "one") },
		func(s *scene) request { return s.write("f", 0, "new") }, "f=new",
	},
	"truncate": {
		func(s *scene) request { return s.truncate("f", 0) },
		func(s *scene) request { return s.write("f", 0, "new") }, "f=new",
	},
}

// Enough later changes push the id out into a record of its own.
func TestAChangeWhoseFrontendHasDiedTakesEffectOnce(t *testing.T) {
	for name, c := range changesToResend {
		for _, laterChanges := range []int{1, 200} {
			t.Run(fmt.Sprint(name, "/", laterChanges), func(t *testing.T) {
				play(t, func(s *scene) {
					s.build("f=old")
					change, first := c.change(s), s.caller()
					s.Must(change(s.a, first))
					s.evict()
					time.Sleep(outage)
					s.sweep()
					for range laterChanges {
						s.do(c.undo(s))
						if laterChanges > 1 && name != "write" && name != "truncate" {
							s.do(s.remove("f"))
						}
					}
					s.do(c.undo(s))
					time.Sleep(outage)
					s.sweep()
					s.do(c.undo(s))
					time.Sleep(patience)
					s.Must(change(s.b, resent(first)))
					s.expect(c.want)
				})
			})
		}
	}
}

// The next front-end sweeps before it has evicted those that have died.
func TestAChangeTakesEffectOnceAfterAllFrontendsHaveDied(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		remove, first := s.remove("f"), s.caller()
		s.Must(remove(s.a, first))
		s.a.Host.Kill()
		s.b.Host.Kill()
		time.Sleep(outage)
		s.b = s.Start()
		s.sweep()
		time.Sleep(10 * time.Second)
		s.sweep()
		s.do(s.put("f", "new"))
		time.Sleep(patience)
		s.Must(remove(s.b, resent(first)))
		s.expect("f=new")
	})
}

func TestADeathKeepsOnlyTheIDsOfItsOwnTime(t *testing.T) {
	play(t, func(s *scene) {
		leaveTombstone := func(name string) { s.do(s.create(name), s.remove(name)) }
		tombstonesAfterSweep := func() int {
			time.Sleep(outage)
			s.sweep()
			return s.countRecords()
		}
		before := tombstonesAfterSweep()
		expectKept := func(want int) {
			s.Helper()
			if got := tombstonesAfterSweep() - before; got != want {
				s.Errorf("%d records are kept, want %d", got, want)
			}
		}
		leaveTombstone("an orderly stop")
		s.Start().Session.Close()
		time.Sleep(time.Minute)
		leaveTombstone("a death")
		s.evict()
		time.Sleep(10 * time.Second)
		leaveTombstone("afterwards")
		expectKept(1)
		s.b.PretendMetadataIsFull(true, false)
		expectKept(0)
	})
}

func TestAHalfDoneWriteWhoseReceiptIsKeptMovesTheCtimeOnce(t *testing.T) {
	play(t, func(s *scene) {
		s.leaveHalfWritten(s.largeFile("f"))
		var ctimes []fs.Time
		for range 3 {
			ctimes = append(ctimes, s.stat("f").Ctime)
			time.Sleep(outage)
			s.sweep()
		}
		if ctimes[1] == ctimes[0] || s.stat("f").Ctime != ctimes[1] {
			s.Errorf("the ctime was %v before each pass, and is %v", ctimes, s.stat("f").Ctime)
		}
	})
}

// The sweep must begin before any client is refused, or it would hold the metadata at the limit.
func TestWhatIsKeptForLateCopiesGivesWayBeforeWritersAreRefused(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.put("k", "old"))
		count := func() (records int) {
			time.Sleep(outage)
			s.sweep()
			for _, prefix := range [][]byte{{keyspace.Inodes}, {keyspace.Lanes}} {
				s.Must(s.b.DB.Scan(s.Context(), prefix, keyspace.End(prefix), func(_, _ []byte) bool { records++; return true }))
			}
			return records
		}
		s.do(s.remove("k"))
		time.Sleep(outage)
		s.Must(s.b.ReapLingering(s.Context()))
		before := count()
		s.do(s.putIfAbsent("k", "new", 1, 1), s.remove("k"))
		s.evict()
		time.Sleep(outage)
		s.Must(s.b.ReapLingering(s.Context()))
		if kept := count() - before; kept != 2 {
			s.Errorf("%d records are kept, want a note and a tombstone", kept)
		}
		s.b.PretendNoRoomForLocks()
		if kept := count() - before; kept != 0 {
			s.Errorf("%d records are kept while metadata is short", kept)
		}
	})
}

// A warning has the form of an id. If it lasted as long, a new CREATE would pass for the second try of an old one.
func TestADeathDoesNotProlongAWarning(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		isWarned := func() bool {
			_, isDue, err := s.b.Warn(s.Context(), s.caller(), []byte("client"), s.ino("."), "f")
			s.Must(err)
			return isDue
		}
		if !isWarned() || isWarned() {
			s.Fatal("only the first of two tries must be refused")
		}
		s.evict()
		time.Sleep(outage)
		s.sweep()
		if !isWarned() || isWarned() {
			s.Error("only the first of two later tries must be refused")
		}
	})
}
