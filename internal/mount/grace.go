package mount

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"shoal/internal/pace"
)

// Raising the kernel's size is safe only while no thread is in one of two short stretches of the kernel's code:
//
//   - A read takes a page, and then looks at the size. If it has taken the last page before that was dropped, it would copy the padding.
//   - A change of attributes gets its reply, and then sets the size from that. It would lower the size again, and clear
//     the end of a page that is being read.
//
// No request says that a thread has left either, and one that is waiting for a core can stay there for any time. But it never
// sleeps there, and needs only microseconds of CPU. /proc shows both to any user. So a raise waits for the threads
// that may be there, as RCU waits for its readers. Those that the mount cannot see are not waited for.

const (
	// graceTicks of CPU time, which /proc rounds down twice, are at least 10 ms.
	graceTicks = 3
	// graceInterval is how often a thread is looked at.
	graceInterval = 200 * time.Microsecond
	// sleepPatience ends the wait for a thread to fall asleep after its request, or to wake at its answer.
	// It does so at once, unless /proc is of another namespace and shows a stranger.
	sleepPatience = time.Second
	// countPatience ends the wait for a thread's count of reads. An exec locks that, and may itself be waiting for the mount.
	countPatience = 20 * time.Millisecond
	// sweptReaders is how many of one file are kept before those that have ended are sought.
	sweptReaders = 256
)

// A progress is how far a thread has got. That of one which has ended, or cannot be seen, is zero.
type progress struct {
	isRunnable    bool
	ticks, sleeps uint64
}

func progressOf(thread uint32) (p progress) {
	const userTimeField, systemTimeField = 14 - 3, 15 - 3 // proc(5) counts from 1, and the name is the second
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= systemTimeField {
		return p
	}
	number := func(text []byte) uint64 {
		value, _ := strconv.ParseUint(string(text), 10, 64)
		return value
	}
	p.isRunnable = string(fields[0]) == "R"
	p.ticks = number(fields[userTimeField]) + number(fields[systemTimeField])
	p.sleeps = number(statusField(threadStatus(thread), "voluntary_ctxt_switches"))
	return p
}

// hasGoneOnFrom reports whether the thread has since slept, ended, or run for long.
func (p progress) hasGoneOnFrom(earlier progress) bool {
	return p.sleeps != earlier.sleeps || p.ticks >= earlier.ticks+graceTicks
}

// countEndedReads begins to fetch the count that the kernel raises as each of a thread's reads returns. It is "" if the mount may not see it.
// It spares the wait for one that has read the file, and has been computing since.
func countEndedReads(thread uint32) (await func() string) {
	result := make(chan string, 1)
	go func() {
		counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/io", thread))
		_, rest, _ := strings.Cut(string(counts), "syscr: ")
		count, _, _ := strings.Cut(rest, "\n")
		result <- count
	}()
	return func() string {
		select {
		case count := <-result:
			return count
		case <-time.After(countPatience):
			return ""
		}
	}
}

func hasEndedARead(thread uint32, endedBefore string) bool {
	if endedBefore == "" {
		return false
	}
	ended := countEndedReads(thread)()
	return ended != "" && ended != endedBefore
}

// A grace knows the threads that a raise of one file's size may have to wait for. It is safe for concurrent use.
type grace struct {
	mu sync.Mutex
	// readers have begun a read that may reach beyond the kernel's size. Each has its count of ended reads as of that moment.
	readers map[uint32]string
	// changer has been answered a change of attributes, or is 0. asleep is where it stood then.
	changer    uint32
	asleep     progress
	answeredAt time.Time
}

// noteReader is for a GETATTR that names an open file. Each such read of the pages sends one first, unless attributes are cached.
// beforeAnswer must follow. The thread's reads are counted meanwhile, so that the request does not wait for that.
func (g *grace) noteReader(thread uint32) (beforeAnswer func()) {
	g.setReader(thread, "")
	count := countEndedReads(thread)
	return func() { g.setReader(thread, count()) }
}

func (g *grace) setReader(thread uint32, ended string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.readers == nil {
		g.readers = map[uint32]string{}
	}
	if _, isKnown := g.readers[thread]; !isKnown && len(g.readers)%sweptReaders == 0 {
		maps.DeleteFunc(g.readers, func(other uint32, _ string) bool { return hasGone(other) })
	}
	g.readers[thread] = ended
}

// forgetReaders is for the last close.
func (g *grace) forgetReaders() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readers = nil
}

// awaitReaders returns once none can be about to look at the size with a page that it took before this call.
func (g *grace) awaitReaders(ctx context.Context) error {
	g.mu.Lock()
	readers := maps.Clone(g.readers)
	g.mu.Unlock()
	began := map[uint32]progress{}
	for thread, endedBefore := range readers {
		if now := progressOf(thread); now.isRunnable && !hasEndedARead(thread, endedBefore) {
			began[thread] = now
		}
	}
	for thread, first := range began {
		for now := first; now.isRunnable && !now.hasGoneOnFrom(first); now = progressOf(thread) {
			if pace.Sleep(ctx, graceInterval) != nil {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// awaitSleep returns the progress of a thread once it is waiting for its answer, so that its next sleep comes after that.
func awaitSleep(thread uint32) progress {
	p := progressOf(thread)
	for start := time.Now(); p.isRunnable && time.Since(start) < sleepPatience; p = progressOf(thread) {
		time.Sleep(graceInterval)
	}
	return p
}

// noteChanger comes just before the answer to a change of attributes.
func (g *grace) noteChanger(thread uint32, asleep progress) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.changer, g.asleep, g.answeredAt = thread, asleep, time.Now()
}

// forgetChanger is for a request that holds the inode's lock, which a change of attributes keeps until its reply is taken in.
func (g *grace) forgetChanger() { g.noteChanger(0, progress{}) }

// awaitChanger returns once the kernel has taken in the last reply to a change of attributes.
func (g *grace) awaitChanger(ctx context.Context) error {
	for !g.isChangerDone() {
		if pace.Sleep(ctx, graceInterval) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (g *grace) isChangerDone() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.changer == 0 {
		return true
	}
	now := progressOf(g.changer)
	isNotWaking := !now.isRunnable && time.Since(g.answeredAt) > sleepPatience
	if now == (progress{}) || now.hasGoneOnFrom(g.asleep) || isNotWaking {
		g.changer = 0
	}
	return g.changer == 0
}
