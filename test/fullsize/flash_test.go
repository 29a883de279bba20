package fullsize

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

const (
	zoneSize     = 256 << 20
	zoneBlocks   = zoneSize / fabric.BulkBlock
	checksumSize = 4
)

// A flash stands in for the Bulk space of all drives. The files of these tests hold only
// zeros, so it keeps just the checksum that ends each block. Guards, comparisons and
// faults are still those of the simulated drive.
type flash struct {
	read, written atomic.Int64

	mu    sync.Mutex
	zones map[zone]*[zoneBlocks]checksum
	slow  map[drive]time.Duration // what each Op takes on top of its usual time
}

type checksum [checksumSize]byte

type drive struct {
	server string
	slot   uint8
}

type zone struct {
	drive
	number int64
}

func driveOf(m *cluster.Map, id cluster.DriveID) drive {
	d := m.Drives[id]
	return drive{m.Enclosures[d.Enclosure].Servers[0], d.Slot}
}

func newFlash() *flash {
	return &flash{zones: map[zone]*[zoneBlocks]checksum{}, slow: map[drive]time.Duration{}}
}

func (f *flash) slowDown(d drive, by time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.slow[d] = by
}

// fullZone returns the checksums of a zone of the drive that has been written to its end, or nil.
// The caller holds f.mu.
func (f *flash) fullZone(d drive) *[zoneBlocks]checksum {
	for z, sums := range f.zones {
		if z.drive == d && sums[zoneBlocks*99/100] != (checksum{}) {
			return sums
		}
	}
	return nil
}

// transfer carries out op, and returns how long that takes: 200 µs, and a nanosecond a byte.
func (f *flash) transfer(d drive, op *fabric.Op) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	length := op.ReadLength()
	if len(op.Patches) > 0 {
		length = op.Patches[0].DataLength()
		f.write(f.checksumsFrom(d, op.Patches[0].Offset), op.Patches[0].CopyData())
	} else {
		f.read.Add(int64(length))
		fill(f.checksumsFrom(d, op.Offset), append([][]byte{op.Into}, op.Scatter...))
	}
	return 200*time.Microsecond + time.Duration(length) + f.slow[d]
}

// checksumsFrom returns those from an offset to the end of its zone.
func (f *flash) checksumsFrom(d drive, offset int64) []checksum {
	z := zone{d, offset / zoneSize}
	if f.zones[z] == nil {
		f.zones[z] = new([zoneBlocks]checksum)
	}
	return f.zones[z][offset%zoneSize/fabric.BulkBlock:]
}

var zeroBlock [fabric.BulkBlock]byte

func (f *flash) write(sums []checksum, data []byte) {
	f.written.Add(int64(len(data)))
	for i := range len(data) / fabric.BulkBlock {
		block := data[i*fabric.BulkBlock:][:fabric.BulkBlock]
		if !bytes.Equal(block[:64], zeroBlock[:64]) {
			panic("these drives hold only zeros")
		}
		sums[i] = checksum(block[fabric.BulkBlock-checksumSize:])
	}
}

// fill reads into pieces, one after another. None of them ends within a checksum.
func fill(sums []checksum, pieces [][]byte) {
	at := 0
	for _, piece := range pieces {
		clear(piece)
		for block := at / fabric.BulkBlock; (block+1)*fabric.BulkBlock <= at+len(piece); block++ {
			copy(piece[(block+1)*fabric.BulkBlock-checksumSize-at:], sums[block][:])
		}
		at += len(piece)
	}
}

// A flashFabric sends Bulk bytes to a flash.
type flashFabric struct {
	fabric.Fabric
	flash *flash
}

func (f flashFabric) Dial(servers []string) fabric.Link {
	return flashLink{f.Fabric.Dial(servers), f.flash, servers[0]}
}

type flashLink struct {
	fabric.Link
	flash  *flash
	server string
}

func (l flashLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	if op.Space != fabric.Bulk {
		l.Link.Start(op, done)
		return
	}
	go func() {
		defer done.Done()
		err := l.admit(*op)
		if err == nil {
			time.Sleep(l.flash.transfer(drive{l.server, op.Slot}, op))
		}
		op.End(err)
	}()
}

// admit has the simulated drive judge op, without its bytes.
func (l flashLink) admit(op fabric.Op) error {
	op.Into, op.Scatter = nil, nil
	if len(op.Patches) > 0 {
		op.Patches = []fabric.Patch{{Data: zeroBlock[:]}}
	}
	var answered sync.WaitGroup
	answered.Add(1)
	l.Link.Start(&op, &answered)
	answered.Wait()
	return op.Err
}
