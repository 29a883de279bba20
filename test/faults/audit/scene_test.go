package audit

import (
	"context"
	"fmt"
	"os/exec"
	"testing"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// small is a size that fits any socket, and is too large to lie in the tree.
const small = 8 << 10

// A scene is a directory of its own, with the file "f" in it.
type scene struct {
	*rig.Client // of every front-end but the first
	dir         rig.Dir
	file        nfsclient.Handle
}

// A call is one request, which a client may send more than once.
type call func(context.Context, *rig.Link) error

func newScene(r *rig.Rig) scene {
	s := scene{Client: r.Client(1, 2)}
	s.dir = s.Dir(fmt.Sprint("scene", uint64(r.NewValue())))
	s.send(s.put("f"))
	s.file = s.lookup(s.dir, "f")
	return s
}

func (s scene) send(request call) { s.Must("a request in "+s.dir.Prefix, s.Send(request)) }

func (s scene) content() []byte { return history.Content(history.Value(s.Uint64()), small) }

func (s scene) lookup(dir rig.Dir, name string) nfsclient.Handle {
	found, err := s.Lookup(dir, name)
	s.Must("LOOKUP "+name, err)
	return found.Handle
}

// nfsCall has the same xid each time that it is sent.
func nfsCall[T any](send func(context.Context, nfsclient.Client) (T, error)) call {
	xid := nfsclient.NewXID()
	return func(ctx context.Context, l *rig.Link) error {
		_, err := send(ctx, l.NFS.WithXID(xid))
		return err
	}
}

func (s scene) write() call {
	data := s.content()
	return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.WriteResult, error) {
		return n.Write(ctx, s.file, 0, data, nfsclient.FileSync)
	})
}

func (s scene) setAttr(h nfsclient.Handle, attr nfsclient.SetAttr) call {
	return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.SetAttr(ctx, h, attr, nil)
	})
}

func (s scene) truncate() call { return s.setAttr(s.file, nfsclient.SetAttr{Size: new(uint64(0))}) }

func (s scene) remove(name string) call {
	return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.Remove(ctx, s.dir.Handle, name)
	})
}

func (s scene) rename(from, to string) call {
	return nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		change, _, err := n.Rename(ctx, s.dir.Handle, from, s.dir.Handle, to)
		return change, err
	})
}

func (s scene) put(name string, header ...s3client.Field) call {
	data := s.content()
	return func(ctx context.Context, l *rig.Link) error {
		_, err := l.S3.Put(ctx, rig.Bucket, s.dir.Prefix+name, data, header...)
		return err
	}
}

func (s scene) delete(name string) call {
	return func(ctx context.Context, l *rig.Link) error { return l.S3.Delete(ctx, rig.Bucket, s.dir.Prefix+name) }
}

// command runs a shoal command that has no --json, and must succeed.
func command(t *testing.T, r *rig.Rig, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), rig.Patience)
	defer cancel()
	binary := r.File.Enclosures[0].Argv[0]
	if out, err := exec.CommandContext(ctx, binary, append(args, "--cluster", r.Path)...).CombinedOutput(); err != nil {
		t.Fatalf("shoal %v: %v: %s", args, err, out)
	}
}
