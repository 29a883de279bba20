package replica

import (
	"cmp"
	"context"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"shoal/internal/access"
	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/history"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

var (
	ErrBusy        = errors.New("another run is copying the project to that URL")
	ErrNoSchedule  = errors.New("the project is not copied to that URL on a schedule")
	errLongSecrets = errors.New("the URL, the endpoint and the keys are too long to be kept")
)

// A Replica is the cluster's record of one project's copies at one URL. It exists while it has a schedule or a runner.
//
//	| Replicas | project (8) | URL |  ->  JSON
type Replica struct {
	Top fs.Ino `json:"top"`
	Target
	// Every is 0 if it has no schedule.
	Every time.Duration `json:"every"`
	Keep  int           `json:"keep"`
	Added time.Time     `json:"added"`
	// Keys are the access key and its secret, encrypted.
	Keys []byte `json:"keys,omitempty"`

	// Runner is the session that is making a copy, unless that has been evicted.
	Runner cluster.SessionID `json:"runner,omitempty"`
	// Newest is when the snapshot of the last copy was made. Snapshots starts the names of all those.
	Newest    time.Time `json:"newest,omitzero"`
	Snapshots string    `json:"snapshots,omitempty"`
	// Failure is why the last run has failed, if it has, and FailedAt when.
	Failure  string    `json:"failure,omitempty"`
	FailedAt time.Time `json:"failed_at,omitzero"`
}

const (
	// maxFailure bounds Replica.Failure, and roomForRuns all that runs add to a record.
	maxFailure, roomForRuns = 300, 600
	// leastLag is how late a copy may always be.
	leastLag = time.Minute
)

// IsBehind reports whether a whole period has passed without the copy that was due.
func (r *Replica) IsBehind(now time.Time) bool {
	return r.Every > 0 && now.Sub(cmp.Or(r.Newest, r.Added)) > r.Every+max(r.Every, leastLag)
}

func replicaKey(top fs.Ino, url string) []byte {
	return append(codec.Writer{keyspace.Replicas}.Word(uint64(top)), url...)
}

// Schedules returns the replicas that have one.
func Schedules(ctx context.Context, db *txn.DB) (list []Replica, failure error) {
	if !db.Has(cluster.Replicas) {
		return nil, nil
	}
	prefix := []byte{keyspace.Replicas}
	err := db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		var r Replica
		if err := json.Unmarshal(value, &r); err != nil {
			failure = fmt.Errorf("the record of a replica, %q: %w", key, txn.ErrMalformed)
		} else if r.Every > 0 {
			list = append(list, r)
		}
		return true
	})
	return list, cmp.Or(err, failure)
}

// edit changes a replica's record, and returns it. A malformed one counts as none, so that it can be replaced.
func (s Source) edit(ctx context.Context, top fs.Ino, url string, change func(*Replica) error) (r Replica, _ error) {
	if !s.DB.Has(cluster.Replicas) {
		return r, ErrNoFeature
	}
	key := replicaKey(top, url)
	err := s.DB.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		r = Replica{}
		if json.Unmarshal(tx.Get(key), &r) != nil {
			r = Replica{Top: top, Target: Target{URL: url}}
		}
		if err := change(&r); err != nil {
			return err
		}
		value, err := json.Marshal(r)
		if len(value) > txn.MaxValue {
			return errLongSecrets
		}
		if r.Every == 0 && r.Runner == 0 {
			value = nil
		}
		tx.Put(key, value)
		return err
	})
	return r, err
}

func sealerOf(clusterKey []byte) cipher.AEAD {
	return access.NewSealer(clusterKey, "shoal replica secrets")
}

// Schedule has the front-ends copy a project every so often, and keep so many copies. It replaces any schedule for that URL.
func (s Source) Schedule(ctx context.Context, clusterKey []byte, top fs.Ino, t Target, store Store, every time.Duration, keep int) error {
	if t.sessionToken != "" {
		return errors.New("a schedule needs keys that do not expire; unset AWS_SESSION_TOKEN")
	}
	// A wrong key or URL is found now, and not by an alert.
	last, _, err := (&run{Source: s, store: store, top: top}).findLast(ctx)
	if err != nil {
		return err
	}
	// Earlier runs may have left a snapshot, which is the schedule's from now on.
	snapshots := cmp.Or(last, &manifest{Series: t.series()}).snapshotPrefix()
	keys := sealerOf(clusterKey).Seal(nil, nil, codec.Writer(nil).String(t.accessKey).String(t.secretKey), []byte(t.Endpoint))
	_, err = s.edit(ctx, top, t.URL, func(r *Replica) error {
		if r.Every == 0 || r.Endpoint != t.Endpoint {
			r.Added, r.Newest = s.Session.Now().UTC(), time.Time{}
		}
		r.Target, r.Every, r.Keep, r.Keys, r.Failure, r.FailedAt = t, every, keep, keys, "", time.Time{}
		if value, _ := json.Marshal(r); len(value) > txn.MaxValue-roomForRuns {
			return errLongSecrets
		}
		r.Snapshots = cmp.Or(r.Snapshots, snapshots)
		return nil
	})
	return err
}

