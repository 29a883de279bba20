package nfs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"shoal/internal/fs"
)

// A handle names an inode as reached through an export. To a client it is:
//
//	0      1           8         16         28
//	+------+-----------+---------+----------+
//	| kind | export id | inode   | MAC      |
//	+------+-----------+---------+----------+
//
// A handle below .snapshot has its realm before the MAC: the project, the directory and the snapshot.
//
// The MAC covers the rest, so a client can use only the handles that it was
// given. Inode numbers are never reused, so a handle needs no generation.
//
// Every mount of an export must get the same handles. Linux would otherwise cache a file once
// for each mount, and programs on one machine would overwrite each other's bytes.
type handle struct {
	export exportID
	ino    fs.Ino
	kind   handleKind
	realm  fs.Realm
}

type handleKind uint8

const (
	plainHandle      handleKind = 1
	hiddenNameHandle handleKind = 2 // See hiddenname.go.
	snapshotHandle   handleKind = 3
)

const (
	handleBody = aes.BlockSize
	handleSize = handleBody + macSize
	macSize    = 12
	realmSize  = 3 * 8
	maxHandle  = 64 // of any server
)

// A sealer makes and checks handles. A live file's body is exactly one block, for which a
// block cipher is a MAC, and a cheap one: a READDIRPLUS makes hundreds. A longer body gets
// a CBC-MAC, which is sound because the first block says how many follow.
type sealer struct{ cipher cipher.Block }

// A sealScratch is where a handle is made. A local one would escape to the heap.
type sealScratch [handleBody + realmSize + aes.BlockSize]byte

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
	binary.BigEndian.PutUint64(b[0:], uint64(h.kind)<<exportIDBits|uint64(h.export))
	binary.BigEndian.PutUint64(b[8:], uint64(h.ino))
	body := b[:handleBody]
	if h.kind == snapshotHandle {
		for _, ino := range [...]fs.Ino{h.realm.Project, h.realm.Dir, h.realm.Snapshot} {
			body = binary.BigEndian.AppendUint64(body, uint64(ino))
		}
	}
	mac := b[len(body):][:aes.BlockSize]
	clear(mac)
	for block := range slices.Chunk(body, aes.BlockSize) {
		subtle.XORBytes(mac, mac, block)
		s.cipher.Encrypt(mac, mac)
	}
	return b[:h.kind.size()]
}

// size is that of a sealed handle, or 0 if there is no such kind.
func (k handleKind) size() int {
	switch k {
	case plainHandle, hiddenNameHandle:
		return handleSize
	case snapshotHandle:
		return handleSize + realmSize
	}
	return 0
}

func kindIn(realm fs.Realm) handleKind {
	if realm.IsLive() {
		return plainHandle
	}
	return snapshotHandle
}

func (s sealer) open(sealed []byte, b *sealScratch) (handle, error) {
	if len(sealed) == 0 || len(sealed) != handleKind(sealed[0]).size() {
		return handle{}, errBadHandle
	}
	h := handle{
		export: exportID(binary.BigEndian.Uint64(sealed) & (1<<exportIDBits - 1)),
		ino:    fs.Ino(binary.BigEndian.Uint64(sealed[8:])),
		kind:   handleKind(sealed[0]),
	}
	if h.kind == snapshotHandle {
		for i, ino := range [...]*fs.Ino{&h.realm.Project, &h.realm.Dir, &h.realm.Snapshot} {
			*ino = fs.Ino(binary.BigEndian.Uint64(sealed[handleBody+8*i:]))
		}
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
	r.Reply.Opaque(r.sealer.seal(handle{r.export.id, ino, r.handleKindFor(ino), r.realm}, &r.scratch))
}
