package floating

import (
	"bytes"
	"cmp"
	"context"
	"net/netip"
	"slices"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	flowSize     = 8
	flowsPerPart = (txn.MaxValue - 1) / flowSize
	// maxFlows bounds the connections recorded for one address. The clients of
	// any others find out about a move by their own time-outs.
	maxFlows = 48 * flowsPerPart
)

// A flow names a TCP connection to a floating address.
type flow struct {
	client netip.AddrPort
	port   uint16
}

// union returns the flows of all the lists, in order.
func union(lists ...[]flow) []flow {
	flows := slices.Concat(lists...)
	slices.SortFunc(flows, func(a, b flow) int { return cmp.Or(cmp.Compare(a.port, b.port), a.client.Compare(b.client)) })
	flows = slices.Compact(flows)
	return flows[:min(len(flows), maxFlows)]
}

func flowsPrefix(addr netip.Addr) []byte { return key(flowsKind, addr.AsSlice()...) }

func readFlows(ctx context.Context, db *txn.DB, addr netip.Addr) (flows []flow, _ error) {
	prefix := flowsPrefix(addr)
	err := db.Scan(ctx, prefix, keyspace.End(prefix), func(_, value []byte) bool {
		for b := value[1:]; value[0] == formatVersion && len(b) >= flowSize; b = b[flowSize:] {
			flows = append(flows, flow{netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), be.Uint16(b[4:])), be.Uint16(b[6:])})
		}
		return true
	})
	return flows, err
}

// writeFlows replaces the flows of an address, provided that its claim is still c.
func (c claim) writeFlows(ctx context.Context, db *txn.DB, flows []flow) error {
	return db.Run(ctx, func(tx *txn.Tx) error {
		if !bytes.Equal(tx.Get(claimKey(c.addr)), claimValue(c.holder)) {
			return errMoved
		}
		putFlows(tx, c.addr, flows)
		return nil
	})
}

// putFlows writes the parts that differ, and deletes those that are left over.
func putFlows(tx *txn.Tx, addr netip.Addr, flows []flow) {
	for part := byte(0); ; part++ {
		var value []byte
		if n := min(len(flows), flowsPerPart); n > 0 {
			value, flows = encodeFlows(flows[:n]), flows[n:]
		}
		key := append(flowsPrefix(addr), part)
		if !bytes.Equal(tx.Get(key), value) {
			tx.Put(key, value)
		} else if value == nil {
			return
		}
	}
}

func encodeFlows(flows []flow) []byte {
	b := []byte{formatVersion}
	for _, f := range flows {
		b = append(b, f.client.Addr().AsSlice()...)
		b = be.AppendUint16(be.AppendUint16(b, f.client.Port()), f.port)
	}
	return b
}
