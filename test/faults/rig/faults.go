package rig

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
)

// Kill sends SIGKILL to the nodes, all at once.
func (r *Rig) Kill(nodes ...*local.Node) {
	var dying sync.WaitGroup
	for _, n := range nodes {
		dying.Go(n.Kill)
	}
	dying.Wait()
}

// Launch runs the nodes again, in no helpful order, without waiting for them.
func (r *Rig) Launch(nodes ...*local.Node) {
	for i := range nodes {
		r.must(nodes[len(nodes)-1-i].Launch())
	}
}

// Await waits until the nodes do their jobs.
func (r *Rig) Await(nodes ...*local.Node) {
	ctx, cancel := context.WithTimeout(r.ctx, Patience)
	defer cancel()
	for _, n := range nodes {
		r.must(n.Await(ctx))
	}
}

// Restart runs the nodes again, and waits until they do their jobs.
func (r *Rig) Restart(nodes ...*local.Node) {
	r.Launch(nodes...)
	r.Await(nodes...)
}

// Freeze stops the nodes where they are.
func (r *Rig) Freeze(nodes ...*local.Node) { local.Freeze(nodes...) }

// Thaw lets the nodes go on.
func (r *Rig) Thaw(nodes ...*local.Node) {
	for _, n := range nodes {
		n.Thaw()
	}
}

// Stutter stops a node for nine tenths of the time, too briefly for any time-out, until mend is called.
func (r *Rig) Stutter(n *local.Node) (mend func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var stuttering sync.WaitGroup
	stuttering.Go(func() { n.Stutter(ctx, 450*time.Millisecond, 50*time.Millisecond) })
	mend = func() {
		cancel()
		stuttering.Wait()
	}
	r.t.Cleanup(mend)
	return mend
}

// ServerOfEach returns server 0, or server 1, of every enclosure.
func (r *Rig) ServerOfEach(which int) (servers []*local.Node) {
	for _, pair := range r.Servers {
		servers = append(servers, pair[which])
	}
	return servers
}

func (r *Rig) must(err error) {
	if err != nil {
		r.abort("%v", err)
	}
}

// A Drive is the directory that stands for one device.
type Drive struct {
	rig       *Rig
	dir       string
	Enclosure *local.Node
}

// Drive returns a drive of an enclosure.
func (r *Rig) Drive(enclosure, drive int) Drive {
	return Drive{r, r.File.Enclosures[enclosure].Drives[drive], r.Enclosures[enclosure]}
}

func (d Drive) String() string { return d.Enclosure.Name + "/" + filepath.Base(d.dir) }

func (d Drive) files() []string {
	files, err := filepath.Glob(filepath.Join(d.dir, "*"))
	d.rig.must(err)
	return files
}

// Empty removes the drive's files.
func (d Drive) Empty() {
	for _, file := range d.files() {
		d.rig.must(os.RemoveAll(file))
	}
}

// Remove takes the drive's directory away, so that no blank drive comes in its place. It leaves
// a link to nowhere, since the enclosures of a local cluster make any directory that is missing.
func (d Drive) Remove() { d.replaceWithLink("nowhere") }

func (d Drive) replaceWithLink(target string) {
	elsewhere := Drive{dir: d.dir + ".removed"}
	d.rig.must(os.Symlink(target, elsewhere.dir))
	d.Exchange(elsewhere)
	d.rig.must(os.RemoveAll(elsewhere.dir))
}

// LinkTo replaces the drive with a blank one in a new directory.
func (d Drive) LinkTo(dir string) {
	d.rig.must(os.Mkdir(dir, 0o700))
	d.replaceWithLink(dir)
}

// Exchange puts each of two drives in the other's place.
func (d Drive) Exchange(other Drive) {
	d.rig.must(unix.Renameat2(unix.AT_FDCWD, d.dir, unix.AT_FDCWD, other.dir, unix.RENAME_EXCHANGE))
}

