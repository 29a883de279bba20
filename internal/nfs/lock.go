package nfs

import (
	"context"

	"shoal/internal/nfs/rpc"
)

// The lock manager, NLM.
const (
	lockProgram, lockVersion = 100021, 4

	lockNull    = 0
	lockTest    = 1
	lockAcquire = 2
	lockCancel  = 3
	lockRelease = 4

	lockGranted, lockNoneAvailable = 0, 2
	maxLockCookie                  = 1024
)

// refuseLocks is a lock manager that has no locks to give, as front-ends keep no
// state. It makes flock and fcntl fail with ENOLCK on a mount without "nolock".
// With no lock manager at all, Linux waits for one for ever.
func refuseLocks(_ context.Context, c *rpc.Call) error {
	var outcome uint32
	switch c.Procedure {
	case lockNull:
		return nil
	case lockTest, lockAcquire:
		outcome = lockNoneAvailable
	case lockCancel, lockRelease:
		outcome = lockGranted
	default:
		return rpc.ErrNoProcedure
	}
	c.Reply.Opaque(c.Args.Opaque(maxLockCookie))
	c.Reply.Uint32(outcome)
	return c.Args.Err()
}
