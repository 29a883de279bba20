package cluster

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"shoal/internal/fabric"
)

// formatVersion covers all of the reserved space.
const formatVersion = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// A header is a witness's state as a Paxos acceptor. The map that it accepted
// follows it, as JSON, and one CAS on the header changes both. Little-endian:
//
//	0     4         5        6         7   8         16         24      32      40      48       52    56  64
//	| crc | version | chosen | retired | - | cluster | promised | nonce | epoch | round | length | sum | - |
//
// A header that fails its checksum, or belongs to another cluster, is blank:
// the witness has forgotten, and has no vote. One that a recovery has retired has
// none either, and earlier builds take it for blank. Its map can still be read.
// In place of a promise it has round 0, and for a nonce the epoch of the recovery's map.
type header struct {
	raw     [headerSize]byte // as read
	blank   bool
	retired bool

	promised ballot
	// The accepted map: its epoch, the round that proposed it, whether it is
	// known to be chosen, and the length and checksum of its JSON.
	epoch  uint64
	round  uint64
	chosen bool
	length uint32
	sum    uint32
}

const (
	headerSize = 64
	clusterAt  = 8 // within it
	maxBody    = fabric.MaxFastWrite - headerSize
)

// A ballot is one attempt to choose a map. Ballots are ordered by round alone,
// for a witness promises each round once; the nonce tells a proposer whose CAS
// was resent that the promise is its own.
type ballot struct{ round, nonce uint64 }

var le = binary.LittleEndian

func (p port) encodeHeader(h header) (b [headerSize]byte) {
	b[4] = formatVersion
	b[5] = byte(bit(h.chosen))
	b[6] = byte(bit(h.retired))
	le.PutUint64(b[clusterAt:], p.cluster)
	le.PutUint64(b[16:], h.promised.round)
	le.PutUint64(b[24:], h.promised.nonce)
	le.PutUint64(b[32:], h.epoch)
	le.PutUint64(b[40:], h.round)
	le.PutUint32(b[48:], h.length)
	le.PutUint32(b[52:], h.sum)
	le.PutUint32(b[0:], checksum(b[4:]))
	return b
}

// decodeHeader returns a header as it counts in a vote.
func (p port) decodeHeader(b []byte) header {
	h := p.decodeRecord(b)
	if h.retired {
		return header{raw: h.raw, blank: true, retired: true}
	}
	return h
}

// decodeRecord returns a header for those who look for a copy of the map.
func (p port) decodeRecord(b []byte) header {
	h := header{
		raw:      [headerSize]byte(b),
		chosen:   b[5] == 1,
		retired:  b[6] == 1,
		promised: ballot{le.Uint64(b[16:]), le.Uint64(b[24:])},
		epoch:    le.Uint64(b[32:]),
		round:    le.Uint64(b[40:]),
		length:   le.Uint32(b[48:]),
		sum:      le.Uint32(b[52:]),
	}
	if p.encodeHeader(h) != h.raw || h.length > maxBody {
		return header{raw: h.raw, blank: true}
	}
	return h
}

// retiredFor returns the epoch of the map that a recovery was about to install, or 0.
// Earlier builds left the last promise in place, and no promise has round 0.
func (h header) retiredFor() uint64 {
	if !h.retired || h.promised.round != 0 {
		return 0
	}
	return h.promised.nonce
}

// garbled tells a damaged header from one that was never written.
func (h header) garbled() bool { return h.blank && !h.retired && h.raw != [headerSize]byte{} }

