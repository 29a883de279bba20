package mount

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// awaitVerdict notes a thread as a reader, until a raise would wait for it or not, as wanted.
// One try may not do, since a busy machine can keep the thread's count from being read in time.
func awaitVerdict(t *testing.T, thread int, afterNote func(), wantsWait bool) {
	ended, end := context.WithCancel(t.Context())
	end()
	for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(time.Millisecond) {
		var g grace
		g.noteReader(uint32(thread))()
		afterNote()
		if waits := g.awaitReaders(ended) != nil; waits == wantsWait {
			return
		}
	}
	t.Errorf("whether a raise waits is never %v", wantsWait)
}

// The test's own thread is running whenever it looks at itself.
func TestARaiseDoesNotWaitForAThreadWhoseReadHasReturned(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if _, err := os.Stat("/proc/self/io"); err != nil {
		t.Skip("the kernel does not count reads")
	}
	awaitVerdict(t, unix.Gettid(), func() { os.ReadFile("/proc/self/io") }, false)
}

func TestARaiseWaitsForARunnableThreadThatHasEndedNoRead(t *testing.T) {
	busy := exec.Command("sh", "-c", "while :; do :; done")
	if err := busy.Start(); err != nil {
		t.Fatal(err)
	}
	defer busy.Wait()
	defer busy.Process.Kill()
	awaitVerdict(t, busy.Process.Pid, func() {}, true)
}
