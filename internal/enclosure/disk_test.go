package enclosure

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"shoal/internal/fabric/socket"
)

// A fakeDisk is one drive's directory, with this fault model:
//
//   - At a power cut, each unsynced sector keeps its old bytes, takes its new
//     ones, or is garbled. Each unsynced length and name is old or new.
//   - A failed sync loses its writes, yet leaves them in the cache, looking clean.
//   - Space runs out by the page.
//   - A bad page fails every read, and every write of a part of it, until it is written whole.
type fakeDisk struct {
	mu           sync.Mutex
	random       *rand.Rand
	names, saved map[string]*inode
	freePages    int
	run          int // handles from earlier runs are dead
	// intercept sees each call first, without the lock, and may block or fail it.
	intercept func(call, name string) error
}

type page [blockSize]byte

type inode struct {
	size, savedSize int64
	modified        time.Time       // only as set
	cache, saved    map[int64]*page // a nil page is allocated zeros; pages never change
	dirty           map[int64]bool
	bad             map[int64]bool // true if a write cures it
	rotten          map[int64]bool
}

var errKilled = errors.New("process was killed")

func newFakeDisk(seed uint64) *fakeDisk {
	return &fakeDisk{random: rand.New(rand.NewPCG(seed, 0)), names: map[string]*inode{}, saved: map[string]*inode{}, freePages: 1 << 30}
}

func (d *fakeDisk) locked(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *fakeDisk) setIntercept(f func(call, name string) error) {
	d.locked(func() { d.intercept = f })
}

// wearOut makes a bad page of the one at an offset from the start of a file.
func (d *fakeDisk) wearOut(name string, offset int64) {
	d.locked(func() {
		n := d.names[name]
		if n.bad == nil {
			n.bad = map[int64]bool{}
		}
		n.bad[offset/blockSize] = true
	})
}

// wearOutForGood makes a bad page that takes writes, and stays bad.
func (d *fakeDisk) wearOutForGood(name string, offset int64) {
	d.wearOut(name, offset)
	d.locked(func() { d.names[name].bad[offset/blockSize] = false })
}

func (d *fakeDisk) badPages() (count int) {
	d.locked(func() {
		for _, n := range d.names {
			count += len(n.bad)
		}
	})
	return count
}

// kill stops the process's I/O, and leaves the cache.
func (d *fakeDisk) kill() { d.locked(func() { d.run++ }) }

func (d *fakeDisk) cutPower() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.run++
	luck := d.random.Float64() // so that losing nearly all, or nearly nothing, is common
	survives := func() bool { return d.random.Float64() < luck }
	for _, name := range fileNames {
		if survives() {
			d.saved[name] = d.names[name]
		}
		n := d.saved[name]
		if n == nil {
			delete(d.saved, name)
			continue
		}
		if survives() {
			n.savedSize = n.size
		}
		for _, i := range slices.Sorted(maps.Keys(n.dirty)) {
			n.saved[i] = d.tear(n.saved[i], n.cache[i], survives)
		}
		n.size, n.cache, n.dirty = n.savedSize, maps.Clone(n.saved), map[int64]bool{}
	}
	d.names = maps.Clone(d.saved)
}

func (d *fakeDisk) tear(old, latest *page, survives func() bool) *page {
	if old == nil && latest == nil {
		return nil
	}
	torn, next := clone(old), clone(latest)
	for at := 0; at < blockSize; at += sectorSize {
		switch {
		case survives():
			copy(torn[at:at+sectorSize], next[at:])
		case string(torn[at+4:][:8]) == superblockMagic && d.random.IntN(4) != 0:
			// Only where all of a sector was meant to change: Fast, like any
			// byte-addressed store, counts on a sector's other bytes to stay.
			torn[at] ^= 0xff
		}
	}
	return torn
}

func clone(p *page) *page {
	c := new(page)
	if p != nil {
		*c = *p
	}
	return c
}

func (d *fakeDisk) open(string) (directory, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return fakeDirectory{handle{d, d.run, "."}}, nil
}

type handle struct {
	disk *fakeDisk
	run  int
	name string
}

