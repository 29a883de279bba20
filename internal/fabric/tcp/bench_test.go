package tcp_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
)

// The benchmarks run on the hardware that `shoal up` makes, with drives in $TMPDIR.
const (
	benchEnclosures = 4
	benchDrives     = 3
	benchDriveSize  = 4 << 30

	page       = 8192
	corpusSize = 128 << 20 // of each drive
)

type bench struct {
	*testing.B
	rigs  []*rig
	links []fabric.Link
}

func newBench(b *testing.B) *bench {
	h := &bench{B: b}
	for range benchEnclosures {
		r := newRig(b, benchDrives, benchDriveSize, false)
		link := r.Dial()
		b.Cleanup(link.Close)
		h.rigs, h.links = append(h.rigs, r), append(h.links, link)
	}
	return h
}

// A load readies op for the n'th turn on a drive.
type load func(op *fabric.Op, n int64)

// run does total Ops, or as many as come before stop, round-robin over the drives.
func (h *bench) run(workers, total int, stop *atomic.Bool, newLoad func() load) (latencies []time.Duration) {
	var (
		running sync.WaitGroup
		next    atomic.Int64
		mu      sync.Mutex
	)
	for range workers {
		running.Go(func() {
			var (
				op   fabric.Op
				done sync.WaitGroup
				took []time.Duration
			)
			ready := newLoad()
			for n := next.Add(1) - 1; n < int64(total) && !stop.Load(); n = next.Add(1) - 1 {
				op.Slot = uint8(n / benchEnclosures % benchDrives)
				ready(&op, n/(benchEnclosures*benchDrives))
				start := time.Now()
				done.Add(1)
				h.links[n%benchEnclosures].Start(&op, &done)
				if done.Wait(); op.Err != nil && op.Err != fabric.ErrMismatch {
					h.Error(op.Err)
					return
				}
				took = append(took, time.Since(start))
			}
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, took...)
		})
	}
	running.Wait()
	slices.Sort(latencies)
	return latencies
}

// cpu returns the processor time used so far by the client, servers and enclosures.
func (h *bench) cpu() (used [3]time.Duration) {
	add := func(total *time.Duration, pid int) {
		var t unix.Timespec
		unix.ClockGettime(int32(^pid<<3|2), &t) // as clock_getcpuclockid(3)
		*total += time.Duration(t.Nano())
	}
	add(&used[0], os.Getpid())
	for _, r := range h.rigs {
		add(&used[1], r.servers[0].cmd.Process.Pid)
		add(&used[1], r.servers[1].cmd.Process.Pid)
		add(&used[2], r.enclosure.cmd.Process.Pid)
	}
	return used
}

func (h *bench) measure(workers, bytes int, newLoad func() load) {
	h.SetBytes(int64(bytes))
	before := h.cpu()
	h.ResetTimer()
	latencies := h.run(workers, h.N, new(atomic.Bool), newLoad)
	h.StopTimer()
	for i, after := range h.cpu() {
		h.ReportMetric((after-before[i]).Seconds()*1e6/float64(h.N), [...]string{"client", "server", "enclosure"}[i]+"-µs/op")
	}
	h.reportLatency("", latencies)
}

func (h *bench) reportLatency(prefix string, sorted []time.Duration) {
	if len(sorted) > 0 {
		h.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, prefix+"p50-ms")
		h.ReportMetric(sorted[len(sorted)*99/100].Seconds()*1e3, prefix+"p99-ms")
	}
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func appends(space fabric.Space, from int64, size int) func() load {
	data := noise(size)
	return func() load {
		patches := []fabric.Patch{{Data: data}}
		return func(op *fabric.Op, n int64) {
			patches[0].Offset = from + n*int64(size)%(benchDriveSize/4)
			op.Verb, op.Space, op.Patches = fabric.CAS, space, patches
			op.Compare = fabric.Patch{Offset: benchDriveSize - 8, Data: zeroWord}
		}
	}
}

var zeroWord = make([]byte, 8)

