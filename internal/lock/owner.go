package lock

import (
	"context"
	"hash/crc32"
	"net/netip"

	"shoal/internal/cluster"
)

// OwnerAt returns the owner that an NLM client means by want.Owner, in a call to the given address.
//
// Linux numbers its owners from 0 for each server address that it has mounted. Two of its
// processes, on mounts of two addresses, would otherwise be one owner, and hold a lock together.
// So the address goes into the upper half of the number.
func (m *Manager) OwnerAt(ctx context.Context, want Lock, called netip.Addr) (Owner, error) {
	// A front-end of an earlier build may get the UNLOCK, and would miss the lock.
	if !m.session.Map().Has(cluster.NLMOwnersByAddress) {
		return want.Owner, nil
	}
	// Whoever took a lock before the feature was enabled keeps its number until it has released it.
	earlier, err := m.db.Get(ctx, holdingKey(want.File, want.Owner))
	if earlier != nil || err != nil {
		return want.Owner, err
	}
	owner := want.Owner
	owner.Number |= uint64(crc32.ChecksumIEEE(called.Unmap().AsSlice())) << 32
	return owner, nil
}
