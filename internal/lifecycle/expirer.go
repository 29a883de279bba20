package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/changelog"
	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/job"
	"shoal/internal/pace"
)

const (
	// pollTime is how often the rules are looked at.
	pollTime = 10 * time.Second
	// Between two walks a bucket rests restFactor times as long as the last one
	// took, within these bounds. New rules are applied at once.
	restFactor       = 100
	minRest, maxRest = time.Minute, 12 * time.Hour
	// slowestKey bounds what each key of a walk counts as having taken. The rest was
	// spent waiting, as in an outage, and is no reason to stay away.
	slowestKey = 10 * time.Millisecond

	pageSize = 500
	// While maxWalks buckets are under way, another waits for up to pollTime, and looks every turnPoll.
	maxWalks = 16
	turnPoll = 10 * time.Millisecond
)

// Job is the kind of a walk through a bucket. Its items are the objects that it has looked at.
const Job job.Kind = "lifecycle"

var outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shoal_lifecycle_objects_total",
	Help: "Objects that lifecycle rules have expired, or were not permitted to.",
}, []string{"outcome"})

// An Expirer applies the rules of all buckets. One in a cluster is enough to begin the walks, in which those of all the front-ends take part.
type Expirer struct {
	FS *fs.FS
	// Now reads the cluster's clock.
	Now func() time.Time
	// Changes, if not nil, gets a line for each object that expires.
	Changes *changelog.Log

	walks   map[fs.Ino]*walk // by bucket
	walkers sync.WaitGroup
	// mu guards the rest, and the isUnderWay and due of each walk.
	mu       sync.Mutex
	underWay int
	failure  error // the first since the last call of Failure
}

// A walk is the passes through one bucket, under one version of its rules.
type walk struct {
	setting fs.Setting
	rules   Rules
	bucket  string

	isUnderWay bool
	due        time.Time
}

// Begin learns of new rules, and begins the walks that are due. It is for one goroutine, and returns how long that may rest.
func (e *Expirer) Begin(ctx context.Context) (time.Duration, error) {
	settings, err := e.FS.Settings(ctx, fs.Lifecycle)
	if err != nil {
		return pollTime, err
	}
	due, undecodable := e.findDue(settings)
	// A directory that has been moved out of the root is no bucket, and its rules lie dormant.
	for cookie := uint64(0); len(due) > 0; {
		page, err := e.FS.ReadDir(ctx, fs.Caller{}, fs.Root, cookie, pageSize)
		if err != nil {
			return pollTime, err
		}
		for _, entry := range page.Entries {
			cookie = entry.Cookie
			if w := due[entry.Ino]; w != nil {
				if err := e.start(ctx, w, entry.Name); err != nil {
					return pollTime, err
				}
				delete(due, entry.Ino)
			}
		}
		if page.End {
			break
		}
	}
	return pollTime, undecodable
}

func (e *Expirer) findDue(settings []fs.Setting) (due map[fs.Ino]*walk, undecodable error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	walks := make(map[fs.Ino]*walk, len(settings))
	due = make(map[fs.Ino]*walk)
	for _, s := range settings {
		w := e.walks[s.Bucket]
		if w == nil || w.setting.Written != s.Written {
			rules, err := Decode(s.Content)
			undecodable = errors.Join(undecodable, err)
			w = &walk{setting: s, rules: rules}
		}
		walks[s.Bucket] = w
		if !w.isUnderWay && !time.Now().Before(w.due) {
			due[s.Bucket] = w
			w.due = time.Now().Add(minRest)
		}
	}
	e.walks = walks
	return due, undecodable
}

// start waits for a turn, but only for so long that large buckets do not hold up the others for good.
func (e *Expirer) start(ctx context.Context, w *walk, bucket string) error {
	for waited := time.Duration(0); waited < pollTime && e.countUnderWay() >= maxWalks; waited += turnPoll {
		if err := pace.Sleep(ctx, turnPoll); err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.underWay++
	w.bucket = bucket
	w.isUnderWay = true
	e.walkers.Go(func() {
		rest, err := e.walkOnce(ctx, w)
		if err = unlessOvertaken(err); err != nil {
			e.fail(w, err)
			rest = minRest
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		e.underWay--
		w.isUnderWay = false
		w.due = time.Now().Add(rest)
	})
	return nil
}

func (e *Expirer) countUnderWay() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.underWay
}

// Wait returns once the walks that Begin has begun are over.
func (e *Expirer) Wait() { e.walkers.Wait() }

// Failure returns the first since its last call, in any walk that this expirer has taken part in.
func (e *Expirer) Failure() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	err := e.failure
	e.failure = nil
	return err
}