func reads(space fabric.Space, size int, place func(n int64) int64) func() load {
	return func() load {
		into := make([]byte, size)
		return func(op *fabric.Op, n int64) { op.Space, op.Offset, op.Into = space, place(n), into }
	}
}

func anyPage(int64) int64 { return rand.Int64N(1024) * page }

// pageUpdates compares a word that never changes, so that every CAS wins.
func pageUpdates() load {
	header, entry := make([]byte, 32), noise(100)
	patches := []fabric.Patch{{Data: header[:24]}, {Data: entry[:4]}, {Data: entry}}
	compare, into := make([]byte, 32), make([]byte, page)
	return func(op *fabric.Op, n int64) {
		at := anyPage(n)
		binary.BigEndian.PutUint64(header, uint64(n))
		patches[0].Offset, patches[1].Offset, patches[2].Offset = at+32, at+500, at+6000
		op.Verb, op.Compare, op.Patches = fabric.CAS, fabric.Patch{Offset: at, Data: compare}, patches
		op.Offset, op.Into = at, into
	}
}

func BenchmarkSmall(b *testing.B) {
	for _, workers := range []int{1, 64, 2000} {
		b.Run(fmt.Sprint("read/", workers), func(b *testing.B) { newBench(b).measure(workers, 0, reads(fabric.Fast, 32, anyPage)) })
		b.Run(fmt.Sprint("cas/", workers), func(b *testing.B) { newBench(b).measure(workers, 0, pageUpdates) })
	}
}

func BenchmarkBuffer(b *testing.B) {
	for _, size := range []int{4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) { newBench(b).measure(256, size, appends(fabric.Fast, 0, size)) })
	}
}

func (h *bench) writeCorpus() {
	h.run(64, benchEnclosures*benchDrives*corpusSize>>20, new(atomic.Bool), appends(fabric.Bulk, 0, 1<<20))
}

func (h *bench) readCorpus() {
	h.run(64, benchEnclosures*benchDrives*corpusSize>>20, new(atomic.Bool), scan(1<<20))
}

func scan(size int) func() load {
	return reads(fabric.Bulk, size, func(n int64) int64 { return n * int64(size) % corpusSize })
}

// BenchmarkBulkWrite also reports the latency of light traffic of other kinds.
func BenchmarkBulkWrite(b *testing.B) {
	for _, size := range []int{32 << 10, 256 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			h := newBench(b)
			var (
				stop       atomic.Bool
				background sync.WaitGroup
			)
			lights := []func() load{pageUpdates, reads(fabric.Bulk, 152<<10, anyPage)}
			latencies := make([][]time.Duration, len(lights))
			for i, light := range lights {
				background.Go(func() {
					latencies[i] = h.run(1, 1<<30, &stop, func() load {
						ready := light()
						return func(op *fabric.Op, n int64) { time.Sleep(2 * time.Millisecond); ready(op, n) }
					})
				})
			}
			h.measure(256, size, appends(fabric.Bulk, corpusSize, size))
			stop.Store(true)
			background.Wait()
			h.reportLatency("cas-", latencies[0])
			h.reportLatency("read-", latencies[1])
		})
	}
}

// BenchmarkBulkRead is cold only for one pass: give it a fixed -benchtime.
func BenchmarkBulkRead(b *testing.B) {
	h := newBench(b)
	h.writeCorpus()
	for _, name := range []string{"cold/152", "cold/1024", "warm/4", "warm/32", "warm/152", "warm/1024"} {
		b.Run(name+"KiB", func(b *testing.B) {
			h := &bench{b, h.rigs, h.links}
			var size int
			fmt.Sscan(filepath.Base(name), &size)
			if strings.HasPrefix(name, "cold") {
				h.dropCaches()
			} else {
				h.readCorpus()
			}
			h.measure(64, size<<10, scan(size<<10))
		})
	}
}

func (h *bench) dropCaches() {
	for _, r := range h.rigs {
		for _, dir := range r.enclosure.role.Enclosure.Drives {
			if f, err := os.Open(filepath.Join(dir, "shoal.bulk")); err == nil {
				unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
				f.Close()
			}
		}
	}
}
