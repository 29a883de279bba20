package pool

import (
	"errors"
	"time"

	"shoal/internal/nfsclient"
)

// A change is given up once its copies have been refused for refusalLimit, and there have been
// minRefusals of them. A few slow ones are more likely to have waited out a fault of the cluster's.
const (
	refusalLimit = 30 * time.Second
	minRefusals  = 20
)

// ErrAlwaysLate fails a change of which no copy has been accepted.
var ErrAlwaysLate = errors.New("every copy of a change has reached the cluster too late")

// refusals counts the copies of one call that were refused for their age.
type refusals struct {
	count   int
	firstAt time.Time
}

func (r *refusals) add() {
	if r.count == 0 {
		r.firstAt = time.Now()
	}
	r.count++
}

// areHopeless is false for a lock, whose release must get through, and for a change that may have taken effect already.
func (r *refusals) areHopeless(call *nfsclient.Call) bool {
	changesFiles := call.MustHappenOnce() || call.Payload != nil
	if !changesFiles || call.FirstUnanswered != 0 {
		return false
	}
	return r.count >= minRefusals && time.Since(r.firstAt) > refusalLimit
}
