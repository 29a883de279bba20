package fs_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

var slowQueue = flag.Bool("slow-queue", false, "count the renames of a slow queue, which takes a minute and depends on the scheduler")

// The drives are so slow that many puts are sent while one rename waits in the queue.
func TestPutsOfABusyNameDoNotStopEveryRenameOntoIt(t *testing.T) {
	if made, _ := renameAmongPuts(t, 20*time.Millisecond); made < 45 {
		t.Errorf("only %d renames were made", made)
	}
}

func TestPutsOfABusyNameStarveNoRenameOntoIt(t *testing.T) {
	if _, longest := renameAmongPuts(t, 20*time.Millisecond); longest > 30*time.Second {
		t.Errorf("a client was refused for %v", longest)
	}
}

func TestPutsOfABusyNameDoNotStopASlowQueueOfRenames(t *testing.T) {
	if !*slowQueue {
		t.Skip("needs -slow-queue")
	}
	for range 8 { // The count varies much.
		t.Run("", func(t *testing.T) {
			if made, _ := renameAmongPuts(t, 120*time.Millisecond); made < 12 {
				t.Errorf("only %d renames were made", made)
			}
		})
	}
}

// The queue takes about a minute, and each winner's stamp refuses all who have waited for 30 s.
func TestAVeryLongQueueOfRenamesStarvesNone(t *testing.T) {
	openbug.OnRequest(t, "SILT9", `a client was refused for`)
	crowd := renamingCrowd{clients: 128, lasts: 4 * time.Minute, syncTakes: 60 * time.Millisecond}
	if _, longest := crowd.run(t); longest > 3*time.Minute {
		t.Errorf("a client was refused for %v", longest)
	}
}

// renameAmongPuts returns how many renames a crowd makes, and the longest time for which one is refused.
func renameAmongPuts(t *testing.T, syncTakes time.Duration) (made int64, longest time.Duration) {
	return renamingCrowd{clients: 64, lasts: 64 * time.Second, syncTakes: syncTakes, isAmongPuts: true}.run(t)
}

type renamingCrowd struct {
	clients          int
	lasts, syncTakes time.Duration
	isAmongPuts      bool
}

func (crowd renamingCrowd) run(t *testing.T) (made int64, longest time.Duration) {
	t.Parallel()
	stageWithSyncs(t, crowd.syncTakes, func(s *scene) {
		clients, lasts := crowd.clients, crowd.lasts
		waits := make([]time.Duration, clients)
		s.build("latest=old")
		frontends := []*stack.Frontend{s.a, s.b, s.Start(), s.Start()}
		dir, end := s.ino("."), time.Now().Add(lasts)
		var done atomic.Int64
		var renaming sync.WaitGroup
		for i := range clients {
			f, name := frontends[i%len(frontends)], fmt.Sprint("rank", i)
			renaming.Go(func() {
				var since time.Time
				for time.Now().Before(end) {
					if since.IsZero() {
						s.Must(s.create(name)(f, fs.Caller{}))
					}
					c := fs.Caller{Arrived: time.Now(), Received: time.Now(), InsistsSince: since}
					_, _, err := f.Rename(s.Context(), c, dir, name, dir, "latest")
					if s.either(err, fs.ErrTooOld) {
						since = time.Time{}
						if time.Now().Before(end) {
							done.Add(1)
						}
						continue
					}
					if since.IsZero() {
						since = c.Received
					}
					waits[i] = max(waits[i], time.Since(since))
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		for crowd.isAmongPuts && time.Now().Before(end) {
			s.either(s.put("latest", "put")(s.b, fs.Caller{Arrived: time.Now()}), fs.ErrTooOld)
			time.Sleep(100 * time.Millisecond)
		}
		renaming.Wait()
		made, longest = done.Load(), slices.Max(waits)
		s.Logf("%d renames were made, and one was refused for %v", made, longest)
	})
	return made, longest
}

// renamesOnto makes that many files, and returns the requests that rename each onto one name.
func (s *scene) renamesOnto(target string, count int) (renames []request) {
	for i := range count {
		name := fmt.Sprint("rank", i)
		s.Must(s.create(name)(s.a, s.caller()))
		renames = append(renames, s.rename(name, target))
	}
	return renames
}

// The front-end makes progress, so none of its tickets is the first for long.
func TestTheTicketsOfASlowFrontendHoldARenameUpOnlyBriefly(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, 2*time.Millisecond, func(s *scene) {
		s.build("latest=old mine=new")
		renames := s.renamesOnto("latest", 30)
		var renaming sync.WaitGroup
		for _, rename := range renames {
			c := s.caller()
			renaming.Go(func() {
				if err := rename(s.a, c); err != nil && !errors.Is(err, fs.ErrTooOld) {
					s.Error(err)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		var stop atomic.Bool
		renaming.Go(func() {
			for !stop.Load() {
				s.a.Host.Pause()
				time.Sleep(98 * time.Millisecond)
				s.a.Host.Resume()
				time.Sleep(2 * time.Millisecond)
			}
		})
		began := time.Now()
		s.do(s.rename("mine", "latest"))
		if s.Logf("the rename took %v", time.Since(began)); time.Since(began) > 3*time.Second {
			s.Fail()
		}
		stop.Store(true)
		renaming.Wait()
	})
}
