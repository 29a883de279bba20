package schema

import (
	"bytes"
	"fmt"

	"shoal/internal/codec"
)

// An Upload is a multipart upload in progress.
type Upload struct {
	ID      Ino
	Key     string
	UID     uint32
	Started Time
	Meta    []byte // not in listings
}

// Name is what clients call an upload: its start, then its inode, in hex. Names therefore
// sort by age, and a listing can resume after an upload that no longer exists.
func (u Upload) Name() string { return fmt.Sprintf("%016x%016x", uint64(u.Started), uint64(u.ID)) }

const uploadKeySize = 1 + 1 + 8 + 8

func (u Upload) Encode() []byte {
	return codec.Writer(nil).Uint(uint64(u.UID)).Word(uint64(u.Started)).String(u.Key)
}

func ReadUpload(r *codec.Reader, id Ino) Upload {
	return Upload{ID: id, UID: uint32(r.Uint()), Started: Time(r.Word()), Key: string(r.Bytes())}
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
