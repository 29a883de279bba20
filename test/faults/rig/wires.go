package rig

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/clusterfile"
)

// Wires lead from clients to one front-end, and can be made to lose every packet.
// A relay that merely held bytes would not do, since its kernel would go on
// answering keep-alives. But a socket that signs its packets (RFC 2385), while
// its peer does not, is cut off both ways, and needs no privileges.
type Wires struct {
	// SegmentSize, unless it is 0, bounds the packets of later connections. Loopback's are 64 KiB.
	SegmentSize int

	rig   *Rig
	entry clusterfile.Frontend

	mu      sync.Mutex
	sockets []*net.TCPConn // to the front-end
}

// Wires starts relaying to a front-end.
func (r *Rig) Wires(frontend int) *Wires {
	w, fe := &Wires{rig: r}, r.File.Frontends[frontend]
	w.entry.NFS, w.entry.S3 = w.relay(fe.NFS), "http://"+w.relay(strings.TrimPrefix(fe.S3, "http://"))
	return w
}

// Link returns a link that goes over the wires.
func (w *Wires) Link() *Link { return w.rig.linkTo(w.entry, w.rig.ownKey()) }

// Cut loses the packets of the connections made so far.
func (w *Wires) Cut() { w.sign("cut") }

// CutReplies loses only the packets that the front-end sends.
func (w *Wires) CutReplies() {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	w.eachSocket(func(fd int) {
		w.rig.must(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
}

// Mend ends the loss.
func (w *Wires) Mend() {
	w.sign("")
	w.eachSocket(func(fd int) {
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It may have none.
	})
}

// Heal is Mend, and waits until all that the clients sent has been retransmitted, or refused.
func (w *Wires) Heal() {
	w.Mend()
	for _, socket := range w.sockets {
		for unsent := 1; unsent > 0; w.rig.Sleep(10 * time.Millisecond) {
			control(socket, func(fd int) {
				unsent = 0
				if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State != unix.BPF_TCP_CLOSE {
					unsent = int(info.Unacked + info.Notsent_bytes)
				}
			})
		}
	}
}

func (w *Wires) sign(key string) {
	signature := unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: unix.AF_INET}, Keylen: uint16(len(key))}
	copy(signature.Addr.Data[2:], net.IPv4(127, 0, 0, 1).To4()) // after the port
	copy(signature.Key[:], key)
	w.eachSocket(func(fd int) {
		if err := unix.SetsockoptTCPMD5Sig(fd, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature); err != nil && key != "" {
			w.rig.cancel()
			w.rig.t.Skipf("this kernel cannot sign TCP packets: %v", err)
		}
	})
}

func (w *Wires) eachSocket(use func(fd int)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, socket := range w.sockets {
		control(socket, use)
	}
}

func (w *Wires) limitSegments(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, w.SegmentSize) })
}

func control(socket *net.TCPConn, use func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// relay returns an address that leads to the given one.
func (w *Wires) relay(to string) string {
	ctx := w.rig.t.Context()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.rig.must(err)
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			conn, err := (&net.Dialer{Control: w.limitSegments}).Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			far := conn.(*net.TCPConn)
			context.AfterFunc(ctx, func() { far.Close() })
			w.mu.Lock()
			w.sockets = append(w.sockets, far)
			w.mu.Unlock()
			go func() { io.Copy(far, near); far.CloseWrite() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
	return listener.Addr().String()
}