// do makes a call, or if that is intercepted with an error, calls failed.
func (h handle) do(call string, succeed func() error, failed ...func()) (err error) {
	d := h.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if intercept := d.intercept; intercept != nil && h.run == d.run {
		d.mu.Unlock()
		err = intercept(call, h.name)
		d.mu.Lock()
	}
	if h.run != d.run {
		return errKilled
	}
	if err == nil {
		return succeed()
	}
	for _, f := range failed {
		f()
	}
	return err
}

func (handle) Close() error { return nil }

type fakeDirectory struct{ handle }

func (d fakeDirectory) List() (map[string]string, error) {
	files := map[string]string{}
	return files, d.do("list", func() error {
		for name := range d.disk.names {
			files[name] = "a file"
		}
		return nil
	})
}

func (d fakeDirectory) Open(name string, create bool) (f file, err error) {
	err = d.do("open", func() error {
		if d.disk.names[name] == nil {
			if !create {
				return fs.ErrNotExist
			}
			d.disk.names[name] = &inode{cache: map[int64]*page{}, saved: map[int64]*page{}, dirty: map[int64]bool{}}
		}
		f = fakeFile{handle{d.disk, d.run, name}, d.disk.names[name]}
		return nil
	})
	return f, err
}

func (d fakeDirectory) Remove(name string) error {
	return d.do("remove", func() error { delete(d.disk.names, name); return nil })
}

func (d fakeDirectory) Sync() error {
	return d.do("sync", func() error { d.disk.saved = maps.Clone(d.disk.names); return nil })
}

func (fakeDirectory) Room() (uint64, int64, error) { return 0, 0, errors.ErrUnsupported }

type fakeFile struct {
	handle
	*inode
}

// eachPage visits the parts of the pages that a range covers.
func eachPage(offset, length int64, visit func(index, from, to, done int64)) {
	for at := offset; at < offset+length; at = (at/blockSize + 1) * blockSize {
		visit(at/blockSize, at%blockSize, min(blockSize, at%blockSize+offset+length-at), at-offset)
	}
}

func (f fakeFile) read(call string, p []byte, offset int64) error {
	return f.do(call, func() error {
		if offset+int64(len(p)) > f.size {
			return io.EOF
		}
		for i := range f.bad {
			if !spanAt(i*blockSize, blockSize).overlaps(spanAt(offset, len(p))) {
				continue
			} else if call == "peek" {
				return errCold
			}
			return syscall.EIO
		}
		clear(p)
		eachPage(offset, int64(len(p)), func(i, from, to, done int64) {
			if f.cache[i] != nil {
				copy(p[done:], f.cache[i][from:to])
			}
		})
		return nil
	})
}

func (f fakeFile) ReadAt(p []byte, offset int64) (int, error) {
	return len(p), f.read("read", p, offset)
}
func (f fakeFile) ReadCached(p []byte, offset int64) error { return f.read("peek", p, offset) }
func (f fakeFile) Cached(int64, int) bool                  { return false }

func (f fakeFile) Taken() (int64, error) { return 0, errors.ErrUnsupported }

func (f fakeFile) Lend([]byte, int64, int) (socket.Pages, error) {
	return socket.Pages{}, errors.ErrUnsupported
}

func (f fakeFile) allocate(offset, length int64) (err error) {
	eachPage(offset, length, func(i, _, _, _ int64) {
		if _, ok := f.cache[i]; ok {
			return
		}
		if f.disk.freePages == 0 {
			err = syscall.ENOSPC
			return
		}
		f.disk.freePages--
		f.cache[i] = nil
	})
	if err == nil {
		f.size = max(f.size, offset+length)
	}
	return err
}

func (f fakeFile) Allocate(offset, length int64) error {
	return f.do("allocate", func() error { return f.allocate(offset, length) })
}

var zeroPage page

// heal forgets the bad pages in a range, unless it covers only a part of one.
func (f fakeFile) heal(offset, length int64) error {
	for _, edge := range []int64{offset, offset + length} {
		if edge%blockSize != 0 && f.bad[edge/blockSize] {
			return syscall.EIO
		}
	}
	maps.DeleteFunc(f.bad, func(i int64, isCurable bool) bool {
		return isCurable && offset <= i*blockSize && i*blockSize < offset+length
	})
	return nil
}

