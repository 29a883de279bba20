package fs_test

// Requests that are slow, but undo nothing, and so must be served.

import (
	"testing"
	"time"

	"shoal/internal/fs"
)

// On a connection that is never idle, a request's earliest arrival trails.
func TestAWriteIsNotOvertakenByAnEarlierOneOfItsConnection(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		trailing := time.Now()
		time.Sleep(time.Second)
		for position := range uint64(2) {
			c := fs.Caller{Arrived: trailing, Order: fs.Order{Connection: 1, Position: position}}
			s.Must(s.write("f", 0, "new")(s.a, c))
		}
	})
}

func TestADeleteInAMissingDirectoryOvertakesOnlyThePutsOfItsKey(t *testing.T) {
	play(t, func(s *scene) {
		held := s.receivedCaller()
		slow := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.delete("d/e/f"))
		s.Must(s.put("d/e/g", "slow")(s.a, slow))
		s.expectError(s.put("d/e/f", "stale")(s.a, held), fs.ErrTooOld)
		s.expect("d/ d/e/ d/e/g=slow")
	})
}

// A program fills a directory and then sets its mtime, as cp -a and tar do.
func TestASlowChangeOfMtimeIsServedInADirectoryThatHasGoneQuiet(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.makeBusy("d")
		slow := s.receivedCaller()
		time.Sleep(patience)
		_, err := s.a.SetAttr(s.Context(), slow, s.ino("d"), fs.Change{Mtime: new(fs.Time(1_000_000_000))})
		s.Must(err)
	})
}

// The writes are served out of order, so the inode's stamp is not the second one's
// own. It must still be known for that of their connection.
func TestATruncateIsNotOvertakenByTheEarlierWritesOfItsConnection(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=older")
		s.do(s.write("f", 0, "o"))
		s.scatter()
		trailing := time.Now()
		var callers []fs.Caller
		for position := range uint64(3) {
			time.Sleep(time.Second)
			callers = append(callers, fs.Caller{Arrived: trailing, Received: time.Now(), Order: fs.Order{Connection: 1, Position: position}})
		}
		s.Must(s.write("f", 1, "B")(s.b, callers[1]))
		s.Must(s.write("f", 2, "A")(s.b, callers[0]))
		s.Must(s.truncate("f", 3)(s.b, callers[2]))
		s.expect("f=oBA")
	})
}
