package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
)

// BenchmarkSavesUnderALowLimit takes a quarter of an hour, and fails if any save does. Each waits for longer than
// a connection may stay in doubt. CI has TestAClientThatDatesItsCallsKeepsAConnectionThatStaysInDoubt, in package rpc.
func BenchmarkSavesUnderALowLimit(b *testing.B) {
	b.Run("256KiB", func(b *testing.B) { saveUnderALimit(b, "256KiB", 6<<20) })
	b.Run("128KiB", func(b *testing.B) { saveUnderALimit(b, "128KiB", 4<<20) })
}

func saveUnderALimit(b *testing.B, bandwidth string, size int) {
	const savers = 16
	mounttest.Require(b)
	binary := localtest.Binary(b)
	cluster := localtest.Start(b, local.Options{Binary: binary, Shape: local.Shape{Frontends: 1}})
	dir := mounttest.Start(b, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/").Dir
	limit := func(bandwidth string) {
		if output, err := exec.Command(binary, "project", "add", "/project", "--bandwidth", bandwidth, "--cluster", cluster.Path).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, output)
		}
	}
	limit(bandwidth)
	time.Sleep(6 * time.Second) // for the front-end to learn of the limit
	b.SetBytes(int64(savers * size))
	for b.Loop() {
		ends := make(chan error, savers)
		for i := range savers {
			go func() { ends <- os.WriteFile(fmt.Sprint(dir, "/project/", i), randomBytes(size), 0o644) }()
		}
		for range savers {
			if err := <-ends; err != nil {
				b.Errorf("a save has failed: %v", err)
				limit("1GiB")
			}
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
