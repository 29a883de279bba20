package mount

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
)

var (
	fileMiB = flag.Int("file-mib", 4096, "the size of BenchmarkOneFile's file; $TMPDIR needs room for four times that")
	depth   = flag.Int("depth", 4, "the transfers that BenchmarkOneFile's reference, 'shoal bench single', has in flight")
)

const mib = 1 << 20

// A pattern is the content of a file of any length. No two of its first MiBs are alike.
type pattern []byte

func newPattern() pattern { return randomBytes(8 * mib) }

func (p pattern) mib(i int) []byte { return p[i*1031%(len(p)-mib):][:mib] }

func (p pattern) save(path string, mibs int) error {
	file, err := os.Create(path)
	for i := 0; i < mibs && err == nil; i++ {
		_, err = file.Write(p.mib(i))
	}
	return errors.Join(err, file.Close())
}

var errWrongBytes = errors.New("the file's bytes are wrong")

func (p pattern) read(path string, mibs int) error {
	file, err := os.Open(path)
	got := make([]byte, mib)
	for i := 0; i < mibs && err == nil; i++ {
		if _, err = io.ReadFull(file, got); err == nil && !bytes.Equal(got, p.mib(i)) {
			err = errWrongBytes
		}
	}
	return errors.Join(err, file.Close())
}

func (p pattern) readMapped(path string, mibs int) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, mibs*mib, unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer unix.Munmap(mapped)
	for i := range mibs {
		if !bytes.Equal(mapped[i*mib:][:mib], p.mib(i)) {
			return errWrongBytes
		}
	}
	return nil
}

// BenchmarkOneFile has one thread save a file, and read it back by read and by mmap.
// Beside those rates it reports the ones of a client that speaks NFS itself.
//
//	SHOAL_TESTS=full go test ./test/mount -run - -bench OneFile -benchtime 1x -count 3
func BenchmarkOneFile(b *testing.B) {
	mounttest.Require(b)
	binary := localtest.Binary(b)
	shape := local.Shape{DriveSize: 4 << 30, BufferSize: 256 << 20}
	cluster := localtest.Start(b, local.Options{Binary: binary, Shape: shape})
	path := mounttest.Start(b, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/").Dir + "/file"
	for b.Loop() {
		var reference struct{ Summary map[string]float64 }
		report, err := exec.Command(binary, "bench", "single", "--cluster", cluster.Path, "--json", "--keep",
			"--size", fmt.Sprint(*fileMiB, "MiB"), "--depth", fmt.Sprint(*depth)).Output()
		if err := errors.Join(err, json.Unmarshal(report, &reference)); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(reference.Summary["write_mb_per_s"], "nfs-write-MB/s")
		b.ReportMetric(reference.Summary["read_mb_per_s"], "nfs-read-MB/s")

		content := newPattern()
		measure := func(name string, pass func(path string, mibs int) error) {
			start := time.Now()
			if err := pass(path, *fileMiB); err != nil {
				b.Fatal(name, ": ", err)
			}
			b.ReportMetric(float64(*fileMiB*mib)/1e6/time.Since(start).Seconds(), name+"-MB/s")
		}
		measure("write", content.save)
		measure("read", content.read)
		measure("mmap", content.readMapped)
	}
}

// BenchmarkFrontendFails reports the slowest system call that began in the seconds
// before a front-end failed, and the slowest of those that met the failure or came after.
//
//	SHOAL_TESTS=full go test ./test/mount -run - -bench FrontendFails -benchtime 1x -count 3
func BenchmarkFrontendFails(b *testing.B) {
	const workers, phase = 8, 3 * time.Second
	mounttest.Require(b)
	binary := localtest.Binary(b)
	for _, fault := range []struct {
		name   string
		strike func(*local.Node)
	}{{"killed", (*local.Node).Kill}, {"frozen", (*local.Node).Freeze}} {
		b.Run(fault.name, func(b *testing.B) {
			for b.Loop() {
				cluster := localtest.Start(b, local.Options{Binary: binary})
				dir := mounttest.Start(b, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/").Dir
				var calls callTimer
				var stopping atomic.Bool
				var running sync.WaitGroup
				for worker := range workers {
					for kind, work := range []func(string, *atomic.Bool) error{calls.cycle, calls.log} {
						running.Go(func() {
							if err := work(fmt.Sprint(dir, "/", worker, "-", kind), &stopping); err != nil {
								b.Error(err)
							}
						})
					}
				}
				time.Sleep(phase)
				b.ReportMetric(calls.takeSlowest().Seconds(), "slowest-before-s")
				fault.strike(cluster.Frontends[0])
				time.Sleep(phase)
				stopping.Store(true)
				running.Wait()
				b.ReportMetric(calls.takeSlowest().Seconds(), "slowest-after-s")
				cluster.Frontends[0].Thaw()
			}
		})
	}
}

type callTimer struct {
	mu    sync.Mutex
	times []time.Duration // of the calls that have ended
}

func (c *callTimer) takeSlowest() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	slowest := slices.Max(append(c.times, 0))
	c.times = nil
	return slowest
}

func (c *callTimer) time(call func() error) error {
	start := time.Now()
	err := call()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times = append(c.times, time.Since(start))
	return err
}

// log appends to a file durably. It makes only changes, which wait longer than reads
// before they go elsewhere, while cycle mostly meets a failure in a lookup.
func (c *callTimer) log(path string, stopping *atomic.Bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o644)
	for line := randomBytes(4096); err == nil && !stopping.Load(); time.Sleep(20 * time.Millisecond) {
		err = c.time(func() error { _, err := file.Write(line); return err })
	}
	return errors.Join(err, file.Close())
}

// cycle saves, renames and reads a file again and again, and times each call.
func (c *callTimer) cycle(dir string, stopping *atomic.Bool) error {
	const size = 2*mib + 1000
	content, got := randomBytes(size+mib), make([]byte, size)
	err := os.Mkdir(dir, 0o755)
	timed := func(call func() error) {
		if err == nil {
			err = c.time(call)
		}
	}
	for round := 0; err == nil && !stopping.Load(); round++ {
		var file *os.File
		draft, want := fmt.Sprint(dir, "/draft", round), content[round:][:size]
		timed(func() (err error) { file, err = os.Create(draft); return err })
		timed(func() error { _, err := file.Write(want); return err })
		timed(func() error { return file.Close() })
		timed(func() error { return unix.Rename(draft, dir+"/file") })
		timed(func() (err error) { file, err = os.Open(dir + "/file"); return err })
		timed(func() error { _, err := io.ReadFull(file, got); return err })
		timed(func() error { return file.Close() })
		if err == nil && !bytes.Equal(got, want) {
			err = errWrongBytes
		}
		time.Sleep(100 * time.Millisecond) // so as not to fill the cluster
	}
	return err
}
