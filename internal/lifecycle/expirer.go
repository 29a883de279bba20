package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"shoal/internal/changelog"
	"shoal/internal/fs"
)

const (
	// pollTime is how often the rules are looked at.
	pollTime = 10 * time.Second
	// Between two walks a bucket rests restFactor times as long as the last one
	// took, within these bounds. New rules are applied at once.
	restFactor       = 100
	minRest, maxRest = time.Minute, 12 * time.Hour
	// slowestKey bounds what each unit of a walk's cost counts as having taken. The rest was
	// spent waiting, as in an outage, and is no reason to stay away.
	slowestKey = time.Millisecond

	pageSize      = 500
	deletesAtOnce = 16
	// deleteCost is what trying to delete a key counts against the budget. Listing one counts 1.
	deleteCost = 10
)

var outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shoal_lifecycle_objects_total",
	Help: "Objects that lifecycle rules have expired, or were not permitted to.",
}, []string{"outcome"})

// An Expirer applies the rules of all buckets. One is enough for a cluster.
type Expirer struct {
	FS *fs.FS
	// Now reads the cluster's clock.
	Now func() time.Time
	// Pay waits until the budget allows for work that costs as much as listing so many keys.
	Pay func(ctx context.Context, keys int) error
	// Changes, if not nil, gets a line for each object that expires.
	Changes *changelog.Log

	walks  map[fs.Ino]*walk // by bucket
	polled time.Time
}

// A walk is the progress through one bucket, under one version of its rules.
type walk struct {
	setting fs.Setting
	rules   Rules
	due     time.Time // of the next page

	// These are set while it is under way.
	bucket   string
	began    time.Time
	cost     int      // see deleteCost
	prefixes []string // that are left
	after    string   // the last key seen under the first of them
	failure  error    // of the first key that could not be expired
}

// Step takes each bucket that is due one page further, so that a large one does not hold
// up the others. It returns how long there is nothing to do.
func (e *Expirer) Step(ctx context.Context) (time.Duration, error) {
	var failures error
	if time.Since(e.polled) >= pollTime {
		failures = e.poll(ctx)
	}
	pause := pollTime
	for _, bucket := range slices.Sorted(maps.Keys(e.walks)) {
		w := e.walks[bucket]
		if w.bucket == "" {
			continue
		}
		err := e.advance(ctx, w)
		if err != nil || len(w.prefixes) == 0 {
			worked := min(time.Since(w.began), time.Duration(w.cost)*slowestKey)
			w.due = time.Now().Add(min(max(restFactor*worked, minRest), maxRest))
			if err = unlessOvertaken(err); err != nil {
				failures = errors.Join(failures, fmt.Errorf("bucket %s: %w", w.bucket, err))
				w.due = time.Now().Add(minRest)
			}
			if w.failure != nil {
				failures = errors.Join(failures, fmt.Errorf("bucket %s: %w", w.bucket, w.failure))
			}
			w.bucket = ""
			continue
		}
		pause = 0
	}
	return pause, failures
}

// unlessOvertaken drops the errors that only say that somebody has changed something.
func unlessOvertaken(err error) error {
	for _, expected := range []error{fs.ErrChanged, fs.ErrNotFound, fs.ErrNoBucket, fs.ErrStale, fs.ErrThroughLink, fs.ErrNotAnObject, fs.ErrTooOld} {
		if errors.Is(err, expected) {
			return nil
		}
	}
	return err
}

// poll learns of new rules, and begins the walks that are due.
func (e *Expirer) poll(ctx context.Context) error {
	e.polled = time.Now()
	settings, err := e.FS.Settings(ctx, fs.Lifecycle)
	if err != nil {
		return err
	}
	var undecodable error
	walks := make(map[fs.Ino]*walk, len(settings))
	due := make(map[fs.Ino]*walk)
	for _, s := range settings {
		w := e.walks[s.Bucket]
		if w == nil || w.setting.Written != s.Written {
			rules, err := Decode(s.Content)
			undecodable = errors.Join(undecodable, err)
			w = &walk{setting: s, rules: rules}
		}
		walks[s.Bucket] = w
		if w.bucket == "" && !time.Now().Before(w.due) {
			due[s.Bucket] = w
		}
	}
	e.walks = walks
	return errors.Join(undecodable, e.begin(ctx, due))
}

