package importer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

type oneLane struct{}

func (oneLane) LaneOf(string) uint16 { return 0 }

// Each part has files in every directory, so it must not leave the report to the part that has the directory's name.
func TestEveryPartReportsADirectoryThatItCannotExamine(t *testing.T) {
	top := t.TempDir()
	if err := os.Mkdir(filepath.Join(top, "d"), 0o755); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadDir(top)
	if err != nil {
		t.Fatal(err)
	}
	const badDescriptor = -1
	for number := 1; number <= 3; number++ {
		found := localTree{top, top}.examineAll(badDescriptor, "", page, Part{number, 3, oneLane{}})
		if len(found) != 1 || found[0].refusal == nil {
			t.Errorf("part %d has found %v", number, found)
		}
	}
}

func TestAFileIsReadOnlyOnceItsCtimeWouldMove(t *testing.T) {
	second := time.Unix(1e9, 0)
	for _, c := range []struct {
		name            string
		ctime, now, end time.Duration
	}{
		{"within a tick", time.Millisecond, 2 * time.Millisecond, time.Millisecond + clockTick},
		{"in whole seconds", 0, 300 * time.Millisecond, time.Second + clockTick},
		{"long ago", 0, time.Minute, time.Minute},
		{"by a clock that is far ahead", time.Hour, 0, 0},
	} {
		if got := c.now + untilCtimeMoves(second.Add(c.ctime), second.Add(c.now)); got != c.end {
			t.Errorf("a file that was changed %s is read at %v, want %v", c.name, got, c.end)
		}
	}
}

func TestTimesBeyondTheRangeStayAtItsEnds(t *testing.T) {
	for year, want := range map[int]int{1601: 1677, 1960: 1960, 2200: 2200, 2400: 2262} {
		stamp := unix.Timespec{Sec: time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC).Unix(), Nsec: 999_999_999}
		if got := nearestTime(stamp.Unix()).Std().UTC().Year(); got != want {
			t.Errorf("%d becomes %d, want %d", year, got, want)
		}
	}
}
