package memory

import (
	"bytes"
	"os"
	"regexp"
	"testing"
	"testing/synctest"
	"time"
)

func TestBuffersKeepTheirBytesUntilAllHaveBeenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(3 * MaxBuffer)
		budget.TryTake(MaxBuffer).Release() // This starts the timer.
		var taken []*Buffer
		for i := range byte(3) {
			taken = append(taken, budget.TryTake(MaxBuffer))
			copy(taken[i].Bytes, bytes.Repeat([]byte{i + 1}, MaxBuffer))
		}
		if budget.TryTake(1) != nil {
			t.Error("the budget has been passed")
		}
		time.Sleep(2 * idleLimit)
		for i, buffer := range taken {
			if bytes.Count(buffer.Bytes, []byte{byte(i + 1)}) != MaxBuffer {
				t.Errorf("buffer %d has lost bytes", i)
			}
			buffer.Release()
		}
		time.Sleep(2 * idleLimit)
		sizes, _ := os.ReadFile("/proc/self/smaps_rollup")
		isOffered := regexp.MustCompile(`LazyFree: +[1-9]`).Match(sizes)
		if isTaken := budget.TryTake(MaxBuffer).Bytes[0] == 0; !isOffered && !isTaken {
			t.Error("an idle budget has kept its memory")
		}
	})
}