// begin finds the present names of buckets, and starts their walks. A directory that has
// been moved out of the root is no bucket, and its rules lie dormant.
func (e *Expirer) begin(ctx context.Context, due map[fs.Ino]*walk) error {
	for _, w := range due {
		w.due = time.Now().Add(minRest)
	}
	var cookie uint64
	for len(due) > 0 {
		page, err := e.FS.ReadDir(ctx, fs.Caller{}, fs.Root, cookie, pageSize)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			cookie = entry.Cookie
			if w := due[entry.Ino]; w != nil {
				*w = walk{setting: w.setting, rules: w.rules, bucket: entry.Name, began: time.Now(), prefixes: w.rules.prefixes()}
				delete(due, entry.Ino)
			}
		}
		if err := e.Pay(ctx, len(page.Entries)); err != nil || page.End {
			return err
		}
	}
	return nil
}

// advance expires what is due in the walk's next page, and after the last one the uploads.
func (e *Expirer) advance(ctx context.Context, w *walk) error {
	if len(w.prefixes) > 0 {
		if err := e.expirePage(ctx, w); err != nil {
			return err
		}
	}
	abortsUploads := slices.ContainsFunc(w.rules, func(r Rule) bool { return r.UploadDays > 0 })
	if len(w.prefixes) > 0 || !abortsUploads {
		return nil
	}
	return e.FS.ExpireUploads(ctx, w.setting, func(u fs.Upload) bool {
		isDue := slices.ContainsFunc(w.rules, func(r Rule) bool { return r.aborts(u, e.Now()) })
		if isDue {
			return e.pay(ctx, w, deleteCost) == nil
		}
		_ = e.pay(ctx, w, 1) // The scan watches ctx.
		return false
	})
}

func (e *Expirer) expirePage(ctx context.Context, w *walk) error {
	// Root lists, so that one private directory does not end the walk. Only the owner's rights delete.
	query := fs.Query{Prefix: w.prefixes[0], After: w.after, Limit: pageSize, SkipLinks: true}
	page, more, err := e.FS.List(ctx, fs.Caller{}, w.bucket, query)
	if err != nil && !errors.Is(err, fs.ErrNoSnapshot) { // Nothing in a snapshot expires.
		return err
	}
	cost := len(page)
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, listed := range page {
		if slices.ContainsFunc(w.rules, func(r Rule) bool { return r.mayExpire(listed.Key, listed.Object, e.Now()) }) {
			cost += deleteCost
			deletes.Go(func() error { return e.expire(ctx, w, listed.Key) })
		}
	}
	if more {
		w.after = page[len(page)-1].Key
	} else {
		w.prefixes, w.after = w.prefixes[1:], ""
	}
	// The walk goes on. If it began again, a key that always fails would shield all that follow it.
	w.failure = cmp.Or(w.failure, deletes.Wait())
	return e.pay(ctx, w, cost)
}

func (e *Expirer) pay(ctx context.Context, w *walk, cost int) error {
	w.cost += cost
	return e.Pay(ctx, cost)
}

func (e *Expirer) expire(ctx context.Context, w *walk, key string) error {
	isDue := func(o fs.Object) bool {
		return slices.ContainsFunc(w.rules, func(r Rule) bool { return r.expires(key, o, e.Now()) })
	}
	// Most candidates of a rule with tags may lack them. A read finds that out, and writes nothing.
	if slices.ContainsFunc(w.rules, func(r Rule) bool { return len(r.Tags) > 0 }) {
		if o, err := e.FS.Head(ctx, fs.Caller{}, w.bucket, key); err != nil || !isDue(o) {
			return unlessOvertaken(err)
		}
	}
	err := e.FS.Expire(ctx, w.setting, w.bucket, key, isDue)
	switch {
	case err == nil:
		outcomes.WithLabelValues("expired").Inc()
		e.logExpiry(w, key)
	case errors.Is(err, fs.ErrAccess) || errors.Is(err, fs.ErrNotOwner):
		outcomes.WithLabelValues("denied").Inc()
		return nil
	}
	return unlessOvertaken(err)
}

func (e *Expirer) logExpiry(w *walk, key string) {
	if e.Changes != nil {
		e.Changes.Record(changelog.Entry{
			Protocol: "lifecycle", Op: "expire", Path: "/" + w.bucket + "/" + key, UID: w.setting.UID, GID: w.setting.GID,
		})
	}
}
