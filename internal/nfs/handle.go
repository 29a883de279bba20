package nfs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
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
// Every mount of an export by Linux must get the same handles. It would otherwise cache a file once
// for each mount, and programs on one machine would overwrite each other's bytes.
// A mount by libnfs has a tag after the MAC: see mountTag.
type handle struct {
	export exportID
	ino    fs.Ino
	kind   handleKind
	realm  fs.Realm
	tag    mountTag
}

// A mountTag tells apart the mounts of libnfs, and is 0 for all others. libnfs gives every process the same
// machine name, and makes its first xid and its credential's stamp from its pid and the uptime. So two
// processes can send the very same bytes, and one's call would be answered from the other's receipt.
//
// A tag is drawn at MOUNT, and each handle in a reply has that of the call's first handle. It is thus in
// the arguments of every call and of its retransmissions, and so in their id. It gives no rights.
type mountTag uint64

// newMountTag returns the tag for a client that is mounting.
//
// A program may give libnfs another machine name. It is then known by the NULL call with which it begins
// each connection: that bears the user's credential, where Linux's bears none. Shoal's own clients
// start their xids at random, and choose where to send a file's appends by its handle.
func (s *Server) newMountTag(c *rpc.Call) mountTag {
	stamp := c.Credential.Stamp
	isLinuxOrShoal := stamp == 0 || stamp == stampOfShoal || stamp == stampResends
	isLibnfs := string(c.Credential.Machine) == "libnfs" || (c.PingedAsUser && !isLinuxOrShoal)
	if !isLibnfs {
		return 0
	}
	return mountTag(rand.Uint64() | 1)
}

func (t mountTag) size() int {
	if t == 0 {
		return 0
	}
	return tagSize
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
	tagSize    = 8
	maxHandle  = 64 // of any server
)

// A sealer makes and checks handles. A live file's body is exactly one block, for which a
// block cipher is a MAC, and a cheap one: a READDIRPLUS makes hundreds. A longer body gets
// a CBC-MAC, which is sound because the first block says how many follow.
type sealer struct{ cipher cipher.Block }

// A sealScratch is where a handle is made. A local one would escape to the heap.
type sealScratch [maxHandle]byte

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
	sealed := b[:h.kind.size()]
	if h.tag != 0 {
		sealed = binary.BigEndian.AppendUint64(sealed, uint64(h.tag))
	}
	return sealed
}

// size is that of a sealed handle with no tag, or 0 if there is no such kind.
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
	if len(sealed) == 0 {
		return handle{}, errBadHandle
	}
	size := handleKind(sealed[0]).size()
	isTagged := size != 0 && len(sealed) == size+tagSize
	if len(sealed) != size && !isTagged {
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
	if isTagged {
		h.tag = mountTag(binary.BigEndian.Uint64(sealed[size:]))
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
	r.Reply.Opaque(r.sealer.seal(handle{r.export.id, ino, r.handleKindFor(ino), r.realm, r.tag}, &r.scratch))
}
