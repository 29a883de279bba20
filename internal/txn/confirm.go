package txn

import (
	"bytes"
	"slices"

	"shoal/internal/tree"
)

// confirmReads checks a transaction that writes nothing. If each value is the
// same now as when it was read, then all of them held at once in between.
//
// Values do not repeat, but absence does: a record may have come and gone. It is
// then known to be absent only at the instant of its check. So all such records must
// have been seen at one instant, and a second pass must show that the rest held
// from before that instant until after it.
func (tx *Tx) confirmReads() error {
	checks := tx.watches
	for i := range tx.items {
		if it := &tx.items[i]; it.read {
			checks = append(checks, watch{key: it.key, holds: func(now []byte) bool { return bytes.Equal(now, it.seen.value) }})
		}
	}
	doubted, err := tx.confirm(checks, firstPass)
	if len(doubted) == 0 {
		return err
	}
	tx.outdate()
	rest := slices.DeleteFunc(slices.Clone(checks), func(c watch) bool { return doubted.has(c.key) })
	_, err = tx.confirm(rest, secondPass)
	return err
}

// A pass says why checks are being confirmed.
type pass uint8

const (
	// beforeCommit is for watches, each of which need only hold at some moment.
	beforeCommit pass = iota
	// firstPass and secondPass are those of confirmReads.
	firstPass
	secondPass
)

// An absence is that of a record which may have come and gone.
type absence struct {
	key  []byte
	leaf tree.Leaf // in which it was seen
	// isLater says that it was seen past an intent, at a later instant than the leaf.
	isLater bool
}

// absences were all seen at one instant.
type absences []absence

func (all absences) has(key []byte) bool {
	return slices.ContainsFunc(all, func(a absence) bool { return bytes.Equal(a.key, key) })
}

// coincideWith reports whether a was seen at that instant too.
func (all absences) coincideWith(a absence) bool {
	if len(all) == 0 || all.has(a.key) {
		return true
	}
	return !a.isLater && !all[0].isLater && a.leaf.Is(all[0].leaf)
}

// confirm evaluates checks at a time after every leaf was first got. A first pass
// that succeeds returns the records that may have come and gone.
func (tx *Tx) confirm(checks []watch, p pass) (doubted absences, _ error) {
	if err := tx.holdLeavesOf(checks); err != nil {
		return nil, err
	}
	// One leaf is consistent in itself, so any read of it during Run will do.
	// But an intent may have been decided after every leaf was read.
	alone, settled := p == firstPass, true
	for _, c := range checks {
		alone = alone && tx.Together(checks[0].key, c.key)
		held := tx.leaf(c.key)
		if held == nil {
			return nil, tx.failure
		}
		settled = settled && !isIntent(held.Get(c.key))
	}
	stale, past := make([][]byte, 0, len(tx.leaves)), make([]tree.Leaf, 0, len(tx.leaves))
	for _, c := range checks {
		held := tx.leaf(c.key)
		current := settled && (held.latest || alone && held.fresh)
		if !current && !slices.ContainsFunc(stale, held.Covers) {
			stale, past = append(stale, c.key), append(past, held.Leaf)
		}
	}
	knownCommitted := tx.seenCommitted
	reread, err := tx.db.tree.Reread(tx.ctx, stale, past)
	if err != nil {
		return nil, err
	}
	// The one leaf may have been split since its hint was taken. That must be known
	// before the first check, or its record could come and go unnoticed.
	if alone && len(reread) > 0 {
		alone = !slices.ContainsFunc(checks, func(c watch) bool { return !reread[0].Covers(c.key) })
	}

	unchanged := true
	// Seeing past an intent may take a later read. The checks of one record must all be
	// shown the same value, or together they could pass although no value satisfies them all.
	var pastIntents map[string]sighting
	for _, c := range checks {
		i := slices.IndexFunc(reread, func(l tree.Leaf) bool { return l.Covers(c.key) })
		first := tx.leaf(c.key).Leaf
		leaf := first
		switch {
		case !slices.ContainsFunc(stale, first.Covers):
			// It is current. A leaf that is read for another check may have absorbed
			// it, but must not show the record's later checks another value.
		case i >= 0:
			leaf = reread[i]
		default: // It has been split.
			if leaf, err = tx.db.tree.Read(tx.ctx, c.key); err != nil {
				return nil, err
			}
			reread = append(reread, leaf)
		}
		seen, isKnown := pastIntents[string(c.key)]
		if !isKnown {
			if seen, err = tx.sight(c.key, leaf, knownCommitted); err != nil {
				return nil, err
			}
			if isIntent(leaf.Get(c.key)) {
				if pastIntents == nil {
					pastIntents = map[string]sighting{}
				}
				pastIntents[string(c.key)] = seen
			}
		}
		if unchanged = tx.check(c, seen.record); !unchanged {
			break
		}
		isAbsent := p != beforeCommit && seen.value == nil && !c.retired
		leafHasChanged := !alone && !leaf.Is(first)
		if isAbsent && (leafHasChanged || seen.isLater) {
			a := absence{c.key, leaf, seen.isLater}
			if unchanged = p == firstPass && doubted.coincideWith(a); !unchanged {
				break
			}
			doubted = append(doubted, a)
		}
	}
	if unchanged {
		return doubted, nil
	}
	// If just one leaf has changed, it was read after the others were got. The next
	// attempt need check only those, so a record that never rests can still be read.
	var changed []tree.Leaf
	for _, leaf := range reread {
		if slices.ContainsFunc(past, leaf.Is) {
			tx.hold(heldLeaf{leaf, true, false})
		} else {
			changed = append(changed, leaf)
		}
	}
	for _, leaf := range changed {
		tx.hold(heldLeaf{leaf, true, len(changed) == 1})
	}
	return nil, errRetry
}
