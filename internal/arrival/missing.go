package arrival

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A connection is watched once no byte has come for watchAfter, which is before its first keep-alive.
	watchAfter = 700 * time.Millisecond
	// mostProbes is the most keep-alives that Linux can be told to let go unanswered.
	mostProbes = 127
)

// A missing finds a client that is heard, although bytes that it has sent do not arrive. A path with a
// wrong MTU does that: it loses a request's large packets, and carries keep-alives and their answers.
//
// There are two signs. If a later packet of the request has come, the socket holds it out of order, and
// that is a gap. If none has, the answers to keep-alives still bear the number of the next byte that
// the client will send. The kernel does not show that number, but a sieve can act on it.
type missing struct {
	received uint64 // the kernel's count of bytes at the last look
	// watchedFrom is since when the socket has had a sieve, or would have had if that were possible.
	watchedFrom time.Time
	// wasStalled says that the client was stalled at the last look.
	wasStalled bool
	// gapFrom is a time by which the present gap had opened, or the zero time if there is none.
	gapFrom time.Time
	// wholeAt is the latest time at which the client was heard, and nothing seemed to be missing.
	wholeAt time.Time
}

// A socketState is what a check has found, besides TCP_INFO.
type socketState struct {
	isEmpty bool
	// isQuiet says that it is empty, and that no byte has come for watchAfter.
	isQuiet bool
	hasGap  bool
	// isStalled says that the client's window is closed, and that it has taken nothing since the last check.
	isStalled bool
}

// awaitsWindow reports whether there are bytes that wait for the client to open its window.
func awaitsWindow(info *unix.TCPInfo) bool {
	return info.Snd_wnd == 0 && (info.Unacked > 0 || info.Notsent_bytes > 0)
}

func (m *missing) look(now time.Time, info *unix.TCPInfo, socket socketState) {
	lastData := now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
	heard := later(lastData, now.Add(-time.Duration(info.Last_ack_recv)*time.Millisecond))
	if info.Bytes_received != m.received {
		*m = missing{received: info.Bytes_received}
	}
	if socket.isStalled {
		m.watchedFrom = time.Time{} // The sieve will pass a client that reads, whatever it has lost.
	} else if socket.isQuiet && m.watchedFrom.IsZero() && !m.wasStalled {
		// The check that ends a stall does not count. Acknowledgements pour in while it makes the sieve
		// strict, and the last that got through can be dated after now. It would pass for proof.
		m.watchedFrom = now
	}
	m.wasStalled = socket.isStalled
	if !socket.hasGap {
		m.gapFrom = time.Time{}
	} else if m.gapFrom.IsZero() {
		m.gapFrom = heard
	}

	m.wholeAt = later(m.wholeAt, lastData)
	// A client that was heard before the sieve was there may have had a request lost already.
	passedSieve := !m.watchedFrom.IsZero() && heard.After(m.watchedFrom)
	if passedSieve && !socket.hasGap {
		m.wholeAt = heard
	}
}

// gapAge is for how long, at least, the present gap has been open.
func (m *missing) gapAge(now time.Time) time.Duration {
	if m.gapFrom.IsZero() {
		return 0
	}
	return now.Sub(m.gapFrom)
}

// countPackets reports whether a socket holds any, and how many it has dropped.
// If there is nothing to read, those that it holds came out of order.
func countPackets(fd int) (holdsAny bool, dropped uint32) {
	var counts [unix.SK_MEMINFO_VARS]uint32 // They stay 0 if the call fails.
	length := uint32(unsafe.Sizeof(counts))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&counts)), uintptr(unsafe.Pointer(&length)), 0)
	return counts[unix.SK_MEMINFO_RMEM_ALLOC] > 0, counts[unix.SK_MEMINFO_DROPS]
}

// A sieve is a filter on a quiet socket. It drops the bare acknowledgements of a client that has sent more
// than has arrived. That client then misses its keep-alives, just like one that is cut off.
//
// The filter holds a fixed number, so it is wrong as soon as a byte arrives, and must then be lifted.
// A process that is stopped cannot do that. So the kernel is told not to reset the connection
// for missed keep-alives, and checkPeer does it instead.
//
// Even a running process lifts it a moment late. A client that has not read for long may send a request in
// that moment, and open its window. It says so only once, and the kernel may not ask for two minutes.
// So the sieve of a stalled client passes whatever opens its window. It is strict again once the client has
// taken a byte, or a slow reader would never miss a probe.
//
// There is no sieve after a handshake with a SYN cookie, or if the kernel keeps filters for those
// who have CAP_NET_ADMIN, as recent ones do. A front-end then serves only loopback: see
// ListenAndProbe and CheckFiltering.
type sieve struct {
	isPossible bool
	firstByte  uint32 // the sequence number of the client's first byte
	isSet      bool
	// passesOpenWindow says that it was set for a stalled client.
	passesOpenWindow bool
	dropped          uint32 // the socket's count at the last check
	// hidClient is when it may last have dropped the answer of a client that is within reach.
	hidClient time.Time
}

// CheckFiltering fails if this process may not give its sockets a sieve.
func CheckFiltering() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
}

var errNoSieve = errors.New("the kernel has not kept the connection's SYN")

const synCookiesSetting = "/proc/sys/net/ipv4/tcp_syncookies"

