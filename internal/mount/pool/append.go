package pool

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/nfsclient"
)

// PickForAppend is Pick, but every mount prefers the same front-end for a file. There the appends queue, and do not race.
func (p *Pool) PickForAppend(ctx context.Context, file nfsclient.Handle) (*Link, error) {
	return p.pickBest(ctx, func(link *Link) uint64 { return xxhash.Sum64String(link.address + string(file)) })
}
