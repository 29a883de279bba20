package s3

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"shoal/internal/fs"
)

// preconditions are the four of RFC 9110, as the request spells them.
type preconditions struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

func (r *request) preconditions() preconditions {
	return preconditions{r.header("If-Match"), r.header("If-None-Match"), r.header("If-Modified-Since"), r.header("If-Unmodified-Since")}
}

func (r *request) sourcePreconditions() preconditions {
	const prefix = copySourceHeader + "-If-"
	return preconditions{r.header(prefix + "Match"), r.header(prefix + "None-Match"), r.header(prefix + "Modified-Since"), r.header(prefix + "Unmodified-Since")}
}

// check judges a read. In each pair, a condition on the ETag overrides one on the time.
func (p preconditions) check(o *fs.Object, t tag) error {
	if p.match != "" {
		if !matches(p.match, t) {
			return errPreconditionFailed
		}
	} else if since, ok := parseDate(p.unmodifiedSince); ok && lastModified(o).After(since) {
		return errPreconditionFailed
	}
	if p.noneMatch != "" {
		if matchesWeakly(p.noneMatch, t) {
			return errNotModified
		}
	} else if since, ok := parseDate(p.modifiedSince); ok && !lastModified(o).After(since) {
		return errNotModified
	}
	return nil
}

// require is check where "not modified" is no answer: for a write, or the source of a copy.
func (p preconditions) require(o *fs.Object) error {
	if p.check(o, tagOf(o)) != nil {
		return errPreconditionFailed
	}
	return nil
}

// writeCondition returns what the request demands of the object that it replaces, or nil.
func (r *request) writeCondition() fs.Condition {
	p := r.preconditions()
	if p == (preconditions{}) {
		return nil
	}
	return func(current *fs.Object) error {
		switch {
		case current != nil:
			return p.require(current)
		case p.match != "":
			return fs.ErrNotFound
		}
		return nil
	}
}

// checkConditionNow judges the start of an upload, with which minio-go sends the conditions of its completion.
// The start replaces nothing, so this need not be atomic with it.
func (r *request) checkConditionNow() error {
	condition := r.writeCondition()
	if condition == nil {
		return nil
	}
	o, err := r.fs.Head(r.ctx, r.caller, r.bucket, r.key)
	if errors.Is(err, fs.ErrNotFound) {
		return condition(nil)
	}
	if err != nil {
		return err
	}
	if r.caller.IsWriteOnly {
		o.Tag = nil // It must not be able to test guesses at the MD5.
	}
	return condition(&o)
}

// A deleteGuard is what a delete demands of its object. Empty fields demand nothing.
type deleteGuard struct{ ETag, LastModifiedTime, Size string }

// condition fails for a missing key only if it names an ETag, as in S3. So of two
// workers that claim a task by deleting it, just one succeeds.
func (g deleteGuard) condition() fs.Condition {
	if g == (deleteGuard{}) {
		return nil
	}
	return func(o *fs.Object) error {
		if o == nil && g.ETag != "" {
			return fs.ErrNotFound
		}
		if o == nil {
			return nil
		}
		modified, _ := parseDate(g.LastModifiedTime)
		if g.ETag != "" && !matches(g.ETag, tagOf(o)) ||
			g.LastModifiedTime != "" && !modified.Equal(lastModified(o)) ||
			g.Size != "" && g.Size != strconv.FormatInt(o.Size, 10) {
			return errPreconditionFailed
		}
		return nil
	}
}

// matches reports whether a list of ETags includes t's. A weak ETag does not vouch for the bytes, and never matches.
func matches(list string, t tag) bool {
	for etag := range strings.SplitSeq(list, ",") {
		if etag = strings.TrimSpace(etag); etag == "*" || t.hasETag(etag) {
			return true
		}
	}
	return false
}

func matchesWeakly(list string, t tag) bool { return matches(strings.ReplaceAll(list, "W/", ""), t) }

func isETagList(list string) bool {
	for etag := range strings.SplitSeq(list, ",") {
		if strings.Trim(etag, "\" \t\r\n") == "" {
			return false
		}
	}
	return true
}

func isDate(text string) bool {
	_, ok := parseDate(text)
	return ok
}

func isSize(text string) bool {
	_, ok := parseOffset(text)
	return ok
}

func isGiven(text string) bool { return text != "" }

func lastModified(o *fs.Object) time.Time { return o.Changed.Std().UTC().Truncate(time.Second) }

func parseDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	t, err := http.ParseTime(text)
	if err != nil {
		t, err = time.Parse(time.RFC3339, text)
	}
	return t, err == nil
}
