package main

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/fs"
)

const (
	pageSize = 1000
	pages    = 40
)

// list prints what a page of each kind of listing costs, in the middle of a
// bucket that -flat has made.
func (t tool) list() error {
	dir, _, err := t.Lookup(t.ctx, fs.Caller{}, fs.Root, *list)
	if err != nil {
		return err
	}
	readDir := func(plus bool) func() error {
		cookie := rand.Uint64N(1 << 62)
		return func() error {
			page, err := t.ReadDir(t.ctx, fs.Caller{}, dir.Ino, cookie, pageSize)
			inos := make([]fs.Ino, len(page.Entries))
			for i, e := range page.Entries {
				inos[i], cookie = e.Ino, e.Cookie
			}
			if plus && err == nil {
				_, err = t.GetAttrs(t.ctx, inos)
			}
			return err
		}
	}
	query := fs.Query{After: fileName(rand.IntN(*files / 2)), Limit: pageSize}
	listObjects := func() error {
		page, _, err := t.List(t.ctx, fs.Caller{}, *list, query)
		if len(page) > 0 {
			query.After = page[len(page)-1].Key
		}
		return err
	}
	if err := timePages("READDIR", readDir(false)); err != nil {
		return err
	}
	if err := timePages("READDIRPLUS", readDir(true)); err != nil {
		return err
	}
	return timePages("ListObjects", listObjects)
}

func timePages(name string, next func() error) error {
	err := next()
	start, cpu, reads, received := time.Now(), cpuTime(), counter("shoal_cell_reads_total"), counter("shoal_fabric_received_bytes_total")
	for i := 0; i < pages && err == nil; i++ {
		err = next()
	}
	fmt.Printf("%-12s %5.0f leaves %6.0f KB %6.1f ms of CPU %6.1f ms\n", name,
		(counter("shoal_cell_reads_total")-reads)/pages, (counter("shoal_fabric_received_bytes_total")-received)/pages/1e3,
		(cpuTime()-cpu).Seconds()*1e3/pages, time.Since(start).Seconds()*1e3/pages)
	return err
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func counter(name string) float64 {
	families, _ := prometheus.DefaultGatherer.Gather() // returns what it can
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].Counter.GetValue()
		}
	}
	panic("no counter " + name)
}
