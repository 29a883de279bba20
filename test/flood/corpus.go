package main

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fabric"
)

const (
	drives    = 24
	stripSize = 1 << 20
	// stripsOnDrive makes the corpus far larger than any processor's cache.
	stripsOnDrive = 96
	// A drive takes a place for cold until it is read twice. It forgets the first read
	// when it reads the place that is twinDistance away. So strips lie in such pairs.
	twinDistance = 4 << 30
)

// A corpus is the strips on an enclosure's drives. Each holds a different part of one random text.
type corpus struct {
	text  []byte
	turns [drives]atomic.Int64 // each drive's strips are taken in turn
	sums  [drives * stripsOnDrive]struct {
		once  sync.Once
		value uint32
	}
}

// A strip is numbered across all the drives.
type strip int

func (s strip) slot() uint8 { return uint8(s / stripsOnDrive) }

func (s strip) offset() int64 {
	const half = stripsOnDrive / 2
	i := int64(s % stripsOnDrive)
	return i/half*twinDistance + i%half*stripSize
}

func newCorpus() *corpus {
	c := &corpus{text: make([]byte, stripSize+drives*stripsOnDrive)}
	rand.Read(c.text)
	return c
}

func (c *corpus) content(s strip) []byte { return c.text[s:][:stripSize] }

func (c *corpus) next() strip {
	drive := mathrand.IntN(drives)
	return strip(drive*stripsOnDrive + int(c.turns[drive].Add(1)%stripsOnDrive))
}

func do(link fabric.Link, op fabric.Op) error {
	var done sync.WaitGroup
	done.Add(1)
	link.Start(&op, &done)
	done.Wait()
	return op.Err
}

func (c *corpus) write(link fabric.Link, s strip) error {
	patch := fabric.Patch{Offset: s.offset(), Data: c.content(s)}
	return do(link, fabric.Op{Verb: fabric.Write, Slot: s.slot(), Space: fabric.Bulk, Patches: []fabric.Patch{patch}})
}

// check reads the start of a strip. All checks of one corpus must have the same length.
func (c *corpus) check(link fabric.Link, s strip, into []byte) error {
	if err := do(link, fabric.Op{Slot: s.slot(), Space: fabric.Bulk, Offset: s.offset(), Into: into}); err != nil {
		return err
	}
	want := &c.sums[s]
	want.once.Do(func() { want.value = crc32.ChecksumIEEE(c.content(s)[:len(into)]) })
	if crc32.ChecksumIEEE(into) != want.value {
		return fmt.Errorf("drive %d gave wrong bytes at %d", s.slot(), s.offset())
	}
	return nil
}

func (c *corpus) reader(link fabric.Link, size int) func() error {
	into := make([]byte, size)
	return func() error { return c.check(link, c.next(), into) }
}

func (c *corpus) writer(link fabric.Link) func() error {
	return func() error { return c.write(link, c.next()) }
}

func (c *corpus) fill(links []fabric.Link) error {
	return eachStrip(links, func(link fabric.Link, s strip, _ []byte) error { return c.write(link, s) })
}

func (c *corpus) checkAll(links []fabric.Link) error { return eachStrip(links, c.check) }

// eachStrip visits the drives side by side.
func eachStrip(links []fabric.Link, visit func(link fabric.Link, s strip, scratch []byte) error) error {
	var visits errgroup.Group
	for drive := range drives {
		visits.Go(func() error {
			scratch := make([]byte, stripSize)
			for i := range stripsOnDrive {
				if err := visit(links[drive%len(links)], strip(drive*stripsOnDrive+i), scratch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return visits.Wait()
}
