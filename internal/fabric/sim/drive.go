package sim

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/versions"
	"shoal/internal/fabric/wire"
)

// A Drive is one simulated device.
type Drive struct {
	world *World
	size  int64
	contents
	incarnation uint64
	versions    versions.Memory
	scratch     space
	lost        bool
	copied      bool // and not yet adopted
	full        bool
	stalled     bool
	refused     time.Time // when a write last found no space
	fileSystem  uint64
	disk        disk
	syncs       [2]syncQueue // by Space, in a world with prices
}

// contents are what a drive keeps across restarts.
type contents struct {
	media  uint64
	epoch  uint64
	owner  uint64
	spaces [2]space // Fast and Bulk
}

// A Snapshot is a copy of a drive.
type Snapshot struct{ contents contents }

func (c contents) clone() contents {
	for i, s := range c.spaces {
		c.spaces[i] = s.clone()
	}
	return c
}

// Lose makes the drive fail every Op, and be reported lost.
func (d *Drive) Lose() { d.world.change(func() { d.lost = true }) }

// Recover brings a lost drive back, restarted, with what it held.
func (d *Drive) Recover() {
	d.world.change(func() {
		d.lost = false
		d.reopen()
	})
}

// Touch restarts the drive as another program's write to it does. It keeps what
// it held, but can no longer vouch for it.
func (d *Drive) Touch() {
	d.world.change(func() {
		d.epoch = 0
		d.reopen()
	})
}

// Empty puts a blank, working drive in this one's place.
func (d *Drive) Empty() { d.world.change(d.empty) }

// Replace is Empty, with a drive of another size.
func (d *Drive) Replace(size int64) {
	d.world.change(func() {
		d.size = size
		d.empty()
	})
}

func (d *Drive) empty() {
	d.contents = contents{media: d.world.random.Uint64() | 1, spaces: [2]space{{}, {}}}
	d.lost, d.copied = false, false
	d.reopen()
}

func (d *Drive) reopen() {
	d.incarnation = d.world.random.Uint64() | 1
	d.versions = versions.Memory{}
	d.scratch = space{}
}

// Snapshot copies the drive.
func (d *Drive) Snapshot() (s Snapshot) {
	d.world.change(func() { s.contents = d.contents.clone() })
	return s
}

// RollBack restarts the drive from an old image of its disk, which it cannot tell from itself.
func (d *Drive) RollBack(s Snapshot) { d.restore(s, false) }

// CopyFiles puts a copy of a drive's files in its place, which serves nothing until it is adopted.
func (d *Drive) CopyFiles(s Snapshot) { d.restore(s, true) }

func (d *Drive) restore(s Snapshot, copied bool) {
	d.world.change(func() {
		d.contents, d.lost, d.copied = s.contents.clone(), false, copied
		d.reopen()
	})
}

// Exchange puts each of two drives in the other's slot, which restarts both.
func (d *Drive) Exchange(other *Drive) {
	d.world.change(func() {
		mine := d.contents
		d.contents = other.contents
		other.contents = mine
		d.reopen()
		other.reopen()
	})
}

// Holds reports whether the drive is exactly as it was when s was taken.
func (d *Drive) Holds(s Snapshot) (same bool) {
	d.world.change(func() { same = reflect.DeepEqual(d.contents, s.contents) })
	return same
}

// SetFull says whether the host's disk is full. While it is, a write to a page
// that was never written fails with ErrNoSpace. Zeros need no space.
func (d *Drive) SetFull(full bool) { d.world.change(func() { d.full = full }) }

// SetStalled says whether the disk has paused for so long that the drive refuses Bulk Ops
// with ErrDriveLost. It is not reported lost, and loses nothing.
func (d *Drive) SetStalled(stalled bool) { d.world.change(func() { d.stalled = stalled }) }

// Peek returns bytes of the drive, past every guard and fault.
func (d *Drive) Peek(s fabric.Space, offset int64, length int) []byte {
	data := make([]byte, length)
	d.world.change(func() { d.spaces[s].read(offset, data) })
	return data
}

// Poke writes bytes to the drive, past every guard and fault.
func (d *Drive) Poke(s fabric.Space, offset int64, data []byte) {
	d.world.change(func() {
		d.spaces[s].write(offset, data)
		if s == fabric.Fast {
			d.versions.Wrote(fabric.Patch{}, []fabric.Patch{{Offset: offset, Data: data}})
		}
	})
}

