package pool

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/nfsclient"
)

// PickForAppend is Pick, but every mount prefers the same front-end for a file. There the appends queue, and do not race.
// A part of a large append goes there even if that is avoided, since other mounts may judge otherwise, and only there are parts kept together.
func (p *Pool) PickForAppend(ctx context.Context, file nfsclient.Handle, isPart bool) (*Link, error) {
	return p.pickBest(ctx, func(link *Link, _ uint64) uint64 {
		if !isPart && link.isAvoided() {
			return 0
		}
		return xxhash.Sum64String(link.address + string(file))
	})
}

// NoteLoneAppend is for an append that has just been answered, and cannot have waited for another mount's. Only the time of those counts against a link.
func (l *Link) NoteLoneAppend(began time.Time) { l.noteAnswer(&l.writes, began) }
