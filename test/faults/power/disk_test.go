package power

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	diskSize  = 420 << 20
	sector    = 512
	cacheSize = 4000 // writes
	// flushTime leaves a window in which a cut finds writes in the cache.
	flushTime = 2 * time.Millisecond
)

// A disk is a file, served by FUSE, for a loop device to use.
type disk struct {
	fs.Inode
	image, mountPoint string

	mu      sync.Mutex
	changed *sync.Cond
	bytes   []byte
	cached  []cachedWrite // since the last flush, oldest first
	state   diskState
	// ignoresFlushes makes it a faulty disk, which stores its cache only when that is full.
	ignoresFlushes bool
}

type diskState int

const (
	powered diskState = iota
	sagging           // writes go into the cache, but no flush ends
	stalled           // nothing completes, so nobody can act on an error
	failing
)

// A cachedWrite holds the bytes that it replaced.
type cachedWrite struct {
	offset int64
	other  []byte
}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, diskSize
	return 0
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

// serve runs do with the disk locked, if it has power.
func (d *disk) serve(do func()) syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.state == stalled {
		d.changed.Wait()
	}
	if d.state == failing {
		return syscall.EIO
	}
	do()
	return 0
}

func (d *disk) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	errno := d.serve(func() { into = into[:copy(into, d.bytes[min(offset, diskSize):])] })
	return fuse.ReadResultData(into), errno
}

func (d *disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(data)), d.serve(func() {
		place := d.bytes[offset:][:len(data)]
		d.cached = append(d.cached, cachedWrite{offset, bytes.Clone(place)})
		copy(place, data)
	})
}

func (d *disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	time.Sleep(rand.N(flushTime))
	d.mu.Lock()
	for d.state == sagging {
		d.changed.Wait()
	}
	d.mu.Unlock()
	return d.serve(func() {
		if !d.ignoresFlushes || len(d.cached) > cacheSize {
			d.cached = nil
		}
	})
}

func (d *disk) set(state diskState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.state = state
	d.changed.Broadcast()
}

// forget undoes the cached writes, and then lets each sector of them land with the
// given probability. It returns how many writes there were.
func (d *disk) forget(random *rand.Rand, landing float64) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, w := range slices.Backward(d.cached) {
		place := d.bytes[w.offset:][:len(w.other)]
		d.cached[i].other = bytes.Clone(place)
		copy(place, w.other)
	}
	for _, w := range d.cached {
		isTorn, lands := random.IntN(2) == 0, random.Float64() < landing
		for at := 0; at < len(w.other); at += sector {
			if isTorn {
				lands = random.Float64() < landing
			}
			if lands {
				copy(d.bytes[w.offset+int64(at):], w.other[at:min(at+sector, len(w.other))])
			}
		}
	}
	n := len(d.cached)
	d.cached = nil
	return n
}

func run(t *testing.T, argv ...string) {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		t.Errorf("%v: %v\n%s", argv, err, out)
	}
}

// newDisk makes a file system, and mounts it.
func newDisk(t *testing.T, mountPoint string) *disk {
	memory, err := unix.Mmap(-1, 0, diskSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	d := &disk{bytes: memory, image: filepath.Join(dir, "disk"), mountPoint: mountPoint}
	d.changed = sync.NewCond(&d.mu)
	root := new(fs.Inode)
	server, err := fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 512 << 10},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		d.set(failing)
		unix.Unmount(d.mountPoint, unix.MNT_DETACH)
		if server.Unmount() != nil {
			unix.Unmount(dir, unix.MNT_DETACH)
		}
	})
	if *fileSystem == "xfs" {
		run(t, "mkfs.xfs", "-q", "-f", "-K", d.image)
	} else {
		run(t, "mkfs.ext4", "-q", "-F", "-b", "4096", "-m", "0", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", d.image)
	}
	d.serve(func() { d.cached = nil })
	d.mount(t)
	return d
}

func (d *disk) mount(t *testing.T) {
	d.set(powered)
	run(t, "mount", "-t", *fileSystem, "-o", "loop", d.image, d.mountPoint)
}
