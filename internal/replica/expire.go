package replica

import (
	"cmp"
	"context"
	"math"
	"slices"

	"shoal/internal/fs"
)

// tidy deletes the packs that killed runs have left, for each copy up to the newest whose unfinished manifest is still there.
func tidy(ctx context.Context, store Store, newest uint64) error {
	numbers, err := listNumbers(ctx, store, unfinished)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if number > newest {
			break
		}
		// If that copy has gone or is damaged, nothing tells which of its packs are in use.
		if err := ignoring(ignoring(dropUnused(ctx, store, number), ErrNoCopy), ErrDamaged); err != nil {
			return err
		}
		if err := store.Delete(ctx, manifestKey(unfinished, number)); err != nil {
			return err
		}
	}
	return nil
}

// dropUnused deletes the packs that were written for a copy, and that it does not use. No later copy can.
func dropUnused(ctx context.Context, store Store, number uint64) error {
	m, err := readUnlessStray(ctx, store, number)
	if err != nil || m == nil {
		return err
	}
	x, err := m.openIndex(store, 0)
	if err != nil {
		return err
	}
	return dropPacks(ctx, store, packsOf(number), func(p packID) (bool, error) {
		x.forgetBeyond(defaultLimits.MaxHeld)
		inUse, err := x.get(ctx, packKey(livePacks, p))
		return inUse == nil && m.NodePacks[p] == 0, err
	})
}

// readUnlessStray returns a finished manifest, or nil if the next copy relies on another than that.
//
// A frozen run's manifest can arrive after the copy that took its number has expired, and the run may never get to withdraw it.
// The later copies were not made from it, and so may need the very packs that it has no use for.
func readUnlessStray(ctx context.Context, store Store, number uint64) (*manifest, error) {
	m, err := readManifest(ctx, store, finished, number)
	if err != nil {
		return nil, err
	}
	numbers, err := listNumbers(ctx, store, finished)
	later, _ := slices.BinarySearch(numbers, number+1)
	if err != nil || later == len(numbers) {
		return m, err
	}
	next, err := readManifest(ctx, store, finished, numbers[later])
	if err != nil || (next.Base != 0 && next.Base != m.Snapshot) {
		return nil, err
	}
	return m, nil
}

// dropPacks deletes those of the packs under a prefix that are needless. It leaves alone any object that is no pack.
func dropPacks(ctx context.Context, store Store, prefix string, isNeedless func(packID) (bool, error)) error {
	var keys []string
	err := store.List(ctx, prefix, func(key string) error {
		var p packID
		if p.UnmarshalText([]byte(key)) != nil {
			return nil
		}
		isDue, err := isNeedless(p)
		if isDue && err == nil {
			keys = append(keys, key)
		}
		if len(keys) == defaultLimits.Batch {
			err, keys = each(ctx, keys, maxRequests, store.Delete), nil
		}
		return err
	})
	if err != nil {
		return err
	}
	return each(ctx, keys, maxRequests, store.Delete)
}

// expire deletes the oldest copies until so many are left, and returns their number.
//
// A manifest goes before its packs, so that no copy is listed that is not whole. The list of those packs is in the next
// copy, and so outlasts a kill. It is gone through once more before that copy goes in its turn.
func expire(ctx context.Context, store Store, keep int) (expired int, _ error) {
	if keep == 0 {
		return 0, nil
	}
	numbers, err := listNumbers(ctx, store, finished)
	if err != nil || len(numbers) <= keep {
		return 0, err
	}
	return expireAmong(ctx, store, numbers, keep)
}

// Prune is the expiry of a run, without the copy that would come first. So it makes room in a store that is full.
func (s Source) Prune(ctx context.Context, top fs.Ino, store Store, keep int) (expired int, _ error) {
	last, _, err := (&run{Source: s, store: store, top: top}).findLast(ctx)
	if err != nil || last == nil {
		return 0, cmp.Or(err, ErrNoCopy)
	}
	if err := last.spotCheck(ctx, store); err != nil {
		return 0, err // An older copy may be all that is sound.
	}
	numbers, err := listNumbers(ctx, store, finished)
	if err != nil {
		return 0, err
	}
	return expireAmong(ctx, store, numbers, keep)
}

func expireAmong(ctx context.Context, store Store, numbers []uint64, keep int) (expired int, _ error) {
	for i, oldest := range numbers {
		// What a damaged copy should list stays until a full copy is the oldest.
		if err := ignoring(dropDead(ctx, store, oldest), ErrDamaged); err != nil || len(numbers)-i <= keep {
			return i, err
		}
		if err := store.Delete(ctx, manifestKey(finished, oldest)); err != nil {
			return i, err
		}
	}
	return 0, nil
}

// dropDead deletes the packs that only the copies before one have needed.
func dropDead(ctx context.Context, store Store, number uint64) error {
	m, err := readUnlessStray(ctx, store, number)
	if err != nil || m == nil {
		return err
	}
	if m.Base == 0 {
		return dropPacks(ctx, store, packsPrefix, func(p packID) (bool, error) { return p.number < number, nil })
	}
	x, err := m.openIndex(store, 0)
	if err != nil {
		return err
	}
	dead, err := x.scan(ctx, deadPacks, after(deadPacks), math.MaxInt)
	if err != nil {
		return err
	}
	var keys []string
	for _, r := range dead {
		keys = append(keys, packOfKey(r.key).key())
	}
	for p, nodes := range m.NodePacks {
		if nodes == 0 {
			keys = append(keys, p.key())
		}
	}
	slices.Sort(keys)
	return each(ctx, keys, maxRequests, store.Delete)
}
