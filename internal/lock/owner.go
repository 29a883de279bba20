package lock

import (
	"context"
	"hash/crc32"
	"net/netip"
)

// An Origin is what an NLM call shows of its sender, beyond an address and a host name.
type Origin struct {
	// Way has the addresses by which the call came. The last is the one that the client called.
	Way []netip.Addr
	// Connection numbers the call's connection in this process.
	Connection uint64
	XID        uint32
	// CountsXIDs says that the client numbers its calls as Linux does: see sender.go.
	CountsXIDs bool
}

func (o Origin) wayChecksum() (sum uint32) {
	for _, address := range o.Way {
		sum = crc32.Update(sum, crc32.IEEETable, address.Unmap().AsSlice())
	}
	return sum
}

// within returns the owner that has o's number in a series of numbers. NLM's take only the lower half.
func (o Owner) within(series uint32) Owner {
	o.Number |= uint64(series) << 32
	return o
}

func (o Owner) series() uint32 { return uint32(o.Number >> 32) }

// OwnerOf returns the owner that an NLM client means by want.Owner.
//
// Linux numbers its owners from 0 on each machine, and for each server address that it has
// mounted. Two processes would hold a lock together if those series of numbers were confused.
// So a series is named by its sender, or failing that by the addresses of its calls.
func (m *Manager) OwnerOf(ctx context.Context, want Lock, from Origin) (Owner, error) {
	numberings := []Owner{want.Owner}
	if len(from.Way) > 0 {
		numberings = append(numberings, want.Owner.within(from.wayChecksum()))
	}
	sender, err := m.FollowSender(ctx, want, from)
	if err != nil {
		return Owner{}, err
	}
	if sender != 0 {
		numberings = append(numberings, want.Owner.within(sender))
	}

	// Whoever took a lock before a feature was enabled keeps its number until it has released it.
	newest := len(numberings) - 1
	view := m.db.View(ctx)
	for _, earlier := range numberings[:newest] {
		held, err := view.Get(holdingKey(want.File, earlier))
		if held != nil || err != nil {
			return earlier, err
		}
	}
	return numberings[newest], nil
}
