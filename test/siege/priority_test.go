package siege_test

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var always = flag.Bool("always", false, "lay siege even on a machine that is busy")

// claimTheMachine keeps other programs from starving the front-end, which could not then
// serve an honest client in time. "go test ./..." runs the heaviest tests beside these.
//
// It raises the priority of the attackers and the front-end alike. If that is not
// permitted and the machine is busy, it skips the test.
func claimTheMachine(t *testing.T) {
	err := raisePriority()
	if err == nil || *always {
		return
	}
	if threads := runnableThreads(); threads > runtime.NumCPU() {
		t.Skipf("%d threads want the %d cores, and this test cannot go before them (%v): run it alone, or give -always",
			threads, runtime.NumCPU(), err)
	}
}

// raisePriority applies to this process, and to those that it starts from now on.
func raisePriority() error {
	const niceness = -10
	// Linux keeps a priority for each thread, and a new thread takes its creator's.
	// One may be created during a pass, so passes go on until none is new.
	raised := map[string]bool{}
	for {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		threads = slices.DeleteFunc(threads, func(thread os.DirEntry) bool { return raised[thread.Name()] })
		if len(threads) == 0 {
			return nil
		}
		for _, thread := range threads {
			err := unix.Setpriority(unix.PRIO_PROCESS, must(strconv.Atoi(thread.Name())), niceness)
			if err != nil && err != unix.ESRCH {
				return fmt.Errorf("raise its priority: %w", err)
			}
			raised[thread.Name()] = true
		}
	}
}

// runnableThreads returns how many threads of the machine want a core: the median over a second.
func runnableThreads() int {
	samples := make([]int, 11)
	for i := range samples {
		time.Sleep(100 * time.Millisecond)
		runnableOfAll := strings.Fields(string(must(os.ReadFile("/proc/loadavg"))))[3]
		must(fmt.Sscanf(runnableOfAll, "%d/", &samples[i]))
	}
	slices.Sort(samples)
	return samples[len(samples)/2]
}
