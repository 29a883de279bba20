package crowd

// Listing and removing a large directory, as clients do it.

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/fs"
	"shoal/internal/parallel"
	"shoal/internal/s3"
)

// listOverNFS lists with READDIRPLUS, in pages of about 128 KiB.
func (c crowd) listOverNFS(by client, dir fs.Ino, want int) (names []string, _ time.Duration) {
	const pageLength = 700
	return c.listPages(by, want, func(cookie *uint64, names *[]string) (more bool, _ error) {
		err := by.request(0, 128<<10, func(ctx context.Context, f *fs.FS) error {
			page, err := f.ReadDirPlus(ctx, fs.Caller{}, dir, *cookie, pageLength)
			for _, e := range page.Entries {
				*cookie, *names = e.Cookie, append(*names, e.Name)
			}
			if more = !page.End; err == nil {
				_, err = f.AttrsOfPage(ctx, page)
			}
			return err
		})
		return more, err
	})
}

func (c crowd) listOverS3(by client, dir string, want int) (keys []string, _ time.Duration) {
	q := fs.Query{Prefix: dir + "/", Delimiter: "/", Limit: 1000}
	return c.listPages(by, want, func(_ *uint64, keys *[]string) (more bool, _ error) {
		err := by.request(0, 256<<10, func(ctx context.Context, f *fs.FS) (err error) {
			var page []fs.Listed
			page, more, err = f.List(ctx, fs.Caller{}, bucket, q)
			for _, item := range page {
				q.After, *keys = item.Key, append(*keys, item.Key)
			}
			return err
		})
		return more, err
	})
}

// listingWork is what a listing spends for each of its Ops, all in one goroutine: to find a leaf, search it, and decode
// its records. The fabric's prices leave that out, and it is most of an S3 page's time. See journal/design/listing-cpu.md.
const listingWork = 8 * time.Microsecond

func (c crowd) listPages(by client, want int, next func(cookie *uint64, names *[]string) (more bool, _ error)) (names []string, _ time.Duration) {
	defer c.sampleWaits()()
	start := time.Now()
	var cookie uint64
	var times []time.Duration
	var ops []int64
	for more := true; more; {
		began := time.Now()
		opsBefore := by.frontend.Host.Stats().Ops
		var err error
		more, err = next(&cookie, &names)
		c.Must(err)
		ops = append(ops, by.frontend.Host.Stats().Ops-opsBefore)
		times = append(times, time.Since(began))
	}
	took, first := time.Since(start), times[0]
	slices.Sort(times)
	slices.Sort(ops)
	usualOps := ops[len(ops)/2] // Some pages have the upkeep's too.
	c.Logf("%d pages wait for %v: the first %v, the median %v, which has %d Ops", len(times), took.Round(time.Millisecond),
		first.Round(time.Millisecond), times[len(times)/2].Round(time.Millisecond), usualOps)
	took += time.Duration(int64(len(ops))*usualOps) * listingWork
	distinct := len(slices.Compact(slices.Sorted(slices.Values(names))))
	if len(names) != want || distinct != want {
		c.Errorf("%d names are listed, %d of them distinct, of %d", len(names), distinct, want)
	}
	return names, took
}

// A tree is removed as shoal bench does it: one client lists it, and sixteen then take batches of names.
const (
	cleaners     = 16
	cleanerBatch = 250
	removeDepth  = 16 // for each of them, over NFS
)

func (c crowd) inBatches(names []string, remove func(by client, names []string) error) time.Duration {
	defer c.sampleWaits()()
	before, start := c.counters(), time.Now()
	batches := slices.Collect(slices.Chunk(names, cleanerBatch))
	var dealt atomic.Int64
	c.Must(parallel.Each(batches, cleaners, func(batch []string) error { return remove(c.client(int(dealt.Add(1))), batch) }))
	c.Logf("for each delete %s", c.counters().since(before).per(len(names)))
	return time.Since(start)
}

func (c crowd) removeOverNFS(parent fs.Ino, name string, dir fs.Ino, files int) (listing, deleting time.Duration) {
	names, listing := c.listOverNFS(c.client(0), dir, files)
	deleting = c.inBatches(names, func(by client, names []string) error {
		return parallel.Each(names, removeDepth, func(name string) error { return by.remove(dir, name) })
	})
	stop := c.sampleWaits()
	start := time.Now()
	c.Must(c.client(0).rmdir(parent, name))
	stop()
	return listing, deleting + time.Since(start)
}

func (c crowd) removeOverS3(dir string, files int) (listing, deleting time.Duration) {
	keys, listing := c.listOverS3(c.client(0), dir, files)
	deleting = c.inBatches(keys, func(by client, keys []string) error {
		return by.request(len(strings.Join(keys, "")), 0, func(ctx context.Context, f *fs.FS) error {
			batch := f.NewDeleteBatch(bucket)
			if err := parallel.Each(keys, s3.DeletesAtOnce, func(key string) error { return batch.Delete(ctx, fs.Caller{}, key, nil) }); err != nil {
				return err
			}
			return batch.Prune()
		})
	})
	return listing, deleting
}
