package tcp

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsShrinkTheirWindowOnlyBehindALongQueueAndNeverRest(t *testing.T) {
	for queued, want := range map[time.Duration]int{targetReadQueue: 3, 10 * targetReadQueue: 1} {
		synctest.Test(t, func(t *testing.T) {
			const reads, bytes = 20, 48 << 10
			w := newReadWindow()
			sent := make(chan *share, reads)
			for range reads {
				s := &share{bytes: bytes}
				s.send = func() { sent <- s }
				w.enter(s)
			}
			for range reads / 2 {
				if len(sent) == 0 {
					t.Fatal("the link is idle, and reads are waiting")
				}
				s := <-sent
				s.sentAt = s.sentAt.Add(-queued)
				s.answered(queued, 0)
				s.end()
				synctest.Wait()
			}
			if out := len(sent); out < want || want == 1 && out > 1 {
				t.Errorf("behind a queue of %v, %d reads are out", queued, out)
			}
			time.Sleep(reads * congestedLapse)
		})
	}
}
