// Package lifecycle expires old objects and abandoned uploads, by the rules of their buckets.
//
// Invariant: an object is removed only by a transaction that finds it due under rules
// that still stand. The walk over a bucket merely suggests candidates, so it may be out of
// date, repeated, cut short, or made by two front-ends at once. See fs.Expire.
package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/s3/meta"
)

// ErrInvalid refuses rules. The error that wraps it says why.
var ErrInvalid = errors.New("invalid lifecycle rules")

const (
	day   = 24 * time.Hour
	maxID = 255
)

// A Rule selects objects, and says when they expire.
type Rule struct {
	ID      string
	Enabled bool

	// An object must meet all of these.
	Prefix                  string
	Tags                    []meta.Field
	LargerThan, SmallerThan *int64

	// Objects expire at an age of Days, or else on Date. With neither, they do not.
	Days int
	Date time.Time
	// UploadDays, if not 0, is the age at which uploads under Prefix are aborted.
	UploadDays int
}

// ExpiresObjects reports whether the rule is about more than uploads.
func (r Rule) ExpiresObjects() bool { return r.Days > 0 || !r.Date.IsZero() }

func (r Rule) check() error {
	var flaw string
	switch hasSize := r.LargerThan != nil || r.SmallerThan != nil; {
	case len(r.ID) > maxID:
		flaw = fmt.Sprintf("its ID is longer than %d bytes", maxID)
	case !r.ExpiresObjects() && r.UploadDays == 0:
		flaw = "it needs an Expiration, or AbortIncompleteMultipartUpload"
	case !r.Date.Equal(r.Date.Truncate(day)):
		flaw = "its Date must be at midnight, UTC"
	case r.UploadDays > 0 && (hasSize || len(r.Tags) > 0):
		flaw = "uploads can be selected only by prefix"
	case r.LargerThan != nil && *r.LargerThan < 0, r.SmallerThan != nil && *r.SmallerThan <= 0:
		flaw = "it has a size that is too small"
	default:
		return nil
	}
	return fmt.Errorf("%w: rule %.40q: %s", ErrInvalid, r.ID, flaw)
}

// agedAt counts as S3 does: up to the first midnight, UTC, after the days are over.
func agedAt(since fs.Time, days int) time.Time {
	return since.Std().Truncate(day).UTC().AddDate(0, 0, days+1)
}

func hasAged(since fs.Time, days int, now time.Time) bool { return !now.Before(agedAt(since, days)) }

// lastChange is when an object's age starts. Mtime alone will not do: a file that cp -p or tar has only just
// restored has an old one. Nor will Ctime, if a directory of old files has only just been renamed under a rule.
func lastChange(o fs.Object) fs.Time { return max(o.Mtime, o.Ctime, o.Changed) }

// mayExpire is expires without the tags, which a listing does not give.
func (r Rule) mayExpire(key string, o fs.Object, now time.Time) bool {
	switch {
	case !r.Enabled || o.Kind != fs.Regular || o.IsInSnapshot() || !strings.HasPrefix(key, r.Prefix):
		return false
	case r.LargerThan != nil && o.Size <= *r.LargerThan, r.SmallerThan != nil && o.Size >= *r.SmallerThan:
		return false
	case r.Days > 0:
		return hasAged(lastChange(o), r.Days, now)
	}
	return r.ExpiresObjects() && !now.Before(r.Date)
}

func (r Rule) expires(key string, o fs.Object, now time.Time) bool {
	_, tags := meta.Decode(o.Meta)
	isMissing := func(wanted meta.Field) bool { return !slices.Contains(tags, wanted) }
	return r.mayExpire(key, o, now) && !slices.ContainsFunc(r.Tags, isMissing)
}

func (r Rule) aborts(u fs.Upload, now time.Time) bool {
	return r.Enabled && r.UploadDays > 0 && strings.HasPrefix(u.Key, r.Prefix) && hasAged(u.Started, r.UploadDays, now)
}

// Rules are those of one bucket. They are one record, so that they change atomically:
//
//	| version | count | rule... |
//	rule  | id | enabled | prefix | tags | larger than | smaller than | days | date | upload days |
//
// A size that is not given is -1, and a date is in Unix seconds, or 0.
type Rules []Rule

const version = 1

// Encode checks the rules too.
func (rules Rules) Encode() ([]byte, error) {
	w := codec.Writer{version}.Uint(uint64(len(rules)))
	for i, r := range rules {
		if err := r.check(); err != nil {
			return nil, err
		}
		if r.ID != "" && slices.ContainsFunc(rules[:i], func(other Rule) bool { return other.ID == r.ID }) {
			return nil, fmt.Errorf("%w: two have the ID %q", ErrInvalid, r.ID)
		}
		w = r.append(w)
		if len(w) > fs.MaxSetting {
			return nil, fmt.Errorf("%w: they take more than %d bytes; use fewer, or shorter IDs", ErrInvalid, fs.MaxSetting)
		}
	}
	return w, nil
}

func (r Rule) append(w codec.Writer) codec.Writer {
	var enabled byte
	if r.Enabled {
		enabled = 1
	}
	w = w.String(r.ID).Byte(enabled).String(r.Prefix).Bytes(meta.Encode(nil, r.Tags))
	for _, size := range []*int64{r.LargerThan, r.SmallerThan} {
		if size == nil {
			w = w.Int(-1)
		} else {
			w = w.Int(*size)
		}
	}
	var date int64
	if !r.Date.IsZero() {
		date = r.Date.Unix()
	}
	return w.Int(int64(r.Days)).Int(date).Int(int64(r.UploadDays))
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (rules Rules, _ error) {
	r := codec.NewReader(encoded)
	r.Require(r.Byte() == version)
	for range r.Count() {
		rules = append(rules, readRule(&r))
	}
	if err := r.End(); err != nil {
		return nil, fmt.Errorf("%w: lifecycle rules: %w", fs.ErrDamaged, err)
	}
	return rules, nil
}

func readRule(r *codec.Reader) Rule {
	rule := Rule{ID: string(r.Bytes()), Enabled: r.Byte() == 1, Prefix: string(r.Bytes())}
	_, rule.Tags = meta.Decode(r.Bytes())
	if size := r.Int(); size >= 0 {
		rule.LargerThan = &size
	}
	if size := r.Int(); size >= 0 {
		rule.SmallerThan = &size
	}
	rule.Days = int(r.Int())
	if date := r.Int(); date != 0 {
		rule.Date = time.Unix(date, 0).UTC()
	}
	rule.UploadDays = int(r.Int())
	return rule
}

// mayReach reports whether an object with the given key may expire, or if that ends with a slash, any below it.
func (rules Rules) mayReach(key string) bool {
	return slices.ContainsFunc(rules, func(r Rule) bool {
		leadsToPrefix := strings.HasSuffix(key, "/") && strings.HasPrefix(r.Prefix, key)
		return r.expiresAny() && (leadsToPrefix || strings.HasPrefix(key, r.Prefix))
	})
}

func (r Rule) expiresAny() bool { return r.Enabled && r.ExpiresObjects() }
