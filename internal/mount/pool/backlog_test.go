package pool

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// transfer makes a bulk call that takes the given time.
func transfer(l *Link, d direction, took time.Duration) {
	end := l.beginBulk(d)
	time.Sleep(took)
	end(true)
}

// restore reads so many MiB, all asked for at once, through links that each answer one call in their given time.
// It returns how long that took, against what the sum of the links allows.
func restore(t *testing.T, links []*Link, gaps []time.Duration, reads int) float64 {
	p, began := links[0].pool, time.Now()
	var mu sync.Mutex
	freeAt, gapOf := map[*Link]time.Time{}, map[*Link]time.Duration{}
	var rate float64
	for i, l := range links {
		gapOf[l] = gaps[i]
		rate += 1 / gaps[i].Seconds()
	}
	var all sync.WaitGroup
	for i := range reads {
		all.Go(func() {
			affinity := Affinity(i / 8)
			leave, _ := p.reads.enter(t.Context(), affinity)
			mu.Lock()
			l, _ := p.pickForBulk(t.Context(), affinity, reading, nil)
			end := l.beginBulk(reading)
			wait := max(time.Until(freeAt[l]), 0) + gapOf[l]
			freeAt[l] = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
			end(true)
			leave(true)
		})
	}
	all.Wait()
	return time.Since(began).Seconds() * rate / float64(reads)
}

func TestSlowFrontendsDoNotSetTheTimeOfARestore(t *testing.T) {
	const quick, slow = 200 * time.Millisecond, 800 * time.Millisecond
	for _, gaps := range [][]time.Duration{{quick, quick, quick, quick}, {slow, quick, quick, quick}, {slow, slow, quick, quick, quick, quick}} {
		withLinks(t, len(gaps), func(t *testing.T, links []*Link) {
			// By affinity alone it would be over 3 with a slow one. The order of goroutines varies, and the worst of 180 runs was 1.16.
			ratio := restore(t, links, gaps, 1000)
			if t.Logf("links of %v took %.2f times what they allow", gaps, ratio); ratio > 1.35 {
				t.Fail()
			}
		})
	}
}

func TestBulkCallsKeepToTheirAffinityWhileItsLinkIsPrompt(t *testing.T) {
	withLinks(t, 4, func(t *testing.T, links []*Link) {
		p := links[0].pool
		for affinity := range Affinity(20) {
			preferred, _ := p.Pick(t.Context(), affinity)
			transfer(preferred, reading, promptWithin/2)
			if picked, _ := p.pickForBulk(t.Context(), affinity, reading, nil); picked != preferred {
				t.Fatal("a read has gone elsewhere")
			}
		}
	})
}

func TestAFileLeavesOnlyALinkThatIsBehindTheOthers(t *testing.T) {
	withLinks(t, 3, func(t *testing.T, links []*Link) {
		want := func(l *Link, pace Pace) {
			t.Helper()
			if got := l.WritePace(); got != pace {
				t.Errorf("the pace is %v, want %v", got, pace)
			}
		}
		want(links[0], Prompt)
		transfer(links[0], writing, time.Second)
		want(links[0], Behind) // There is nothing to compare it with.
		for affinity := range Affinity(20) {
			if next, _ := links[0].pool.PickForWrite(t.Context(), affinity, bulkWrite, links[0]); next == links[0] {
				t.Fatal("a file that leaves comes straight back")
			}
		}
		transfer(links[1], writing, time.Second)
		want(links[1], Late)
		transfer(links[2], writing, 2*time.Second)
		want(links[2], Behind)
		want(links[1], Late)
	})
	withLinks(t, 1, func(t *testing.T, links []*Link) {
		if transfer(links[0], writing, time.Second); links[0].WritePace() != Late {
			t.Error("a file leaves the only link")
		}
	})
}

func TestACallIsOverdueOnlyIfFarLaterThanThoseOfOtherLinks(t *testing.T) {
	for name, c := range map[string]struct {
		others    []time.Duration
		isOverdue bool
	}{
		"the others are quick":            {[]time.Duration{time.Millisecond, time.Millisecond}, true},
		"nothing moves anywhere":          {nil, false},
		"one other met a slow enclosure":  {[]time.Duration{time.Second, time.Millisecond}, false},
		"the others are late, but not so": {[]time.Duration{time.Second / 2, time.Second / 2}, true},
	} {
		withLinks(t, 2, func(t *testing.T, links []*Link) {
			transfer(links[1], reading, time.Millisecond)
			links[0].beginBulk(reading)
			due := time.After(2 * time.Second)
			time.Sleep(time.Millisecond)
			for _, took := range c.others {
				transfer(links[1], reading, took)
			}
			<-due
			if links[0].claimOverdue(reading) != c.isOverdue {
				t.Errorf("%s: want overdue to be %v", name, c.isOverdue)
			}
		})
	}
}

func TestWithdrawalsThatNeverHelpAreRationed(t *testing.T) {
	withLinks(t, 2, func(t *testing.T, links []*Link) {
		const tries = 1000
		withdrawn := 0
		for range tries {
			end := links[0].beginBulk(reading)
			time.Sleep(overdueAfter)
			transfer(links[1], reading, time.Millisecond)
			if links[0].claimOverdue(reading) {
				withdrawn++
			}
			end(false)
		}
		if withdrawn < maxRation || withdrawn > maxRation+tries/answersPerWithdrawal+1 {
			t.Errorf("%d of %d calls were withdrawn", withdrawn, tries)
		}
	})
}

// mostAtOnce has many reads go through a window, of which some are given up while they wait.
func mostAtOnce(t *testing.T, w *window, took func() time.Duration) int64 {
	dice := rand.New(rand.NewPCG(1, 2))
	var all sync.WaitGroup
	var mu sync.Mutex
	var now, most int64
	for i := range 2000 {
		patience := time.Duration(dice.Int64N(int64(time.Minute)))
		all.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if leave, err := w.enter(ctx, Affinity(i%7)); err == nil {
				mu.Lock()
				now++
				most = max(most, now)
				mu.Unlock()
				time.Sleep(took())
				mu.Lock()
				now--
				mu.Unlock()
				leave(true)
			}
		})
	}
	all.Wait()
	if w.taken != 0 || len(w.waiting) != 0 {
		t.Errorf("%d places are still taken, and %d queues wait", w.taken, len(w.waiting))
	}
	return most
}

func TestTheWindowWidensForDistanceAndNotForQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		far := 400 * time.Millisecond
		if most := mostAtOnce(t, &w, func() time.Duration { return far }); most < 10*minWindow {
			t.Errorf("only %d reads were in flight to a cluster that is far, but idle", most)
		}
		time.Sleep(2 * windowMemory)
		if most := mostAtOnce(t, &w, func() time.Duration { return 2 * far }); most != minWindow {
			t.Errorf("%d reads were in flight to a busy one", most)
		}
	})
}

func TestAReaderWaitsNeitherForAnothersReadAheadNorForReadsThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		var admitted atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 10 * minWindow {
			go func() {
				if _, err := w.enter(ctx, 1); err == nil {
					admitted.Add(1)
				}
			}()
		}
		synctest.Wait()
		began := time.Now()
		w.enter(ctx, 2)
		if waited := time.Since(began); waited > placeLapse || admitted.Load() > 2*minWindow {
			t.Errorf("it waited for %v, and for %d reads", waited, admitted.Load())
		}
	})
}
