package pool

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/nfsclient"
)

// buildTrust is how long it is assumed that no other build has taken a front-end's address.
const buildTrust = time.Second

// A build is what a link has last learnt of its front-end's.
type build struct {
	knowsAppends bool
	askedAt      time.Time
}

// PickForAppend is Pick, but every mount prefers the same front-end for a file. There the appends
// queue, and do not race. It picks one that is too old to choose their offsets only if all are.
func (p *Pool) PickForAppend(ctx context.Context, file nfsclient.Handle) (_ *Link, knowsAppends bool, _ error) {
	scoreOf := func(link *Link) uint64 { return xxhash.Sum64String(link.address + string(file)) }
	for {
		best, err := p.pickBest(ctx, scoreOf)
		if err != nil {
			return nil, false, err
		}
		if best.knewAppendsLately(ctx) {
			return best, true, nil
		}
		links, _ := p.current()
		links = slices.Clone(links)
		slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(scoreOf(b), scoreOf(a)) })
		for _, link := range links {
			if link.knewAppendsLately(ctx) {
				return link, true, nil
			}
		}
		if best.Err() == nil {
			return best, false, ctx.Err()
		}
	}
}

func (l *Link) knewAppendsLately(ctx context.Context) bool {
	if known := l.build.Load(); known != nil && time.Since(known.askedAt) < buildTrust {
		return known.knowsAppends
	}
	knows, _ := l.KnowsAppends(ctx) // It fails only if the link or ctx has ended.
	return knows
}

// KnowsAppends asks whether the front-end is new enough to choose the offset of an append. No call tells
// that, but those that are also answer GetAttrs.
func (l *Link) KnowsAppends(ctx context.Context) (bool, error) {
	askedAt := time.Now()
	_, err := l.Client(l.pool.options.Cred).GetAttrs(ctx, l.pool.root, nil)
	if errors.Is(err, nfsclient.ErrBroken) || ctx.Err() != nil {
		return false, err
	}
	_, isOld := errors.AsType[nfsclient.RPCError](err)
	l.build.Store(&build{knowsAppends: !isOld, askedAt: askedAt})
	return !isOld, nil
}