// LoseWrites takes some bytes of Fast back to what they were in s. The drive does not restart, and is not told.
func (d *Drive) LoseWrites(s Snapshot, offset int64, length int) {
	d.world.change(func() {
		for number, page := range d.spaces[fabric.Fast] {
			start := number * pageSize
			if from, to := max(start, offset), min(start+pageSize, offset+int64(length)); from < to {
				s.contents.spaces[fabric.Fast].read(from, page[from-start:to-start])
			}
		}
	})
}

// Flip inverts one byte.
func (d *Drive) Flip(s fabric.Space, offset int64) {
	d.world.change(func() { d.spaces[s].flip(offset) })
}

// Rot inverts count bytes, at random in the pages that have been written.
func (d *Drive) Rot(s fabric.Space, count int) {
	d.world.change(func() {
		random, written := d.world.random, slices.Sorted(maps.Keys(d.spaces[s]))
		for i := 0; i < count && len(written) > 0; i++ {
			d.spaces[s].flip(written[random.IntN(len(written))]*pageSize + random.Int64N(pageSize))
		}
	})
}

// WearOut makes count of the pages that have been written into sectors that cannot be read.
// As from a real enclosure, each reads as bytes of 0xff, but for what is written there later.
func (d *Drive) WearOut(s fabric.Space, count int) {
	d.world.change(func() {
		written := slices.Sorted(maps.Keys(d.spaces[s]))
		for i := 0; i < count && len(written) > 0; i++ {
			d.spaces[s].write(written[d.world.random.IntN(len(written))]*pageSize, bytes.Repeat([]byte{0xff}, pageSize))
		}
	})
}

func (d *Drive) report() fabric.DriveReport {
	if d.lost {
		return fabric.DriveReport{Lost: true}
	}
	if d.copied {
		return fabric.DriveReport{Lost: true, Incarnation: d.incarnation, Owner: d.owner}
	}
	return fabric.DriveReport{Size: d.size, Media: d.media, Incarnation: d.incarnation, Epoch: d.epoch, Owner: d.owner}
}

// backing describes a file system of the drive's own, which is either full or vast.
func (d *Drive) backing() fabric.Backing {
	b := fabric.Backing{FileSystem: d.fileSystem, Refusing: time.Since(d.refused) < fabric.RefusalMemory}
	if !d.full {
		b.Free = 1 << 60
	}
	for i, s := range d.spaces {
		b.Taken[i] = int64(len(s)) * pageSize
	}
	return b
}

func (d *Drive) apply(op *fabric.Op) error {
	switch err := d.admit(op); err {
	case nil:
		return d.perform(op)
	case fabric.ErrLandedLate:
		return cmp.Or(d.perform(op), err)
	default:
		return err
	}
}

// wasApplied reports whether an outcome says so.
func wasApplied(outcome error) bool { return outcome == nil || outcome == fabric.ErrLandedLate }

// perform is given an Op that has been admitted.
func (d *Drive) perform(op *fabric.Op) error {
	if op.Space == fabric.Scratch {
		d.useScratch(op)
		return nil
	}
	s := d.spaces[op.Space]
	if op.Verb == fabric.Read {
		d.read(op.Space, op.Offset, op.Into)
		offset := op.Offset
		for _, piece := range op.Scatter {
			s.read(offset, piece)
			offset += int64(len(piece))
		}
		return nil
	}
	if !d.matches(op) {
		d.read(op.Space, op.Offset, op.Into)
		return fabric.ErrMismatch
	}
	if d.full && slices.ContainsFunc(op.Patches, s.grows) {
		d.refused = time.Now()
		return fabric.ErrNoSpace
	}
	for _, p := range op.Patches {
		switch {
		case p.Zeros != 0:
			s.zero(p.Offset, p.Zeros)
		case p.Loan != nil:
			s.write(p.Offset, p.CopyData())
		default:
			s.write(p.Offset, p.Data)
		}
	}
	if op.Space == fabric.Fast {
		d.versions.Wrote(wire.RequestFor(op).Compare, op.Patches)
	}
	return nil
}

