package enclosure

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
)

const testDriveSize = 32 << 20

var (
	testKey = []byte("key")
	// Tests that are not about patrols must not have them change the files.
	calm  = timing{patrol: time.Hour, quiet: time.Hour, stalled: time.Hour, hung: time.Hour}
	brisk = timing{patrol: 5 * time.Millisecond, quiet: 50 * time.Millisecond, stalled: time.Hour, hung: time.Hour}
)

// A rig is an enclosure with a link straight to it.
type rig struct {
	*testing.T
	*Enclosure
	link fabric.Link
	stop func()
}

func testOptions(drives ...string) Options {
	return Options{Drives: drives, Create: true, DriveSize: testDriveSize, Key: testKey, Logger: slog.New(slog.DiscardHandler)}
}

func serve(t *testing.T, e *Enclosure, err error) *rig {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { e.Serve(ctx, ln) })
	r := &rig{T: t, Enclosure: e, link: tcp.New(tcp.Options{Key: testKey}).Dial([]string{ln.Addr().String()})}
	r.stop = sync.OnceFunc(func() {
		r.link.Close()
		cancel()
		serving.Wait()
		e.Close()
	})
	t.Cleanup(r.stop)
	return r
}

func onHost(t *testing.T, timing timing, dirs ...string) *rig {
	t.Helper()
	o := testOptions(dirs...)
	e, err := open(o, o.openHostDirectory, timing)
	return serve(t, e, err)
}

func openFakes(timing timing, disks ...*fakeDisk) (*Enclosure, error) {
	names := []string{"0", "1"}[:len(disks)]
	return open(testOptions(names...), func(name string) (directory, error) { return disks[name[0]-'0'].open(name) }, timing)
}

func onFakes(t *testing.T, timing timing, disks ...*fakeDisk) *rig {
	t.Helper()
	e, err := openFakes(timing, disks...)
	return serve(t, e, err)
}

func (r *rig) expect(want error, op *fabric.Op) {
	r.Helper()
	if err := fabrictest.Do(r.link, op); err != want {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func (r *rig) read(space fabric.Space, offset int64, length int) []byte {
	r.Helper()
	op := &fabric.Op{Space: space, Offset: offset, Into: make([]byte, length)}
	r.expect(nil, op)
	return op.Into
}

func (r *rig) expectBytes(space fabric.Space, offset int64, want []byte) {
	r.Helper()
	if got := r.read(space, offset, len(want)); !bytes.Equal(got, want) {
		r.Fatalf("space %d at %d holds %.16q, want %.16q", space, offset, got, want)
	}
}

func (r *rig) drive() fabric.DriveReport { return r.report().Drives[0] }

// awaitReopening returns the drive once it is up under another incarnation.
func (r *rig) awaitReopening(before fabric.DriveReport) (after fabric.DriveReport) {
	r.Helper()
	fabrictest.Eventually(r, "the drive is reopened", func() bool {
		after = r.drive()
		return !after.Lost && after.Incarnation != before.Incarnation
	})
	return after
}

// start sends op, and returns a channel that gets its outcome.
func (r *rig) start(op *fabric.Op) <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- fabrictest.Do(r.link, op) }()
	return outcome
}

func at(offset int64, data string) fabric.Patch {
	return fabric.Patch{Offset: offset, Data: []byte(data)}
}

func fill(b byte, n int) string { return string(bytes.Repeat([]byte{b}, n)) }

func write(space fabric.Space, patches ...fabric.Patch) *fabric.Op {
	return &fabric.Op{Verb: fabric.Write, Space: space, Patches: patches}
}

func cas(space fabric.Space, compare fabric.Patch, patches ...fabric.Patch) *fabric.Op {
	return &fabric.Op{Verb: fabric.CAS, Space: space, Compare: compare, Patches: patches}
}
