package abandoned

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

// A move into .trash takes a file that was made just before it, and spares one that was made while it was held.
func TestAMoveIntoTheTrashGoesByWhenItArrived(t *testing.T) {
	r, ctx := rig.Start(t, smallCluster), t.Context()
	writer := r.Link(1).NFS
	must := func(o nfsclient.Object, err error) nfsclient.Handle {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return o.Handle
	}
	root, err := writer.Mount(ctx, r.File.Export)
	if err != nil {
		t.Fatal(err)
	}
	top := must(writer.Mkdir(ctx, root, "project", nfsclient.SetAttr{}))
	if err := r.Tool("project", "add", "/project"); err != nil {
		t.Fatal(err)
	}
	box := must(writer.Lookup(ctx, top, ".trash"))

	r.Phase("frozen for moments", rig.Dropped)
	var moved []string
	for i := range 10 {
		name := fmt.Sprint("step-", i)
		mover, bytesSent := dialCounting(t, r.File.Frontends[0].NFS)
		tree := must(writer.Mkdir(ctx, top, name, nfsclient.SetAttr{}))
		inside := must(writer.Mkdir(ctx, tree, "inside", nfsclient.SetAttr{}))
		must(mover.Lookup(ctx, top, name))
		must(writer.Create(ctx, inside, "before", nfsclient.SetAttr{}))

		r.Freeze(r.Frontends[0])
		sentBefore := bytesSent()
		answer := make(chan error, 1)
		go func() {
			_, _, err := mover.Rename(ctx, top, name, box, name)
			answer <- err
		}()
		for bytesSent() == sentBefore {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(10 * time.Millisecond)
		must(writer.Create(ctx, inside, "after", nfsclient.SetAttr{}))
		r.Thaw(r.Frontends[0])
		if <-answer == nil { // On a busy machine the stop is long enough for a refusal.
			moved = append(moved, name)
		}
	}
	t.Logf("%d moves were made", len(moved))
	for _, name := range moved {
		var tree nfsclient.Object
		r.Eventually(name+" has been put back", func() (err error) {
			tree, err = writer.Lookup(ctx, top, name)
			return err
		})
		inside := must(writer.Lookup(ctx, tree.Handle, "inside"))
		must(writer.Lookup(ctx, inside, "after"))
		if _, err := writer.Lookup(ctx, inside, "before"); !errors.Is(err, nfsclient.ErrNoEnt) {
			t.Errorf("the file from before the move of %s gives: %v", name, err)
		}
	}
}

// dialCounting also returns the kernel's count of the bytes sent, which is 0 once the connection has broken.
func dialCounting(t *testing.T, addr string) (nfsclient.Client, func() uint64) {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	raw, _ := socket.(*net.TCPConn).SyscallConn()
	return nfsclient.Client{Transport: nfsclient.NewConn(socket.(*net.TCPConn), 0)}, func() (sent uint64) {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sent = info.Bytes_sent
			}
		})
		return sent
	}
}
