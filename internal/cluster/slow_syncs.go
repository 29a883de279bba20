package cluster

// A disk that crawls is not hung, since it keeps finishing something. But while a sync takes seconds, so does every
// change of a page that has a copy there, and soon all writers wait for one. The trials of slow_judge.go take ten
// or twenty seconds over that: they must tell a slow enclosure from a full link, and so come seldom and one at a time.
//
// A crawling disk needs neither their patience nor their bandwidth. A sync passes the queue of stripes, and no link or
// processor can hold it up while the same enclosure answers at once from memory. So the judges send every suspect a
// sync whenever they hear of it, and have it avoided after two seconds of such evidence. It returns as any other does.
// journal/design/crawling-disks.md has the figures.

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

const (
	// Each syncPatience for which a sync is outstanding is a strike, if it has taken crawlFactor times
	// what the suspect then takes to answer, and its fellows to sync. A sync with no strike acquits.
	syncPatience = 500 * time.Millisecond
	crawlFactor  = 8
	crawlStrikes = 4

	// A write to Fast is late after lateWriteTicks.
	lateWriteTicks = 8
)

// A writeWatch follows the latest write to an enclosure's Fast space, and goes on to the next only when that has ended.
// A sample of Ops would not do: once all of a session's writers wait for a disk, it sends nothing that could be sampled.
type writeWatch struct {
	// latest is the flag that the last write to be sent will set, or nil.
	latest atomic.Pointer[atomic.Bool]

	// The watcher's own.
	timed *atomic.Bool
	age   int
}

func (w *writeWatch) offer(op *fabric.Op) {
	if op.Space != fabric.Fast || !op.WritesDurably() {
		return
	}
	if op.HasEnded == nil {
		op.HasEnded = new(atomic.Bool)
	}
	w.latest.Store(op.HasEnded)
}

// tick reports whether there is anything to watch.
func (w *writeWatch) tick() (isActive bool) {
	if w.timed == nil || w.timed.Load() {
		w.timed, w.age = w.latest.Swap(nil), 0
	} else {
		w.age++
	}
	return w.timed != nil
}

// markLateWrites is markLate for those watches.
func markLateWrites(samplers []*latencySampler) {
	ages := make([]int, len(samplers))
	for i, l := range samplers {
		ages[i] = l.writes.age
	}
	slices.Sort(ages)
	for _, l := range samplers {
		if l.writes.age >= max(lateWriteTicks, lateFactor*ages[len(ages)/2]) {
			l.late |= 1<<lateWriteTicks - 1
		}
	}
}

// keepTimingSyncs has the map avoid the suspects whose disks crawl.
func (s *Session) keepTimingSyncs() {
	var isBeingTimed sync.Map // by enclosure
	for s.syncsDoubted.await(s.life) == nil {
		for _, e := range s.suspectsToTry() {
			m := s.Map()
			if !m.Has(HungDrives) || !m.canDoWithout(e) || !m.hasPlaceToAvoid() {
				continue
			}
			if _, isTaken := isBeingTimed.LoadOrStore(e, true); isTaken {
				continue
			}
			s.workers.Go(func() {
				defer isBeingTimed.Delete(e)
				if s.newTrial(e).syncsCrawl() {
					s.avoid(e, m.Epoch)
				}
				_ = pace.Sleep(s.life, syncPatience)
			})
		}
	}
}

// syncsCrawl sends the suspect one sync after another, until it is acquitted or has had its strikes.
func (t *trial) syncsCrawl() bool {
	for strikes := 0; ; {
		synced := make(chan error, 1)
		go func() { synced <- t.syncAll(t.suspect) }()
		before := strikes
		// The age is counted in waits, so that a judge that was frozen does not blame the disk.
		for age, isPending := time.Duration(0), true; isPending; {
			select {
			case <-t.life.Done():
				return false
			case err := <-synced:
				if err != nil || strikes == before {
					return false
				}
				isPending = false
			case <-time.After(syncPatience):
				age += syncPatience
				if usual, err := t.timeAllButItsDisks(); err == nil && age >= crawlFactor*usual {
					strikes++
				}
				if strikes == crawlStrikes {
					return true
				}
			}
		}
	}
}

// timeAllButItsDisks returns how long the suspect takes to answer from memory, and most of its fellows to sync.
func (t *trial) timeAllButItsDisks() (time.Duration, error) {
	began := time.Now()
	ask := func(e EnclosureID) (bool, error) {
		if e != t.suspect {
			return true, t.syncAll(e)
		}
		drives := t.drivesInUse(e)
		if len(drives) == 0 {
			return false, fabric.ErrUnreachable
		}
		return true, t.links.port(t.m, drives[0]).do(fabric.Op{Space: fabric.Scratch, Into: make([]byte, 1)})
	}
	areEnough := func(answered map[EnclosureID]bool) bool {
		return answered[t.suspect] && 2*(len(answered)-1) > len(t.fellows)
	}
	answered, err := gather(t.life, append(slices.Clone(t.fellows), t.suspect), ask, areEnough)
	if !areEnough(answered) {
		return 0, errors.Join(errFewFellows, err)
	}
	return time.Since(began), nil
}

// syncAll waits for every drive that is in use, since so do the pages.
func (t *trial) syncAll(e EnclosureID) error {
	_, err := gather(t.life, t.drivesInUse(e), func(id DriveID) (bool, error) { return true, t.sync(id) }, nil)
	return err
}