// Fingerprint sums up what the drive's two spaces hold. It leaves out the start
// of each file, which the enclosure stamps whenever it opens the drive.
func (d Drive) Fingerprint() [sha256.Size]byte {
	const stamped = 64 << 10
	hash := sha256.New()
	for _, name := range []string{"shoal.fast", "shoal.bulk"} {
		_, err := eachWrittenRange(filepath.Join(d.dir, name), os.Open, func(f *os.File, start, end int64) error {
			block := make([]byte, 4<<10)
			blank := make([]byte, len(block))
			for at := max(start, stamped); at < end; at += int64(len(block)) {
				if _, err := f.ReadAt(block, at); err != nil {
					return err
				}
				if !bytes.Equal(block, blank) {
					fmt.Fprintln(hash, name, at)
					hash.Write(block)
				}
			}
			return nil
		})
		d.rig.must(err)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// Touch opens the drive's files for writing, and changes nothing.
func (d Drive) Touch() {
	for _, file := range d.files() {
		f, err := openToWrite(file)
		d.rig.must(err)
		f.Close()
	}
}

// Copy copies the drive as it is at one instant.
func (d Drive) Copy() Drive {
	if d.Enclosure.Running() {
		d.Enclosure.Freeze()
		defer d.Enclosure.Thaw()
	}
	copied := Drive{rig: d.rig, dir: d.rig.t.TempDir()}
	copied.Overwrite(d)
	return copied
}

// Replace puts new files, copied from old, in place of the drive's.
func (d Drive) Replace(old Drive) {
	d.Empty()
	d.Overwrite(old)
}

// Overwrite copies old into the drive's files, as cp does.
func (d Drive) Overwrite(old Drive) {
	for _, file := range old.files() {
		d.rig.must(copySparse(file, filepath.Join(d.dir, filepath.Base(file))))
	}
}

func copySparse(from, to string) error {
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	defer target.Close()
	size, err := eachWrittenRange(from, os.Open, func(source *os.File, start, end int64) error {
		_, err := io.Copy(io.NewOffsetWriter(target, start), io.NewSectionReader(source, start, end-start))
		return err
	})
	return errors.Join(err, target.Truncate(size))
}

// Rot flips one bit in about every stride bytes that the drive holds, from the
// given offset of each file on: data, pages, log and map alike.
func (d Drive) Rot(from, stride int64) { d.flip(openToWrite, from, stride) }

// Decay is Rot as flash does it: the host tells the enclosure nothing.
func (d Drive) Decay(from, stride int64) { d.flip(d.openUnnoticed, from, stride) }

type opener func(path string) (*os.File, error)

func openToWrite(path string) (*os.File, error) { return os.OpenFile(path, os.O_RDWR, 0) }

// openUnnoticed opens a file by a name that is then removed.
func (d Drive) openUnnoticed(path string) (*os.File, error) {
	alias := d.dir + ".alias"
	if err := os.Link(path, alias); err != nil {
		return nil, err
	}
	defer os.Remove(alias)
	return openToWrite(alias)
}

func (d Drive) flip(open opener, from, stride int64) {
	random := rand.New(rand.NewPCG(*seed, uint64(stride)))
	for _, file := range d.files() {
		_, err := eachWrittenRange(file, open, func(f *os.File, start, end int64) error {
			for at := max(start, from) + random.Int64N(stride); at < end; at += 1 + random.Int64N(2*stride) {
				var b [1]byte
				if _, err := f.ReadAt(b[:], at); err != nil {
					return err
				}
				b[0] ^= 1 << random.IntN(8)
				if _, err := f.WriteAt(b[:], at); err != nil {
					return err
				}
			}
			return nil
		})
		if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, io.EOF) { // a running enclosure may have started afresh
			d.rig.must(err)
		}
	}
}

func eachWrittenRange(path string, open opener, visit func(f *os.File, start, end int64) error) (size int64, _ error) {
	f, err := open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	for end := int64(0); ; {
		start, err := f.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = f.Seek(start, unix.SEEK_HOLE)
		}
		if errors.Is(err, unix.ENXIO) {
			return f.Seek(0, io.SeekEnd)
		}
		if err == nil {
			err = visit(f, start, end)
		}
		if err != nil {
			return 0, err
		}
	}
}
