package arrival

import (
	"encoding/binary"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// enableTimestamps has the kernel date the packets of a listener's connections.
// If that fails, readStamped returns no dates, and requests only look older.
func enableTimestamps(l *net.TCPListener) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) })
	}
}

// readStamped is unix.Read, and also returns when the last packet that it read from arrived, or
// the zero time. The kernel joins packets that wait together, and keeps the latest of their dates.
func readStamped(fd int, into []byte) (n int, arrived time.Time, err error) {
	var stamp struct{ Seconds, Nanoseconds int64 }
	control := make([]byte, unix.CmsgSpace(binary.Size(stamp)))
	n, controlLength, _, _, err := unix.Recvmsg(fd, into, control, 0)
	if err != nil || controlLength < len(control) {
		return n, arrived, err
	}
	header, data, _, malformed := unix.ParseOneSocketControlMessage(control)
	if malformed != nil || header.Level != unix.SOL_SOCKET || header.Type != unix.SO_TIMESTAMPNS_NEW {
		return n, arrived, nil
	}
	_, _ = binary.Decode(data, binary.NativeEndian, &stamp) // Its length is known.
	// The kernel's date is by the wall clock, and all others here by the monotonic one.
	now := time.Now()
	if age := now.Sub(time.Unix(stamp.Seconds, stamp.Nanoseconds)); age >= 0 {
		arrived = now.Add(-age)
	}
	return n, arrived, nil
}
