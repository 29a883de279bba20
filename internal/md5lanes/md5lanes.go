// Package md5lanes computes the MD5s of many long streams side by side, in the lanes of vector registers.
//
// One MD5 cannot be spread over lanes or cores, since each step needs the last. But a core does
// the same step for 16 streams in about twice the time that it takes for one. So the lanes are
// used only while streams are many. Otherwise each is hashed by crypto/md5, on its caller's goroutine.
package md5lanes

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"hash"
	"runtime"
	"sync/atomic"
)

const (
	// minLongWrite is the least that is worth handing to another goroutine.
	minLongWrite = 256 << 10
	// With fewer than minStreams, the lanes cost as much CPU as they save.
	minStreams = 3
)

// A Pool is the streams that may share lanes. Its zero value is ready. There is no global one,
// since a goroutine in one test's virtual time must not do the work of another's.
type Pool struct {
	// longStreams counts the digests that have had a long write, and have not been closed.
	longStreams atomic.Int64
	workers     workerPool
}

// isCrowded reports whether the long streams could take over half of the processors.
func (p *Pool) isCrowded() bool {
	return int(p.longStreams.Load()) >= max(minStreams, runtime.GOMAXPROCS(0)/2+1)
}

// A Digest is the MD5 of one stream. It is not for concurrent use.
type Digest struct {
	pool   *Pool
	plain  hash.Hash // holds the state between writes
	length uint64
	isLong bool
}

// New returns the digest of no bytes. The caller must close it.
func (p *Pool) New() *Digest { return &Digest{pool: p, plain: md5.New()} }

// Close says that no more will be added. Sum may still be called.
func (d *Digest) Close() {
	if d.isLong {
		d.isLong = false
		d.pool.longStreams.Add(-1)
	}
}

// Sum returns the MD5 of all that has been added.
func (d *Digest) Sum() [md5.Size]byte { return [md5.Size]byte(d.plain.Sum(nil)) }

// Add hashes p, and does not keep it.
func (d *Digest) Add(p []byte) {
	if len(p) < minLongWrite || best.lanes == 0 {
		d.addPlainly(p)
		return
	}
	if !d.isLong {
		d.isLong = true
		d.pool.longStreams.Add(1)
	}
	if d.pool.isCrowded() {
		d.addInLane(p)
	} else {
		d.addPlainly(p)
	}
}

func (d *Digest) addPlainly(p []byte) {
	d.plain.Write(p)
	d.length += uint64(len(p))
}

// addInLane leaves the partial blocks at either end of p to crypto/md5.
func (d *Digest) addInLane(p []byte) {
	start := int(-d.length % md5.BlockSize)
	end := len(p) - (len(p)-start)%md5.BlockSize
	d.addPlainly(p[:start])
	j := &job{digest: d, blocks: p[start:end], done: make(chan struct{})}
	d.pool.workers.submit(j)
	<-j.done
	d.addPlainly(p[end:])
}

// crypto/md5 saves its state in this form, which package hash promises to keep reading:
//
//	| magic (4) | four words (16) | a partial block (64) | length (8) |
const (
	savedMagic    = "md5\x01"
	savedWordsAt  = len(savedMagic)
	savedLengthAt = savedWordsAt + md5.Size + md5.BlockSize
	savedSize     = savedLengthAt + 8
)

// words returns the state, which must be between two blocks.
func (d *Digest) words(scratch *[savedSize]byte) (words [4]uint32) {
	saved, err := d.plain.(encoding.BinaryAppender).AppendBinary(scratch[:0])
	if err != nil || len(saved) != savedSize || string(saved[:savedWordsAt]) != savedMagic {
		panic("md5lanes: crypto/md5 saves its state in an unknown form")
	}
	for i := range words {
		words[i] = binary.BigEndian.Uint32(saved[savedWordsAt+4*i:])
	}
	return words
}

// advance sets the state that follows so many more bytes.
func (d *Digest) advance(words [4]uint32, bytes int, scratch *[savedSize]byte) {
	d.length += uint64(bytes)
	copy(scratch[:], savedMagic)
	for i, word := range words {
		binary.BigEndian.PutUint32(scratch[savedWordsAt+4*i:], word)
	}
	binary.BigEndian.PutUint64(scratch[savedLengthAt:], d.length)
	if err := d.plain.(encoding.BinaryUnmarshaler).UnmarshalBinary(scratch[:]); err != nil {
		panic(err) // Nothing in it comes from outside.
	}
}
