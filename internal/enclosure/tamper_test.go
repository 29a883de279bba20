package enclosure

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// If the hung watch held the others up, drain would never return.
func TestAWatchThatHangsDelaysNoAlarmAndMissesNone(t *testing.T) {
	w, err := newTamperWatch()
	if err != nil {
		t.Fatal(err)
	}
	sound, hung := filepath.Join(t.TempDir(), "sound"), filepath.Join(t.TempDir(), "hung")
	writeToBoth := func() {
		for _, path := range []string{sound, hung} {
			if err := os.WriteFile(path, []byte("x"), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	writeToBoth()
	var soundAlarm, hungAlarm atomic.Bool
	if _, err := w.watch(sound, func() { soundAlarm.Store(true) }); err != nil {
		t.Fatal(err)
	}

	added, released, returned := make(chan struct{}), make(chan struct{}), make(chan error)
	w.addWatch = func(fd int, path string, mask uint32) (int, error) {
		watch, err := unix.InotifyAddWatch(fd, path, mask)
		close(added)
		<-released
		return watch, err
	}
	go func() {
		_, err := w.watch(hung, func() { hungAlarm.Store(true) })
		returned <- err
	}()
	<-added
	writeToBoth()
	w.drain()
	if !soundAlarm.Load() {
		t.Error("the write to the sound disk has raised no alarm")
	}
	close(released)
	if err := <-returned; err != nil || !hungAlarm.Load() {
		t.Errorf("the write that came before watch returned has raised no alarm: %v", err)
	}
}