// Unschedule ends a schedule, and deletes the snapshot that was kept for the next copy. The copies stay.
func (s Source) Unschedule(ctx context.Context, top fs.Ino, url string) error {
	was, err := s.edit(ctx, top, url, func(r *Replica) error {
		if r.Every == 0 {
			return ErrNoSchedule
		}
		r.Every, r.Keep, r.Keys = 0, 0, nil
		return nil
	})
	if err != nil || was.Snapshots == "" {
		return err
	}
	return dropSnapshots(ctx, s.FS, top, was.Snapshots, "")
}

// target returns a scheduled replica's, with its secrets.
func (r *Replica) target(clusterKey []byte) (Target, error) {
	keys, err := sealerOf(clusterKey).Open(nil, nil, r.Keys, []byte(r.Endpoint))
	if err != nil {
		return Target{}, errors.New("its keys were stored under another cluster key; run 'shoal replicate add' again")
	}
	t, in := r.Target, codec.NewReader(keys)
	t.accessKey, t.secretKey = string(in.Bytes()), string(in.Bytes())
	return t, in.End()
}

// A run waits so long for the session of one that has just been killed to be evicted.
const runnerPatience, runnerPoll = 20 * time.Second, 250 * time.Millisecond

// isTaken reports whether another session is running a replica.
func (s Source) isTaken(r *Replica) bool {
	return r.Runner != 0 && r.Runner != s.Session.ID() && !s.Session.Map().Evicted(r.Runner)
}

// Run brings the copies in a target's store up to a new snapshot of a project. If o.Keep is 0, that of its
// schedule applies, if it has one. The report has a number once a copy has been made, even if an error follows.
//
// A second run is refused to spare it its work. It is the store that keeps two from both making a copy.
func (s Source) Run(ctx context.Context, top fs.Ino, t Target, store Store, o Options) (Report, error) {
	acquire := func(r *Replica) error {
		if s.isTaken(r) {
			return ErrBusy
		}
		r.Runner = s.Session.ID()
		return nil
	}
	r, err := s.edit(ctx, top, t.URL, acquire)
	for began := time.Now(); errors.Is(err, ErrBusy) && time.Since(began) < runnerPatience; {
		if err = pace.Sleep(ctx, runnerPoll); err == nil {
			r, err = s.edit(ctx, top, t.URL, acquire)
		}
	}
	if err != nil {
		return Report{}, err
	}
	work := &run{Source: s, Options: o, store: store, top: top, newSeries: t.series()}
	if isScheduled := r.Every > 0 && r.Endpoint == t.Endpoint; isScheduled {
		work.Keep = cmp.Or(o.Keep, r.Keep)
		work.onSeries = func(prefix string) error {
			if hasMoved := r.Snapshots != "" && r.Snapshots != prefix; hasMoved {
				if err := dropSnapshots(ctx, s.FS, top, r.Snapshots, ""); err != nil {
					return err
				}
			}
			_, err := s.edit(ctx, top, t.URL, func(r *Replica) error {
				if r.Every == 0 {
					return ErrNoSchedule
				}
				r.Snapshots = prefix
				return nil
			})
			return err
		}
	}
	report, failure := work.run(ctx)
	return report, cmp.Or(failure, s.noteOutcome(top, t, report, failure))
}

// noteOutcome ends a run, even one that has been interrupted.
func (s Source) noteOutcome(top fs.Ino, t Target, report Report, failure error) error {
	ctx, cancel := context.WithTimeout(s.Session.Context(), cleanupPatience)
	defer cancel()
	_, err := s.edit(ctx, top, t.URL, func(r *Replica) error {
		if r.Runner == s.Session.ID() {
			r.Runner = 0
		}
		if r.Endpoint != t.Endpoint {
			return nil
		}
		if report.Number != 0 {
			r.Newest = report.Created
		}
		r.Failure, r.FailedAt = "", time.Time{}
		if failure != nil {
			r.Failure, r.FailedAt = history.Shorten(failure.Error(), maxFailure), s.Session.Now().UTC()
		}
		return nil
	})
	return err
}
