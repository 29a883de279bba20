package pool

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/nfsclient"
)

// PickForAppend is Pick, but every mount prefers the same front-end for a file. There the appends queue, and do not race.
// It takes even one that is avoided, since other mounts may judge otherwise, and only there are the parts of a large append kept together.
func (p *Pool) PickForAppend(ctx context.Context, file nfsclient.Handle) (*Link, error) {
	return p.pickBest(ctx, func(link *Link) uint64 { return xxhash.Sum64String(link.address + string(file)) })
}
