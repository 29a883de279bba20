package arrival

import (
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel's dates are not used across a step of the wall clock of leastStep or more.
const leastStep = time.Millisecond

// enableTimestamps has the kernel date the packets of a listener's connections.
// If that fails, readStamped returns no dates, and requests only look older.
func enableTimestamps(l *net.TCPListener) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	}
}

// readStamped is unix.Read, and also returns when the last packet that it read from arrived, or
// the zero time. The kernel joins packets that wait together, and keeps the latest of their dates.
// No unread byte may be older than floor.
func readStamped(fd int, into []byte, floor time.Time) (n int, arrived time.Time, err error) {
	const stampSize = 16 // seconds and nanoseconds
	var room [64]byte
	control := room[:unix.CmsgSpace(stampSize)]
	n, controlLength, _, _, err := unix.Recvmsg(fd, into, control, 0)
	if err != nil || controlLength < len(control) {
		return n, arrived, err
	}
	header, data, _, malformed := unix.ParseOneSocketControlMessage(control)
	if malformed != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SO_TIMESTAMPNS_NEW {
		return n, arrived, nil
	}
	stamp := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
	// The kernel's date is by the wall clock, and all others here by the monotonic one.
	now := time.Now()
	step := now.Round(0).Sub(floor.Round(0)) - now.Sub(floor)
	if age := now.Sub(stamp); age >= 0 && step.Abs() < leastStep {
		arrived = now.Add(-age)
	}
	return n, arrived, nil
}
