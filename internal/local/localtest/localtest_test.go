package localtest

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/testtier"
)

// A bystander notes the complaints that would have failed a test.
type bystander struct {
	testing.TB
	mu         sync.Mutex
	complaints []string
}

func (b *bystander) Errorf(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	headline, _, _ := strings.Cut(fmt.Sprintf(format, args...), "\n")
	b.complaints = append(b.complaints, headline)
}

func TestNodesThatPanicHangOrVanishFailTheirTest(t *testing.T) {
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	b := new(bystander)
	t.Run("cluster", func(t *testing.T) {
		b.TB = t
		c := Start(b, local.Options{})

		log, err := os.OpenFile(c.Frontends[0].Log, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		fmt.Fprintln(log, `level=WARN msg="http: panic serving 127.0.0.1:1: planted"`)

		// The kernel does this when it is short of memory.
		syscall.Kill(c.Frontends[1].PID(), syscall.SIGKILL)
		for c.Frontends[1].Running() {
			time.Sleep(time.Millisecond)
		}

		c.Frontends[2].Kill()
		c.File.Frontends[2].Argv = []string{"sh", "-c", `trap '' TERM; echo deaf to SIGTERM; exec sleep 1000`}
		if err := c.Frontends[2].Launch(); err != nil {
			t.Fatal(err)
		}
		for !strings.Contains(Tail(c.Frontends[2]), "deaf to SIGTERM") {
			time.Sleep(time.Millisecond)
		}
	})
	got := strings.Join(b.complaints, "\n")
	for _, want := range []string{"fe0 has panicked", "fe1 ended by itself", "fe2 would not stop"} {
		if !strings.Contains(got, want) {
			t.Errorf("nobody said %q, only:\n%s", want, got)
		}
	}
}