func (f fakeFile) WriteAt(p []byte, offset int64) (int, error) {
	return len(p), f.do("write", func() error {
		if err := f.allocate(offset, int64(len(p))); err != nil {
			return err
		}
		if err := f.heal(offset, int64(len(p))); err != nil {
			return err
		}
		eachPage(offset, int64(len(p)), func(i, from, to, done int64) {
			if part := p[done:][:to-from]; f.cache[i] != nil || string(part) != string(zeroPage[from:to]) {
				f.cache[i] = clone(f.cache[i])
				copy(f.cache[i][from:], part)
				f.dirty[i] = true
			}
		})
		return nil
	})
}

func (f fakeFile) ReadDirect(p []byte, offset int64) error {
	if (offset|int64(len(p)))%blockSize != 0 {
		return syscall.EINVAL
	}
	if err := f.read("read direct", p, offset); err != nil {
		return err
	}
	f.disk.locked(func() {
		eachPage(offset, int64(len(p)), func(i, from, to, done int64) {
			if f.rotten[i] && f.saved[i] != f.cache[i] && !f.dirty[i] {
				copy(p[done:], f.saved[i][from:to])
			}
		})
	})
	return nil
}

// rot changes a page on the disk, at an offset from the start of a file, and leaves the cache as it is.
func (d *fakeDisk) rot(name string, offset int64) {
	d.locked(func() {
		n, i := d.names[name], offset/blockSize
		n.saved[i] = clone(n.cache[i])
		n.saved[i][offset%blockSize] ^= 0xff
		n.rotten = map[int64]bool{i: true}
		delete(n.dirty, i)
	})
}

func (f fakeFile) ReadAllDirect(reads []directRead) {
	for i, r := range reads {
		reads[i].isDone = f.ReadDirect(r.into, r.offset) == nil
	}
	_ = f.do("end batch", func() error { return nil }) // only to be intercepted
}

func (f fakeFile) WriteDirect(p []byte, offset int64) error {
	if (offset|int64(len(p)))%blockSize != 0 {
		return syscall.EINVAL
	}
	_, err := f.WriteAt(p, offset)
	return err
}

func (f fakeFile) punch(offset, length int64) {
	eachPage(offset, length, func(i, from, to, _ int64) {
		if _, ok := f.cache[i]; !ok {
			return
		}
		if f.dirty[i] = true; to-from == blockSize {
			delete(f.cache, i)
			f.disk.freePages++
		} else {
			f.cache[i] = clone(f.cache[i])
			clear(f.cache[i][from:to])
		}
	})
}

func (f fakeFile) Punch(offset, length int64) error {
	return f.do("punch", func() error {
		err := f.heal(offset, length)
		if err == nil {
			f.punch(offset, length)
		}
		return err
	})
}

func (f fakeFile) Truncate(size int64) error {
	return f.do("truncate", func() error { f.punch(size, f.size-size); f.size = size; return nil })
}

func (f fakeFile) Sync() error {
	return f.do("sync", func() error {
		for i := range f.dirty {
			f.saved[i] = f.cache[i]
		}
		clear(f.dirty)
		f.savedSize = f.size
		return nil
	}, func() { clear(f.dirty) })
}

func (f fakeFile) DropCache() error {
	return f.do("drop", func() error {
		for i := range f.cache {
			if !f.dirty[i] {
				f.cache[i] = f.saved[i]
			}
		}
		return nil
	})
}

func (f fakeFile) Modified() (t time.Time, err error) {
	err = f.do("stat", func() error { t = f.modified; return nil })
	return t, err
}

func (f fakeFile) SetModified(t time.Time) error {
	return f.do("set times", func() error { f.modified = t; return nil })
}

func (fakeFile) Born() (uint64, error) { return 0, nil }

func (fakeFile) Watch(func()) error { return nil }

func (f fakeFile) Size() (size int64, err error) {
	err = f.do("size", func() error {
		if size = f.size; f.disk.names[f.name] != f.inode {
			return errReplaced
		}
		return nil
	})
	return size, err
}