// AlwaysUsesSYNCookies reports whether the kernel makes every connection by a cookie, and not only in a flood.
func AlwaysUsesSYNCookies() bool {
	value, _ := os.ReadFile(synCookiesSetting) // A kernel without cookies has no such file.
	return strings.TrimSpace(string(value)) == "2"
}

// KeepSYNs has the kernel keep the first packet of each of a listener's connections, for newSieve.
// Listen does that too, but too late for the connections that are already waiting.
// A listener for Multipath TCP cannot, so go.mod turns that off.
func KeepSYNs(l *net.TCPListener) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_SAVE_SYN, 1) })
	}
}

func newSieve(fd int) sieve {
	var syn [256]byte
	length := uint32(len(syn))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_SAVED_SYN,
		uintptr(unsafe.Pointer(&syn)), uintptr(unsafe.Pointer(&length)), 0)
	if errno != 0 {
		return sieve{}
	}
	header := tcpHeader(syn[:length])
	if len(header) < sequenceAt+4 {
		return sieve{}
	}
	return sieve{isPossible: true, firstByte: binary.BigEndian.Uint32(header[sequenceAt:]) + 1}
}

// tcpHeader skips a packet's IP header. It returns nil if it cannot.
func tcpHeader(packet []byte) []byte {
	const ipv6Size, nextHeaderAt = 40, 6
	if len(packet) < ipv6Size { // which is also the least that IPv4 and TCP take
		return nil
	}
	version := packet[0] >> 4
	if version == 4 {
		return packet[min(int(packet[0]&0xf)*4, len(packet)):]
	}
	if version == 6 && packet[nextHeaderAt] == unix.IPPROTO_TCP {
		return packet[ipv6Size:]
	}
	return nil
}

// These are places in TCP's header.
const sequenceAt, headerSizeAt, flagsAt, windowAt = 4, 12, 13, 14

// set is for a socket at which so many bytes have arrived.
func (s *sieve) set(fd int, received int64, passesOpenWindow bool) {
	if !s.isPossible || (s.isSet && s.passesOpenWindow == passesOpenWindow) {
		return
	}
	var windowMask uint32
	if passesOpenWindow {
		windowMask = 0xffff
	}
	const finSynOrReset, negative, wholePacket = 0x07, 1 << 31, 1<<32 - 1
	// Each jump that is taken leads to the last instruction.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: windowAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: windowMask, Jt: 13},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: finSynOrReset, Jt: 11},
		// Is there anything after the header?
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: headerSizeAt},
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 4},
		{Code: unix.BPF_ALU | unix.BPF_MUL | unix.BPF_K, K: 4},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_X, Jt: 5},
		// How many bytes are missing?
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: sequenceAt},
		{Code: unix.BPF_ALU | unix.BPF_SUB | unix.BPF_K, K: s.firstByte + uint32(received)},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 0, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: negative, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err == unix.EPERM {
		s.isPossible = false
	}
	if err != nil {
		return
	}
	s.isSet, s.passesOpenWindow = true, passesOpenWindow
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, mostProbes) // Any TCP socket takes it.
}

func (s *sieve) lift(fd int) {
	if !s.isSet {
		return
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It fails only if there is no filter.
	s.isSet = false
	s.hidClient = time.Now()
}

// noteDrops keeps a client whose answers are being dropped from seeming out of reach. Its connection stays
// in doubt, but must not be reset: a client that finds a wrong MTU by itself takes over 6 s to try
// smaller packets, and starts afresh on each connection.
func (s *sieve) noteDrops(dropped uint32, info *unix.TCPInfo) {
	// By then there is a check at every sweep, so the drop is not one from before the silence.
	isLongSilent := time.Duration(info.Last_ack_recv)*time.Millisecond > silenceLimit/2
	if s.isSet && isLongSilent && dropped != s.dropped {
		s.hidClient = time.Now()
	}
	s.dropped = dropped
}

// watch looks for a gap in a quiet socket, and sets its sieve. It lifts that of one with unread bytes.
// It also returns when the sieve may last have hidden the client.
func (c *Conn) watch(info *unix.TCPInfo, isEmpty bool) (socket socketState, hidden time.Time) {
	socket.isEmpty = isEmpty
	socket.isStalled = awaitsWindow(info) && info.Bytes_acked == c.ackedAtCheck
	c.ackedAtCheck = info.Bytes_acked
	_ = c.raw.Control(func(fd uintptr) { // A closed connection needs no dates.
		c.mu.Lock()
		defer c.mu.Unlock()
		// A byte may have come since the poll. If one has since info was taken, its reader lifts the sieve.
		isAllRead := isEmpty && info.Bytes_received == uint64(c.history.position)
		if !isAllRead {
			c.sieve.lift(int(fd))
		} else if time.Duration(info.Last_data_recv)*time.Millisecond >= watchAfter {
			socket.isQuiet = true
			holdsAny, dropped := countPackets(int(fd))
			socket.hasGap = holdsAny
			c.sieve.noteDrops(dropped, info)
			c.sieve.set(int(fd), c.history.position, socket.isStalled)
		}
		hidden = c.sieve.hidClient
	})
	return socket, hidden
}

// liftSieve is for a socket that has bytes which nobody may read for a while, or that is about to be closed.
func (c *Conn) liftSieve() {
	_ = c.raw.Control(func(fd uintptr) { // A closed connection has no sieve.
		c.mu.Lock()
		defer c.mu.Unlock()
		c.sieve.lift(int(fd))
	})
}
