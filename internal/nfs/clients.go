package nfs

import "shoal/internal/nfs/rpc"

// Clients are told apart by the stamps in their credentials.
const (
	// stampResends is that of a client that sends lost writes again before it lets close or fsync return, as shoal mount does.
	stampResends = 0x53485253 // "SHRS"
	// stampOfShoal is that of Shoal's other clients.
	stampOfShoal = 0x5348434C // "SHCL"
)

// seemsToBeLinux reports whether the client seems to be Linux, whose credentials have no stamp.
func seemsToBeLinux(c *rpc.Credential) bool { return c.Stamp == 0 && len(c.Machine) > 0 }

// mayBeClosed is false for a client whose writes may be unstable, since it would have to send those again.
func mayBeClosed(c *rpc.Credential) bool { return c.Stamp != stampResends }

// survivesMove is true for the clients that are known to send their calls again after a reset in the middle of a reply.
func survivesMove(c *rpc.Credential) bool {
	return seemsToBeLinux(c) && string(c.Machine) != "libnfs" || c.Stamp == stampOfShoal || c.Stamp == stampResends
}
