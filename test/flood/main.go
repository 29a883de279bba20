// Flood finds the ceiling of one enclosure and its two servers, with no front-end in the way.
// It runs any build of shoal, and checks every byte that it reads.
//
//	taskset -c 16-31 go run ./test/flood -shoal bin/shoal -cores 0-15
//
// The drives should be on tmpfs. A copy from there stands for a drive's DMA.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const warmUp = 500 * time.Millisecond

var (
	shoal     = flag.String("shoal", "bin/shoal", "the program to measure")
	dir       = flag.String("dir", "/dev/shm", "where to make the drives")
	cores     = flag.String("cores", "", "pin the enclosure and its servers to these cores, as for taskset")
	frontends = flag.Int("frontends", 32, "links to the enclosure")
	duration  = flag.Duration("duration", 2*time.Second, "length of each measurement")
	chosen    = flag.String("workloads", "cold,cached,samples,writes", "what to measure")
	useTLS    = flag.Bool("fabric-tls", false, "encrypt the fabric")
	asJSON    = flag.Bool("json", false, "print JSON")
)

// A workload is one line of the result.
type workload struct {
	name    string
	size    int // of a transfer
	depth   int // transfers in flight on each link
	isCold  bool
	isWrite bool
}

var workloads = []workload{
	{name: "cold", size: 1 << 20, depth: 2, isCold: true},
	{name: "cached", size: 1 << 20, depth: 2},
	{name: "samples", size: 152 << 10, depth: 8},
	{name: "writes", size: 1 << 20, depth: 2, isWrite: true},
}

// A result is a rate, and what a GB cost in CPU-seconds.
type result struct{ gbPerSecond, enclosureCPU, serverCPU float64 }

func main() {
	flag.Parse()
	figures := map[string]float64{}
	for name := range strings.SplitSeq(*chosen, ",") {
		i := slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })
		if i < 0 {
			log.Fatalf("there is no workload %q", name)
		}
		r, err := measure(workloads[i])
		if err != nil {
			log.Fatalf("%s: %v", name, err)
		}
		figures[name+"_gb_per_s"] = r.gbPerSecond
		figures[name+"_enclosure_cpu_s_per_gb"] = r.enclosureCPU
		figures[name+"_server_cpu_s_per_gb"] = r.serverCPU
		if !*asJSON {
			fmt.Printf("%-8s %5.1f GB/s; CPU-s/GB: enclosure %.3f, servers %.3f\n", name, r.gbPerSecond, r.enclosureCPU, r.serverCPU)
		}
	}
	if *asJSON {
		json.NewEncoder(os.Stdout).Encode(figures)
	}
}

// measure runs a workload on a new enclosure.
func measure(w workload) (result, error) {
	e := new(enclosure)
	defer e.stop()
	if err := e.start(w.isCold); err != nil {
		return result{}, err
	}
	data := newCorpus()
	if err := data.fill(e.links); err != nil {
		return result{}, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var moved atomic.Int64
	var transfers errgroup.Group
	for _, link := range slices.Repeat(e.links, w.depth) {
		transfers.Go(func() error {
			transfer := data.reader(link, w.size)
			if w.isWrite {
				transfer = data.writer(link)
			}
			for ctx.Err() == nil {
				if err := transfer(); err != nil {
					return err
				}
				moved.Add(int64(w.size))
			}
			return nil
		})
	}
	time.Sleep(warmUp)
	moved.Store(0)
	began := time.Now()
	enclosureBefore, serversBefore := e.cpuSeconds()
	time.Sleep(*duration)
	enclosureAfter, serversAfter := e.cpuSeconds()
	gb := float64(moved.Load()) / 1e9
	r := result{gb / time.Since(began).Seconds(), (enclosureAfter - enclosureBefore) / gb, (serversAfter - serversBefore) / gb}
	cancel()
	if err := transfers.Wait(); err != nil || !w.isWrite {
		return r, err
	}
	return r, data.checkAll(e.links)
}