// compare orders headers by epoch. Within one, a chosen map outranks the rest,
// and then the later round.
func (h header) compare(other header) int {
	return cmp.Or(cmp.Compare(h.epoch, other.epoch), cmp.Compare(bit(h.chosen), bit(other.chosen)), cmp.Compare(h.round, other.round))
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (h header) sameBody(other header) bool {
	return h.epoch == other.epoch && h.length == other.length && h.sum == other.sum
}

// accepting returns the header of a witness that has accepted body under b.
func accepting(b ballot, epoch uint64, body []byte) header {
	return header{promised: b, epoch: epoch, round: b.round, length: uint32(len(body)), sum: checksum(body)}
}

// top returns the witness whose header outranks the rest.
func top(headers map[DriveID]header) (id DriveID, best header) {
	for d, h := range headers {
		if order := h.compare(best); order > 0 || order == 0 && d < id {
			id, best = d, h
		}
	}
	return id, best
}

func (p port) readHeader() (header, error) {
	b, err := p.read(headerOffset, headerSize)
	return p.decodeHeader(b), err
}

var (
	errRotten    = errors.New("witness's copy of the map is damaged")
	errContended = errors.New("another front-end is changing the map")
	errTooLarge  = errors.New("map has outgrown its space")
)

// readMap reads the map that h describes.
func (p port) readMap(h header) (*Map, error) {
	body, err := p.readBody(h)
	if err != nil {
		return nil, err
	}
	return decodeMap(body)
}

func (p port) readBody(h header) ([]byte, error) {
	b, err := p.read(headerOffset, headerSize+int(h.length))
	switch {
	case err != nil:
		return nil, err
	case !p.decodeRecord(b).sameBody(h):
		return nil, errContended
	case checksum(b[headerSize:]) != h.sum:
		return nil, errRotten
	}
	return b[headerSize:], nil
}

// rotten reports whether the map that h describes can be seen to be damaged.
func (p port) rotten(h header) bool {
	_, err := p.readBody(h)
	return errors.Is(err, errRotten)
}

func decodeMap(body []byte) (*Map, error) {
	m := new(Map)
	err := json.Unmarshal(body, m)
	// This comes first, so that a later build's map is never taken for a damaged one.
	// Unmarshal fills in what it can, even if other fields have changed their types.
	if err := cmp.Or(m.checkFeatures(), m.checkPageFormats()); err != nil {
		return nil, err
	}
	if err == nil {
		err = m.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRotten, err)
	}
	return m, nil
}

func encodeMap(m *Map) ([]byte, error) {
	body, err := json.Marshal(m)
	if len(body) > maxBody {
		return nil, errTooLarge
	}
	return body, err
}

// install makes the witness hold a chosen map, outside Paxos. Its caller may have been paused since
// it decided to. So mayReplace is asked about the header, and the swap expects that very one.
func (p port) install(m *Map, mayReplace func(header) error) error {
	body, err := encodeMap(m)
	if err != nil {
		return err
	}
	installed := accepting(ballot{}, m.Epoch, body)
	installed.chosen = true
	found, err := p.readHeader()
	if err != nil {
		return err
	}
	_, err = p.update(found, func(h header) (header, []byte, error) {
		if h.chosen && h.sameBody(installed) {
			return h, body, nil
		}
		return installed, body, mayReplace(h)
	})
	return err
}

// A rule is what an acceptor does on a message: given its header, the next one
// and, if that changes, the next body; or a refusal.
type rule func(header) (next header, body []byte, err error)

// maxSwaps bounds the CASes of one update.
const maxSwaps = 4

// update plays the part of a passive witness: it applies a rule to the header,
// by CAS, starting from a guess at what the header is. It returns the header as
// last seen.
func (p port) update(h header, apply rule) (header, error) {
	for range maxSwaps {
		next, body, err := apply(h)
		if err != nil {
			return h, err
		}
		next.raw = p.encodeHeader(next)
		found := make([]byte, headerSize)
		op := fabric.Op{
			Verb:    fabric.CAS,
			Compare: fabric.Patch{Offset: headerOffset, Data: h.raw[:]},
			Patches: []fabric.Patch{{Offset: headerOffset, Data: next.raw[:]}},
			Offset:  headerOffset,
			Into:    found,
		}
		if body != nil {
			op.Patches = append(op.Patches, fabric.Patch{Offset: bodyOffset, Data: body})
		}
		switch err := p.do(op); {
		case err == nil:
			return next, nil
		case !errors.Is(err, fabric.ErrMismatch):
			return h, err
		}
		h = p.decodeHeader(found)
	}
	return h, errContended
}