func (d *Drive) useScratch(op *fabric.Op) {
	if op.Verb == fabric.Read {
		d.scratch.read(op.Offset, op.Into)
		return
	}
	for _, p := range op.Patches {
		d.scratch.write(p.Offset, p.Data)
	}
}

func (d *Drive) read(s fabric.Space, offset int64, into []byte) {
	d.spaces[s].read(offset, into)
	if s == fabric.Fast {
		d.versions.Check(into, offset)
	}
}

// tear applies some of the blocks of a Bulk write.
func (d *Drive) tear(op *fabric.Op) {
	if op.Space != fabric.Bulk || op.Verb == fabric.Read || d.full || !wasApplied(d.admit(op)) || !d.matches(op) {
		return
	}
	for _, p := range op.Patches {
		data := p.CopyData()
		for at := 0; at < len(data); at += fabric.BulkBlock {
			if d.world.random.IntN(2) == 0 {
				d.spaces[fabric.Bulk].write(p.Offset+int64(at), data[at:at+fabric.BulkBlock])
			}
		}
	}
}

// admit checks an Op's form, guards and owner. It raises the drive's epoch, and
// gives the drive to the first owner that writes.
func (d *Drive) admit(op *fabric.Op) error {
	guarded := op.Guard != fabric.Guard{}
	switch {
	case d.lost, d.stalled && op.Space == fabric.Bulk:
		return fabric.ErrDriveLost
	case d.copied:
		if op.Guard.Incarnation == d.incarnation {
			d.copied = false
			d.reopen()
		}
		return fabric.ErrDriveLost
	case !wellFormed(op, d.size):
		return fabric.ErrInvalid
	case guarded && op.Guard.Incarnation != d.incarnation:
		return fabric.ErrIncarnation
	case op.Space == fabric.Scratch:
		return nil
	case op.Owner != 0 && d.owner != 0 && op.Owner != d.owner:
		return fabric.ErrWrongOwner
	}
	if d.owner == 0 && op.Verb != fabric.Read && len(op.Patches) > 0 && (op.Space == fabric.Bulk || d.matches(op)) {
		d.owner = op.Owner
	}
	if !guarded {
		return nil
	}
	if op.Guard.Epoch < d.epoch {
		if new(wire.RequestFor(op)).MayLandLate() && d.matches(op) {
			return fabric.ErrLandedLate
		}
		return fabric.ErrStaleEpoch
	}
	d.epoch = op.Guard.Epoch
	return nil
}

func (d *Drive) matches(op *fabric.Op) bool {
	if op.Verb != fabric.CAS {
		return true
	}
	var buffer [fabric.MaxCompare]byte
	found := buffer[:len(op.Compare.Data)]
	d.read(fabric.Fast, op.Compare.Offset, found)
	return bytes.Equal(found, op.Compare.Data)
}

func wellFormed(op *fabric.Op, size int64) bool {
	if op.Space == fabric.Scratch {
		return new(wire.RequestFor(op)).Valid(size) && !op.ScattersWrongly()
	}
	within := func(offset, length int64) bool { return offset >= 0 && length >= 0 && offset <= size-length }
	fits := func(offset, length int64) bool {
		return within(offset, length) && (op.Space == fabric.Fast || (offset|length)%fabric.BulkBlock == 0)
	}
	written := 0
	for _, p := range op.Patches {
		written += p.DataLength()
		if p.LendsWrongly(op.Space) {
			return false
		}
		if !fits(p.Offset, int64(p.DataLength())+p.Zeros) || p.Zeros != 0 && (op.Space == fabric.Bulk || len(p.Data) > 0) {
			return false
		}
	}
	switch {
	case op.Verb > fabric.CAS || op.Space > fabric.Bulk || op.ScattersWrongly():
		return false
	case op.ReadLength() > fabric.MaxTransfer || !fits(op.Offset, int64(op.ReadLength())):
		return false
	case len(op.Compare.Data) > fabric.MaxCompare || !within(op.Compare.Offset, int64(len(op.Compare.Data))):
		return false
	case op.Space == fabric.Bulk:
		return len(op.Patches) <= 1 && written <= fabric.MaxTransfer
	}
	return written <= fabric.MaxFastWrite
}
