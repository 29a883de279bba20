package fs_test

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
)

// No front-end can tell so short a stop from a wait for a processor.
func TestAFrontendThatIsStoppedForAMomentOverwritesNothing(t *testing.T) {
	openbug.Certain(t, "KNOWN1", `the bucket holds "f=stale"`)
	play(t, func(s *scene) {
		s.build("f=old")
		s.either(s.stopWith(s.put("f", "stale"), 30*time.Millisecond, func() {
			time.Sleep(10 * time.Millisecond)
			s.do(s.put("f", "new"))
		}), fs.ErrTooOld)
		s.expect("f=new")
	})
}

// The front-end runs, and is only slow. Its client gives up before it should.
func TestASlowRequestOverwritesNothingWithinItsGrace(t *testing.T) {
	openbug.Certain(t, "KNOWN1", `the bucket holds "f=stale"`)
	overtakeSlowPut(t, 150*time.Millisecond, 0, 200*time.Millisecond)
}

// The kernel keeps only the time of the last packet that waits in a socket. So the request's own is unknown.
func TestARequestThatLayUnreadWithOthersBehindItOverwritesNothing(t *testing.T) {
	openbug.Certain(t, "KNOWN1", `the bucket holds "f=stale"`)
	overtakeSlowPut(t, 50*time.Millisecond, patience, patience)
}

// overtakeSlowPut takes three times, which count from the arrival of the slow put.
func overtakeSlowPut(t *testing.T, newerSent, receivedBy, served time.Duration) {
	play(t, func(s *scene) {
		s.build("f=old")
		time.Sleep(time.Second)
		c := s.caller()
		c.Received = c.Arrived.Add(receivedBy)
		time.Sleep(newerSent)
		s.do(s.put("f", "new"))
		time.Sleep(served - time.Since(c.Arrived))
		s.either(s.put("f", "stale")(s.a, c), fs.ErrTooOld)
		s.expect("f=new")
	})
}

// The refusal cannot even stamp the record that all such refusals share. About one run in 200 does not show that.
func TestARefusalIsFinalWhenNotOneCellIsLeft(t *testing.T) {
	openbug.OnRequest(t, "KNOWN9", `the held copy has made the file`)
	playFull(t, func(s *fullScene) {
		s.build("d/")
		s.scatter()
		create := s.create("d/refused")
		s.Must(s.b.UseEveryCell(s.Context()))
		s.b.PretendMetadataIsFull(true, true)
		time.Sleep(time.Second)
		err := s.stopWith(create, time.Second, func() {
			time.Sleep(patience)
			s.expectError(create(s.b, s.caller()), fs.ErrNoSpace)
		})
		if err == nil {
			s.Error("the held copy has made the file")
		}
	})
}
