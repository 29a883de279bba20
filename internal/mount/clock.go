package mount

import (
	"time"

	"golang.org/x/sys/unix"
)

// Under a lease the mount answers without asking the cluster, so only its own clock can tell it that the lease has ended.
// A hypervisor can pause a machine and hide that from all its clocks. Others meanwhile wait the lease out, and make their changes.
//
// Invariant: every lease is timed by a leaseClock, by which none lasts at all unless the machine's clock is trusted.
//
// It would be faster to use leases anyway, and have the last request of each system call confirm them.
// But FUSE does not say which is the last. For an open with O_PATH it is a lookup like any other.

// An instant is a time since boot. It counts the time for which the machine has been suspended, which Go's own clock does not.
type instant time.Duration

func currentInstant() instant {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return instant(now.Nano())
}

type leaseClock struct{ isTrusted bool }

// left returns what remains of a term, which counts from before the cluster was asked.
func (c leaseClock) left(start instant, term time.Duration) time.Duration {
	if !c.isTrusted || start == 0 {
		return 0
	}
	return max(term-time.Duration(currentInstant()-start), 0)
}
