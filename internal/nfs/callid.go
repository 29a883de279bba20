package nfs

import (
	"encoding/binary"
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/nfs/rpc"
	"shoal/internal/nfs/xdr"
)

// operationID is the same for a call and its retransmissions, to any front-end. Those come from another
// port, and perhaps through another balancer. Clients that share an address differ in their machine
// name, in the tags of their handles, or in their xids, which start at random.
//
// The PROXY header need not be trusted here: an id gives no rights, and its sender could choose the rest of it too.
func (r *request) operationID(args []byte) uint64 { return hashCall(r.Call, r.sender(), args) }

func (r *request) sender() netip.Addr {
	if r.Relayed.From.IsValid() {
		return r.Relayed.From
	}
	return r.Peer.Addr()
}

func hashCall(c *rpc.Call, sender netip.Addr, args []byte) uint64 {
	var (
		hash xxhash.Digest
		who  = &c.Credential
		addr = sender.As16()
		head = append(make([]byte, 0, 64), addr[:]...)
	)
	for _, v := range [...]uint32{c.XID, c.Procedure, who.UID, who.GID, uint32(len(who.Machine))} {
		head = binary.BigEndian.AppendUint32(head, v)
	}
	hash.Reset()
	hash.Write(head)
	hash.Write(who.Machine)
	if c.Procedure == procWrite {
		// A native mount asks for a stable or conditional write when it sends an unstable one again.
		d := xdr.NewDecoder(args)
		d.Opaque(maxHandle)
		decodeRange(&d)
		hash.Write(args[:len(args)-len(d.Rest())])
		decodeStability(&d)
		args = d.Rest()
	}
	hash.Write(args)
	return max(hash.Sum64(), 1)
}
