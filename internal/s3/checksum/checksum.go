// Package checksum implements the x-amz-checksum family, for whole objects and
// for objects that are made of parts.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/minio/crc64nvme"
)

// An Algorithm is a kind of checksum. The values are stored with objects.
type Algorithm uint8

const (
	None Algorithm = iota
	CRC32
	CRC32C
	CRC64NVME
	SHA1
	SHA256
)

// All lists the algorithms.
var All = []Algorithm{CRC32, CRC32C, CRC64NVME, SHA1, SHA256}

type description struct {
	name, header string
	size         int
	new          func() hash.Hash
	polynomial   uint64 // of a CRC, with its bits reversed
}

func describe(name string, new func() hash.Hash, polynomial uint64) description {
	return description{name, http.CanonicalHeaderKey("x-amz-checksum-" + name), new().Size(), new, polynomial}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var algorithms = [...]description{
	CRC32:     describe("CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE),
	CRC32C:    describe("CRC32C", func() hash.Hash { return crc32.New(castagnoli) }, crc32.Castagnoli),
	CRC64NVME: describe("CRC64NVME", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME),
	SHA1:      describe("SHA1", sha1.New, 0),
	SHA256:    describe("SHA256", sha256.New, 0),
}

// Named returns the algorithm of that name, in either case, or None.
func Named(name string) Algorithm {
	for _, a := range All {
		if strings.EqualFold(name, a.String()) {
			return a
		}
	}
	return None
}

// Known reports whether a is None or one of All.
func (a Algorithm) Known() bool { return int(a) < len(algorithms) }

func (a Algorithm) String() string { return algorithms[a].name }

// Header is the canonical name of the header that carries such a checksum.
func (a Algorithm) Header() string { return algorithms[a].header }

// New starts a checksum.
func (a Algorithm) New() hash.Hash { return algorithms[a].new() }

// IsCRC reports whether Concatenate works for a.
func (a Algorithm) IsCRC() bool { return algorithms[a].polynomial != 0 }

// A Piece is the checksum and the length of some bytes.
type Piece struct {
	Sum  []byte
	Size int64
}

// Compose returns the checksum of the pieces' checksums.
func (a Algorithm) Compose(pieces []Piece) []byte {
	h := a.New()
	for _, p := range pieces {
		h.Write(p.Sum)
	}
	return h.Sum(nil)
}