func (e *Expirer) fail(w *walk, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.failure = cmp.Or(e.failure, fmt.Errorf("bucket %s: %w", w.bucket, err))
}

// walkOnce expires a bucket's objects, and then its uploads. It returns how long to stay away.
func (e *Expirer) walkOnce(ctx context.Context, w *walk) (time.Duration, error) {
	began := time.Now()
	var done job.Result
	var err error
	if slices.ContainsFunc(w.rules, Rule.expiresAny) {
		done, err = e.FS.Jobs().Do(ctx, job.Job{
			Kind: Job, Spec: codec.Writer(nil).Word(uint64(w.setting.Bucket)).Int(int64(w.setting.Written)).String(w.bucket),
			Subject: func() string { return "/" + w.bucket }, Start: fs.WholeBucket(w.setting.Bucket), Step: e.stepUnder(w.setting, w.bucket),
		})
	}
	if err == nil && slices.ContainsFunc(w.rules, func(r Rule) bool { return r.UploadDays > 0 }) {
		err = e.FS.ExpireUploads(ctx, w.setting, func(u fs.Upload) bool {
			done.Items++
			isDue := slices.ContainsFunc(w.rules, func(r Rule) bool { return r.aborts(u, e.Now()) })
			if isDue {
				return job.Pay(ctx, job.ChangeCost) == nil
			}
			_ = job.Pay(ctx, 1) // The scan watches ctx.
			return false
		})
	}
	worked := min(time.Since(began), time.Duration(done.Items)*slowestKey)
	return min(max(restFactor*worked, minRest), maxRest), err
}

// Open is the job.Opener of Job.
func (e *Expirer) Open(_ context.Context, spec []byte) (job.Step, error) {
	r := codec.NewReader(spec)
	setting := fs.Setting{Kind: fs.Lifecycle, Bucket: fs.Ino(r.Word()), Written: fs.Time(r.Int())}
	return e.stepUnder(setting, string(r.Bytes())), r.End()
}

// stepUnder reads the rules for each step, so that a walk ends as soon as they have been changed.
func (e *Expirer) stepUnder(version fs.Setting, bucket string) job.Step {
	return func(ctx context.Context, s *job.Slice, cursor []byte) (job.Progress, error) {
		setting, err := e.FS.SettingOf(ctx, version.Bucket, version.Kind)
		if err != nil || setting.Written != version.Written {
			return job.Progress{}, err
		}
		rules, err := Decode(setting.Content)
		if err != nil {
			return job.Progress{}, err
		}
		w := &walk{setting: setting, rules: rules, bucket: bucket}
		visit := func(ctx context.Context, s *job.Slice, objects []fs.Listed) (job.Counts, error) {
			return e.expireSome(ctx, s, w, objects)
		}
		return e.FS.StepOf(fs.ObjectWalk{Wants: rules.mayReach, Visit: visit})(ctx, s, cursor)
	}
}

func (e *Expirer) expireSome(ctx context.Context, s *job.Slice, w *walk, objects []fs.Listed) (job.Counts, error) {
	counts := job.Counts{Items: int64(len(objects))}
	objects = slices.DeleteFunc(objects, func(listed fs.Listed) bool {
		return !slices.ContainsFunc(w.rules, func(r Rule) bool { return r.mayExpire(listed.Key, listed.Object, e.Now()) })
	})
	return counts, job.Each(ctx, s, objects, job.ChangeCost, func(listed fs.Listed) error {
		// The walk goes on. If it began again, a key that always fails would shield all that follow it.
		if err := e.expire(ctx, w, listed.Key); err != nil && ctx.Err() == nil {
			e.fail(w, err)
		}
		return context.Cause(ctx)
	})
}

// unlessOvertaken drops the errors that only say that somebody has changed something.
func unlessOvertaken(err error) error {
	for _, expected := range []error{fs.ErrChanged, fs.ErrNotFound, fs.ErrNoBucket, fs.ErrStale, fs.ErrThroughLink, fs.ErrNotAnObject, fs.ErrTooOld, job.ErrCancelled} {
		if errors.Is(err, expected) {
			return nil
		}
	}
	return err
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
