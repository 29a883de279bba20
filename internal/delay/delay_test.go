package delay

import "testing"

func after(seconds int) (r Report) {
	for range seconds {
		r = Sample(0)
	}
	return r
}

func TestARequestIsSlowWhileItStillRuns(t *testing.T) {
	var first, second Timer
	first.Start()
	if r := after(SlowSeconds); r.Slow != 0 {
		t.Errorf("it may have started just before the first sample, and yet: %+v", r)
	}
	second.Start()
	if r := after(1); r.Slow != 1 || r.LongestSeconds != SlowSeconds {
		t.Errorf("with one slow request: %+v", r)
	}
	if r := after(100); r.Slow != 2 || r.LongestSeconds != SlowSeconds+100 {
		t.Errorf("with two: %+v", r)
	}
	first.Stop()
	second.Stop()
	if r := after(2); r != (Report{}) || len(older) > 1 {
		t.Errorf("with none: %+v, and %d cohorts are kept", r, len(older))
	}
}

func TestOnlyTheFrontEndsOwnDelaysCount(t *testing.T) {
	var moving, paused, stopped Timer
	defer moving.Stop()
	paused.Start()
	paused.Pause()
	stopped.Stop()
	stopped.Start()
	for range 3 {
		moving.Start()
		if r := after(SlowSeconds); r.Slow != 0 {
			t.Fatalf("got %+v", r)
		}
	}
}

func TestARequestWaitsInOnePlace(t *testing.T) {
	defer Transaction.Begin(3).End()
	defer Drives.Begin(4).End() // three of them read the transaction's outcome
	Admission.Begin(9).End()
	defer Storing.Begin(7).End() // two of them have no segment
	if got := Sample(2).Waiting; got != [Places]int{Transaction: 3, Drives: 1, Claim: 2, Storing: 5} {
		t.Errorf("got %v", got)
	}
}

func BenchmarkARequestWithOneWait(b *testing.B) {
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			var timer Timer
			timer.Start()
			Drives.Begin(1).End()
			timer.Stop()
		}
	})
}
