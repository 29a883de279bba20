package lifecycle

import (
	"time"

	"shoal/internal/fs"
)

// Expiry returns when an object will be due if it is left as it is, and the ID of the rule.
// The time is zero if no rule selects the object.
func (rules Rules) Expiry(key string, o fs.Object) (due time.Time, id string) {
	return rules.earliest(func(r Rule) (time.Time, bool) {
		at := r.Date
		if r.Days > 0 {
			at = agedAt(lastChange(o), r.Days)
		}
		return at, r.expires(key, o, at)
	})
}

// UploadExpiry is Expiry for an upload. No rule keeps one beyond fs.UploadLifetime.
func (rules Rules) UploadExpiry(u fs.Upload) (due time.Time, id string) {
	return rules.earliest(func(r Rule) (time.Time, bool) {
		at := agedAt(u.Started, r.UploadDays)
		applies := r.aborts(u, at)
		if abandoned := (u.Started + fs.UploadLifetime).Std().UTC(); abandoned.Before(at) {
			at = abandoned
		}
		return at, applies
	})
}

func (rules Rules) earliest(dueBy func(Rule) (_ time.Time, applies bool)) (due time.Time, id string) {
	for _, r := range rules {
		at, applies := dueBy(r)
		if applies && (due.IsZero() || at.Before(due)) {
			due, id = at, r.ID
		}
	}
	return due, id
}
