package fs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// An upload must not be completed with a part that is known to be lost. That would replace a sound object with
// one that cannot be read, and its client would then discard the source. So while damage is reported or suspected, a
// completion searches its parts. The search of a huge upload can outlast a request. Each part that passes is
// therefore marked with a digest of the reports, and a repetition, through any front-end, goes on with the rest.

const (
	// damageSearchTime is how long one request goes on starting to search more parts.
	damageSearchTime = 5 * time.Second
	// partsSearchedAtOnce is also how many of them every request gets through.
	partsSearchedAtOnce = 16
)

// ErrPartsUnchecked means that a completion must be sent again, to search the rest of its parts for damage.
var ErrPartsUnchecked = errors.New("the upload's parts have not all been checked for damage yet")

// refuseDamagedParts fails with ErrDamaged or ErrPartsUnchecked. While no damage is reported, it reads nothing.
func (f *FS) refuseDamagedParts(ctx context.Context, parts []Part) error {
	mark := f.data.DamageMark()
	if mark == 0 {
		return nil
	}
	ctx = txn.WithoutRequest(ctx)
	deadline := time.Now().Add(f.damageSearchTime)
	unchecked, err := f.partsWithoutMark(ctx, parts, mark)
	if err != nil {
		return err
	}
	for len(unchecked) > 0 {
		batch := unchecked[:min(len(unchecked), partsSearchedAtOnce)]
		if err := parallel.Each(batch, len(batch), func(p Part) error { return f.searchPart(ctx, p, mark) }); err != nil {
			return err
		}
		unchecked = unchecked[len(batch):]
		if len(unchecked) > 0 && time.Now().After(deadline) {
			return ErrPartsUnchecked
		}
	}
	return nil
}

// partsWithoutMark reads the parts' inodes. They keep the mark in the place of a verifier, which only a file has.
func (f *FS) partsWithoutMark(ctx context.Context, parts []Part, mark uint64) (unchecked []Part, _ error) {
	inos := make([]Ino, len(parts))
	for i, p := range parts {
		inos[i] = p.Ino
	}
	inodes, err := readInodes(f.db.View(ctx), inos)
	for i := range inodes {
		if inodes[i].Verifier != mark {
			unchecked = append(unchecked, parts[i])
		}
	}
	return unchecked, translate(err)
}

// searchPart reads what a part has in damaged segments, and marks it if none of that is lost.
func (f *FS) searchPart(ctx context.Context, p Part, mark uint64) error {
	if err := f.searchForDamage(ctx, p); err != nil {
		return fmt.Errorf("part %d: %w", p.Number, err)
	}
	return ignoring(f.rewriteInode(ctx, p.Ino, func(n *schema.Inode) error {
		n.Verifier = mark
		return nil
	}), ErrStale)
}

// refuseDamagedSource keeps a clone from being acked with bytes that are known to be lost, as their copy would not be.
// The range must be pinned. While no damage is reported, it reads nothing.
func (f *FS) refuseDamagedSource(ctx context.Context, source Ino, cut uint64, from, to int64) error {
	if f.data.DamageMark() == 0 {
		return nil
	}
	return f.searchForDamage(txn.WithoutRequest(ctx), rangeAsOf(source, cut, from, to))
}

// searchForDamage fails with ErrDamaged if any bytes of a part, or of the files that it is cloned from, are known to be lost.
func (f *FS) searchForDamage(ctx context.Context, p Part) error {
	probe := f.data.NewDamageProbe()
	// A hint may point at bytes that have been moved.
	return f.visitExtents(txn.Afresh(ctx), p, func(list schema.Extents) error {
		for _, e := range list.Stored() {
			if err := probe.Check(ctx, e.Ref); err != nil {
				return translate(err)
			}
		}
		return nil
	})
}
