package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lifecycle"
	"shoal/internal/s3/sigv4"
)

// rulesMaxAge is how long answers go by the lifecycle rules that were last read. To read them for
// every GET would cost it a round trip. Expiry itself never goes by these copies.
const rulesMaxAge = time.Second

// A rulesCache holds the rules of the buckets that have been used lately.
type rulesCache struct{ current atomic.Pointer[recentRules] }

type recentRules struct {
	since    time.Time
	byBucket sync.Map // of lifecycle.Rules
}

func (c *rulesCache) clear() { c.current.Store(nil) }

// lifecycleRules returns the rules of the request's bucket. The request has succeeded
// by now, so it does without them if they cannot be read.
func (r *request) lifecycleRules() lifecycle.Rules {
	recent := r.rules.current.Load()
	if recent == nil || time.Since(recent.since) > rulesMaxAge {
		recent = &recentRules{since: time.Now()}
		r.rules.current.Store(recent)
	}
	if rules, ok := recent.byBucket.Load(r.bucket); ok {
		return rules.(lifecycle.Rules)
	}
	var rules lifecycle.Rules
	if encoded, err := r.fs.Setting(r.ctx, fs.Caller{}, r.bucket, fs.Lifecycle); err == nil && len(encoded) > 0 {
		rules, _ = lifecycle.Decode(encoded)
	}
	recent.byBucket.Store(r.bucket, rules)
	return rules
}

// setExpiration says when a rule will delete the object under the request's key, if one will.
func (r *request) setExpiration(o fs.Object) {
	if due, rule := r.lifecycleRules().Expiry(cmp.Or(o.OwnKey, r.key), o); !due.IsZero() {
		id := sigv4.AppendEscaped(nil, rule, false)
		r.set("X-Amz-Expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, due.Format(http.TimeFormat), id))
	}
}

// setAbortDate is setExpiration for an upload.
func (r *request) setAbortDate(u fs.Upload) {
	if due, rule := r.lifecycleRules().UploadExpiry(u); !due.IsZero() {
		r.set("X-Amz-Abort-Date", due.Format(http.TimeFormat))
		r.set("X-Amz-Abort-Rule-Id", rule)
	}
}
