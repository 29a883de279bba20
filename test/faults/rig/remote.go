package rig

import (
	"context"
	"io"
	"net"
	"os"
	"runtime"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// A RemoteMount can be cut off. A mount finds the front-ends by itself, so this one has a
// network namespace of its own, in which each front-end's address leads to a relay.
type RemoteMount struct {
	mounttest.Mount
	cut sync.RWMutex // is locked during a cut
}

// RemoteMount is PrivateMount for one that is to be cut off.
func (r *Rig) RemoteMount(flags ...string) *RemoteMount {
	m := new(RemoteMount)
	// If a step fails, the thread ends with its goroutine, and so is not used in the wrong namespace.
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	r.must(err)
	defer home.Close()
	r.must(unix.Unshare(unix.CLONE_NEWNET))
	loopback, err := netlink.LinkByName("lo")
	r.must(err)
	r.must(netlink.LinkSetUp(loopback))
	for _, frontend := range r.File.Frontends {
		listener, err := net.Listen("tcp", frontend.NFS)
		r.must(err)
		r.t.Cleanup(func() { listener.Close() })
		go m.relay(listener)
	}
	m.Mount = r.PrivateMount(0, flags...)
	r.must(unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
	return m
}

// Cut holds all that the mount sends or is sent, and delivers it when heal is called.
func (m *RemoteMount) Cut(ctx context.Context) (heal func()) {
	m.cut.Lock()
	heal = sync.OnceFunc(m.cut.Unlock)
	context.AfterFunc(ctx, heal)
	return heal
}

func (m *RemoteMount) relay(listener net.Listener) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				return
			}
			go func() {
				defer far.Close()
				io.Copy(far, heldReader{near, &m.cut})
			}()
			io.Copy(near, heldReader{far, &m.cut})
		}()
	}
}

// A heldReader keeps what it has read until the cut is over.
type heldReader struct {
	from io.Reader
	cut  *sync.RWMutex
}

func (h heldReader) Read(p []byte) (int, error) {
	n, err := h.from.Read(p)
	h.cut.RLock()
	defer h.cut.RUnlock()
	return n, err
}
