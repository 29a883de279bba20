package lock

import (
	"context"
	"hash/crc32"
	"net/netip"

	"shoal/internal/cluster"
)

// OwnerAt returns the owner that an NLM client means by want.Owner, in a call that came by way of
// the given addresses. The last is the one that the client called.
//
// Linux numbers its owners from 0 for each server address that it has mounted. Two of its
// processes, on mounts of two addresses, would otherwise be one owner, and hold a lock together.
// So the addresses go into the upper half of the number.
func (m *Manager) OwnerAt(ctx context.Context, want Lock, way ...netip.Addr) (Owner, error) {
	// A front-end of an earlier build may get the UNLOCK, and would miss the lock.
	if !m.session.Map().Has(cluster.NLMOwnersByAddress) {
		return want.Owner, nil
	}
	// Whoever took a lock before the feature was enabled keeps its number until it has released it.
	earlier, err := m.db.Get(ctx, holdingKey(want.File, want.Owner))
	if earlier != nil || err != nil {
		return want.Owner, err
	}
	var sum uint32
	for _, address := range way {
		sum = crc32.Update(sum, crc32.IEEETable, address.Unmap().AsSlice())
	}
	owner := want.Owner
	owner.Number |= uint64(sum) << 32
	return owner, nil
}
