package enclosure

import (
	"testing"

	"shoal/internal/fabric"
)

func TestAVersionThatTheDiskHasLostReadsAsABadSector(t *testing.T) {
	const offset = 3 * fabric.PageSize
	version := func(b byte) fabric.Patch { return at(offset, fill(b, fabric.VersionSize)) }
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	r.expect(nil, cas(fabric.Fast, version(0), version('a')))
	r.expect(nil, cas(fabric.Fast, version('a'), version('b')))
	r.expect(nil, write(fabric.Fast, at(0, "the commit of this follows the last one's write to the file")))

	disk.locked(func() {
		old := new(page)
		copy(old[:], version('a').Data)
		disk.names[fastName].cache[(dataStart+offset)/blockSize] = old
	})
	r.expectBytes(fabric.Fast, offset, []byte(fill(0xff, fabric.VersionSize)+fill(0, 100)))
	r.expect(fabric.ErrMismatch, cas(fabric.Fast, version('a'), version('c')))
	r.expect(nil, cas(fabric.Fast, version(0xff), version('b')))
	r.expectBytes(fabric.Fast, offset, []byte(fill('b', fabric.VersionSize)+fill(0, 100)))
}
