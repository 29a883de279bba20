package mount

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"
)

var lowLimits = flag.Bool("low-limits", false, "run the test that waits for very low limits of bandwidth")

func TestALimitOfBandwidthFailsNoSave(t *testing.T) {
	if !*lowLimits {
		t.Skip("takes a quarter of an hour: give -low-limits")
	}
	t.Run("256KiB", func(t *testing.T) { saveUnderALimit(t, "256KiB", 6<<20) })
	t.Run("128KiB", func(t *testing.T) { saveUnderALimit(t, "128KiB", 4<<20) })
}

func saveUnderALimit(t *testing.T, bandwidth string, size int) {
	const savers = 16
	s, _ := newLoneDistantScene(t)
	s.enterProject("--bandwidth", bandwidth)
	time.Sleep(6 * time.Second) // for the front-end to learn of the limit
	ends := make(chan error, savers)
	for i := range savers {
		go func() { ends <- os.WriteFile(fmt.Sprint(s.there, "/", i), randomBytes(size), 0o644) }()
	}
	for i := range savers {
		if err := <-ends; err != nil {
			t.Errorf("a save has failed: %v", err)
			s.operate("project", "add", s.path, "--bandwidth", "1GiB")
			for range savers - i - 1 {
				<-ends
			}
			return
		}
	}
}

func TestALimitOfBandwidthTearsNoAppend(t *testing.T) {
	const machines = 4
	s, _ := newLoneDistantScene(t)
	s.enterProject("--bandwidth", "1MiB")
	s.write(s.there+"/log", nil)
	time.Sleep(6 * time.Second) // for the front-end to learn of the limit
	var logs []*os.File
	for range machines {
		dir := mounttest.Start(t, s.binary, "nfs://"+s.File.Frontends[0].NFS+"/").Dir
		logs = append(logs, s.open(dir+s.path+"/log", os.O_WRONLY|os.O_APPEND))
	}
	ends := make(chan error, machines)
	for _, log := range logs {
		go func() {
			_, err := log.Write(make([]byte, 3*mib))
			ends <- errors.Join(err, log.Close())
		}()
	}
	for range machines {
		if err := <-ends; err != nil {
			t.Errorf("an append has failed: %v", err)
		}
	}
}
