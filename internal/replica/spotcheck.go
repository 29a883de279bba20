package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
)

// spotChecks is how many packs are looked for, of each of three sorts.
const spotChecks = 16

// spotCheck fails with ErrDamaged if it finds that a copy has lost a pack.
//
// A run reads no old data, and so would go on building on a copy whose packs have gone, as when the bucket has a lifecycle
// rule. Looking for them all would cost by the project's size. So it takes the oldest packs of data, some others, and some of
// the index's. The choice goes by the copy's number, so a run that is repeated meets the same damage.
func (m *manifest) spotCheck(ctx context.Context, store Store) error {
	x, err := m.openIndex(store, 0)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(m.Number, 0))
	var packs []packID
	for p, nodes := range m.NodePacks {
		if nodes > 0 {
			packs = append(packs, p)
		}
	}
	slices.SortFunc(packs, func(a, b packID) int { return cmp.Compare(a.random, b.random) })
	random.Shuffle(len(packs), func(i, j int) { packs[i], packs[j] = packs[j], packs[i] })
	packs = packs[:min(len(packs), spotChecks)]

	somewhere := packID{random.Uint64N(max(m.Number, 1)) + 1, random.Uint64()}
	for _, from := range []string{livePacks, packKey(livePacks, somewhere)} {
		found, err := x.scan(ctx, from, after(livePacks), spotChecks)
		if err != nil {
			return err
		}
		for _, r := range found {
			packs = append(packs, packOfKey(r.key))
		}
	}
	return each(ctx, packs, maxRequests, func(ctx context.Context, p packID) error {
		first, err := store.Get(ctx, p.key(), 0, 1)
		if errors.Is(err, ErrNoKey) || (err == nil && len(first) == 0) {
			return &damagedBlob{blob{pack: p}, true}
		}
		return err
	})
}
