package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// An Upload is a multipart upload in progress.
type Upload struct {
	ID      Ino
	Key     string
	UID     uint32
	Started Time
	Meta    []byte // not in listings
	// SortKey is the start of Key, or empty if it was begun without the feature SortedUploads. It is the Name of its inode too.
	SortKey string
}

// Name is what clients call an upload: its start, then its inode, in hex. Names therefore
// sort by age, and a listing can resume after an upload that no longer exists.
func (u Upload) Name() string { return fmt.Sprintf("%016x%016x", uint64(u.Started), uint64(u.ID)) }

// Uploads are sharded by the session that started them, so that when every rank of a job starts one in the
// same bucket, each session has a leaf to itself. Within a shard they are in order, so a listing can seek.
//
//	| 'u' | shard | bucket | id |
//	| 'u' | shard | bucket | sortedMark | sort key | 0 | id |
const (
	UploadShards = 256
	// sortedMark comes after every id.
	sortedMark = "\xff\xff\xff\xff\xff\xff\xff\xff"
	// maxSortKey keeps a record's key, and the inode, no longer than those of a file with the longest name.
	maxSortKey = 232

	uploadPrefixSize = 1 + 1 + 8
	uploadIDSize     = 8
)

// SortKeyOfUpload cuts a key short if need be.
func SortKeyOfUpload(key string) string { return key[:min(len(key), maxSortKey)] }

func UploadShardKey(s cluster.SessionID) codec.Writer {
	return codec.Writer{keyspace.Uploads, byte(s % UploadShards)}
}

// UploadRanges returns a bucket's uploads in a session's shard: those without a sort key, and those from the given one on.
func UploadRanges(s cluster.SessionID, bucket Ino, sortKey string) (unsorted, sorted txn.Range) {
	prefix := UploadShardKey(s).Word(uint64(bucket))
	mark := slices.Concat(prefix, []byte(sortedMark))
	return txn.Range{From: prefix, To: mark}, txn.Range{From: slices.Concat(mark, []byte(sortKey)), To: keyspace.End(prefix)}
}

func UploadKey(bucket, id Ino, sortKey string) []byte {
	key := UploadShardKey(id.Session()).Word(uint64(bucket))
	if sortKey != "" {
		key = append(key, sortedMark+sortKey+"\x00"...)
	}
	return key.Word(uint64(id))
}

func IsUploadKey(key []byte) bool {
	if len(key) < uploadPrefixSize+uploadIDSize || key[0] != keyspace.Uploads {
		return false
	}
	middle := middleOfUploadKey(key)
	return middle == "" || len(middle) > len(sortedMark)+1 && strings.HasPrefix(middle, sortedMark) && strings.HasSuffix(middle, "\x00")
}

func middleOfUploadKey(key []byte) string {
	return string(key[uploadPrefixSize : len(key)-uploadIDSize])
}

func IDOfUpload(key []byte) Ino { return Ino(binary.BigEndian.Uint64(key[len(key)-uploadIDSize:])) }

func BucketOfUpload(key []byte) Ino { return Ino(binary.BigEndian.Uint64(key[2:])) }

func (u Upload) Encode() []byte {
	return codec.Writer(nil).Uint(uint64(u.UID)).Word(uint64(u.Started)).String(u.Key)
}

// ReadUpload decodes the record that has the given key.
func ReadUpload(r *codec.Reader, key []byte) Upload {
	u := Upload{UID: uint32(r.Uint()), Started: Time(r.Word()), Key: string(r.Bytes())}
	u.ID = IDOfUpload(key)
	u.SortKey = strings.TrimSuffix(strings.TrimPrefix(middleOfUploadKey(key), sortedMark), "\x00")
	return u
}

// A Part is one part of an upload, or the source of a clone.
//
//	| ino | number | size | modified | tag | [ depth | cut | offset ]
type Part struct {
	Number   int
	Size     int64
	Tag      []byte
	Modified Time

	Ino Ino
	// Depth, if not 0, says that Ino may have a base itself. It is how many clones deep that goes.
	Depth int
	// Cut is set for the source of a clone. The part is then that file as of the cut, from Offset on.
	Cut    uint64
	Offset int64
}

func (p Part) Encode() []byte {
	w := codec.Writer(nil).Uint(uint64(p.Ino)).Uint(uint64(p.Number)).Int(p.Size).Word(uint64(p.Modified)).Bytes(p.Tag)
	if p.Depth > 0 {
		w = w.Uint(uint64(p.Depth)).Uint(p.Cut).Int(p.Offset)
	}
	return w
}

func ReadPart(r *codec.Reader) Part {
	p := Part{Ino: Ino(r.Uint()), Number: int(r.Uint()), Size: r.Int(), Modified: Time(r.Word()), Tag: bytes.Clone(r.Bytes())}
	if r.More() {
		p.Depth, p.Cut, p.Offset = int(r.Uint()), r.Uint(), r.Int()
	}
	return p
}
