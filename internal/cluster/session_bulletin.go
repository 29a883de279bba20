package cluster

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/fabric"
)

// A bulletin is a few kilobytes that a front-end leaves for operators' tools: too much
// for a heartbeat, and not worth keeping. So it has one copy, in a place that belongs to
// the session's slot. The slots are dealt out over the drives that are up. When those
// change, the places do, and a bulletin is missing until its session posts the next.
//
//	0     4         8        12
//	| crc | session | length | content | zeros |
const (
	bulletinSize       = 8 << 10
	bulletinHeaderSize = 12
	// MaxBulletin bounds the content of a bulletin.
	MaxBulletin = bulletinSize - bulletinHeaderSize

	bulletinsOffset   = headerOffset + headerSize + maxBody
	bulletinsPerDrive = (reservedSize - bulletinsOffset) / bulletinSize
)

// A Bulletin is what one front-end has last posted.
type Bulletin struct {
	Frontend string
	Session  SessionID
	Content  []byte // nil if there is none, or it cannot be read
}

// bulletinPlace returns where a slot's bulletin lies. If there are more slots than
// places, some share one, and their bulletins displace each other.
func bulletinPlace(upDrives []DriveID, slot uint16) (DriveID, int64) {
	round := int(slot) / len(upDrives) % bulletinsPerDrive
	return upDrives[int(slot)%len(upDrives)], bulletinsOffset + int64(round)*bulletinSize
}

// PostBulletin replaces the session's bulletin. It tries until ctx ends, unless it
// fails with fabric.ErrNoSpace.
func (s *Session) PostBulletin(ctx context.Context, content []byte) error {
	if len(content) > MaxBulletin {
		panic("cluster: bulletin is longer than MaxBulletin")
	}
	// All of the place is written, so that a drive has taken the space for it before its host fills up.
	data := make([]byte, bulletinSize)
	le.PutUint32(data[4:], uint32(s.self.ID))
	le.PutUint32(data[8:], uint32(len(content)))
	copy(data[bulletinHeaderSize:], content)
	le.PutUint32(data, checksum(data[4:]))
	for {
		m := s.Map()
		upDrives := m.upDrives()
		if len(upDrives) == 0 {
			return fabric.ErrUnreachable
		}
		drive, offset := bulletinPlace(upDrives, s.self.Slot)
		ops := []Op{{Drive: drive, Op: fabric.Op{Verb: fabric.Write, Patches: []fabric.Patch{{Offset: offset, Data: data}}}}}
		s.Do(m, ops)
		if err := ops[0].Err; err == nil || errors.Is(err, fabric.ErrNoSpace) {
			return err
		}
		if err := s.Await(ctx, m, ops[0].Err); err != nil {
			return err
		}
	}
}

// ReadBulletins returns a bulletin for each front-end that has a session. It does not
// wait for hardware that is missing.
func (s *Session) ReadBulletins(ctx context.Context) ([]Bulletin, error) {
	for {
		m, err := s.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		upDrives := m.upDrives()
		if len(upDrives) == 0 {
			return nil, fabric.ErrUnreachable
		}
		frontends := slices.DeleteFunc(slices.Clone(m.Sessions), func(x SessionInfo) bool { return x.Tool })
		ops := make([]Op, len(frontends))
		for i, f := range frontends {
			drive, offset := bulletinPlace(upDrives, f.Slot)
			ops[i] = Op{Drive: drive, Op: fabric.Op{Verb: fabric.Read, Offset: offset, Into: make([]byte, bulletinSize)}}
		}
		s.Do(m, ops)
		if slices.ContainsFunc(ops, func(op Op) bool { return errors.Is(op.Err, fabric.ErrStaleEpoch) }) {
			if err := s.Await(ctx, m, fabric.ErrStaleEpoch); err != nil {
				return nil, err
			}
			continue
		}
		bulletins := make([]Bulletin, len(frontends))
		for i, f := range frontends {
			bulletins[i] = Bulletin{Frontend: f.Name, Session: f.ID}
			if ops[i].Err == nil {
				bulletins[i].Content = decodeBulletin(ops[i].Into, f.ID)
			}
		}
		return bulletins, nil
	}
}

// decodeBulletin returns nil unless the bulletin is intact, and is the given session's.
func decodeBulletin(data []byte, author SessionID) []byte {
	length := le.Uint32(data[8:])
	if le.Uint32(data) != checksum(data[4:]) || SessionID(le.Uint32(data[4:])) != author || length > MaxBulletin {
		return nil
	}
	return data[bulletinHeaderSize:][:length]
}
