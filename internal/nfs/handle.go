package nfs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"shoal/internal/fs"
)

// A handle names an inode as reached through an export. To a client it is:
//
//	0         1           8         16         28            36
//	+---------+-----------+---------+----------+-------------+
//	| version | export id | inode   | MAC      | tag, if any |
//	+---------+-----------+---------+----------+-------------+
//
// The MAC covers what precedes it, so a client can use only the handles that it was
// given. Inode numbers are never reused, so a handle needs no generation.
type handle struct {
	export exportID
	ino    fs.Ino
	tag    mountTag
}

// A mountTag tells apart machines that have one address and one host name. MOUNT chooses it at random, and
// each handle passes it on to those that it leads to. 0 is none. To forge one only renumbers one's own locks.
type mountTag uint64

const (
	handleVersion = 1
	handleBody    = aes.BlockSize
	handleSize    = handleBody + 12
	tagSize       = 8
	maxHandle     = 64 // of any server
)

// A sealer makes and checks handles. A body is exactly one block, for which a
// block cipher is a MAC, and a cheap one: a READDIRPLUS makes hundreds.
type sealer struct{ cipher cipher.Block }

// A sealScratch is where a handle is made. A local one would escape to the heap.
type sealScratch [handleSize + tagSize]byte

// newSealer needs the cluster's key because the map's secret lies in clear on the
// drives. With that alone, whoever found a retired drive could forge handles, and
// reach every file from any one export.
func newSealer(clusterKey []byte, secret [32]byte, clusterID uint64) sealer {
	key := hmac.New(sha256.New, clusterKey)
	key.Write(binary.BigEndian.AppendUint64([]byte("shoal nfs handle"), clusterID))
	key.Write(secret[:])
	block, err := aes.NewCipher(key.Sum(nil))
	if err != nil {
		panic(err)
	}
	return sealer{block}
}

func (s sealer) seal(h handle, b *sealScratch) []byte {
	binary.BigEndian.PutUint64(b[0:], handleVersion<<exportIDBits|uint64(h.export))
	binary.BigEndian.PutUint64(b[8:], uint64(h.ino))
	s.cipher.Encrypt(b[handleBody:], b[:handleBody])
	if h.tag == 0 {
		return b[:handleSize]
	}
	return binary.BigEndian.AppendUint64(b[:handleSize], uint64(h.tag))
}

func (s sealer) open(sealed []byte, b *sealScratch) (handle, error) {
	isTagged := len(sealed) == handleSize+tagSize
	if (len(sealed) != handleSize && !isTagged) || sealed[0] != handleVersion {
		return handle{}, errBadHandle
	}
	h := handle{
		export: exportID(binary.BigEndian.Uint64(sealed) & (1<<exportIDBits - 1)),
		ino:    fs.Ino(binary.BigEndian.Uint64(sealed[8:])),
	}
	if isTagged {
		h.tag = mountTag(binary.BigEndian.Uint64(sealed[handleSize:]))
	}
	if subtle.ConstantTimeCompare(sealed, s.seal(h, b)) != 1 {
		// Most likely it is from a cluster that had this address before.
		return handle{}, fs.ErrStale
	}
	return h, nil
}

func (r *request) decodeHandle() (handle, error) {
	sealed := r.Args.Opaque(maxHandle)
	if err := r.Args.Err(); err != nil {
		return handle{}, err
	}
	return r.sealer.open(sealed, &r.scratch)
}

func (r *request) putHandle(ino fs.Ino) {
	r.givenHandle = ino
	r.Reply.Opaque(r.sealer.seal(handle{r.export.id, ino, r.tagFor(ino)}, &r.scratch))
}
