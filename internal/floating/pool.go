package floating

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// The records, all big-endian. Members and claims lie together, since every
// front-end reads them several times a second. Flows are read only by an heir.
//
//	member  'b' 1 session:4           version:1 term:8 worth:1 contact:4 peer:4 passes check:1 declines:1 (earlier builds stop sooner)
//	claim   'b' 2 address:4           version:1 holder:4 (0 for none)
//	flows   'b' 3 address:4 part:1    version:1 { client:4 client port:2 port:2 }...
const (
	memberKind byte = iota + 1
	claimKind
	flowsKind

	formatVersion = 1
)

// MaxAddresses bounds the pool.
const MaxAddresses = 1024

var (
	be = binary.BigEndian

	errFormat = errors.New("the pool of addresses is damaged, or was written by a later version of Shoal")
	// errMoved means that a claim is no longer as it was read.
	errMoved = errors.New("the address has changed hands")
)

func key(kind byte, rest ...byte) []byte { return append([]byte{keyspace.Addresses, kind}, rest...) }

func memberKey(id cluster.SessionID) []byte { return be.AppendUint32(key(memberKind), uint32(id)) }
func claimKey(addr netip.Addr) []byte       { return key(claimKind, addr.AsSlice()...) }

// These are offsets in a member's record.
const contactAt, echoesAt, declinesAt, memberSize = 9, 14, 19, 20

func memberValue(term uint64, c contact, e echoes, declines bool) []byte {
	value := make([]byte, memberSize)
	value[0] = formatVersion
	be.PutUint64(value[1:], term)
	value[contactAt] = byte(c.worth)
	copy(value[contactAt+1:], c.addr.AsSlice())
	copy(value[echoesAt:], e.peer.AsSlice())
	if e.passesCheck {
		value[echoesAt+4] = 1
	}
	if declines {
		value[declinesAt] = 1
	}
	return value
}

func isOfEarlierBuild(value []byte) bool { return len(value) <= declinesAt }

// declinesIn reports whether a member's record asks for no more addresses.
func declinesIn(value []byte) bool { return !isOfEarlierBuild(value) && value[declinesAt] == 1 }

// contactIn returns one of no worth if a member's record names no contact.
func contactIn(value []byte) contact {
	if len(value) < echoesAt {
		return contact{}
	}
	return contact{netip.AddrFrom4([4]byte(value[contactAt+1:])), worth(value[contactAt])}
}

// echoesIn returns a peer that is not in the pool if a member's record names none.
func echoesIn(value []byte) echoes {
	if len(value) < declinesAt {
		return echoes{}
	}
	return echoes{netip.AddrFrom4([4]byte(value[echoesAt:])), value[echoesAt+4] == 1}
}

func claimValue(holder cluster.SessionID) []byte {
	return be.AppendUint32([]byte{formatVersion}, uint32(holder))
}

// A claim says which session may answer at an address.
type claim struct {
	addr   netip.Addr
	holder cluster.SessionID
}

// A pool is the addresses, and the sessions that offer to hold them, each in order.
type pool struct {
	claims  []claim
	members []cluster.SessionID
	// enrolments has the record of each member.
	enrolments map[cluster.SessionID][]byte
}

func readPool(ctx context.Context, db *txn.DB) (p pool, _ error) {
	var malformed error
	p.enrolments = map[cluster.SessionID][]byte{}
	err := db.Scan(ctx, key(memberKind), key(flowsKind), func(key, value []byte) bool {
		switch {
		case len(key) != 6 || value[0] != formatVersion || key[1] == claimKind && len(value) != 5:
			malformed = errFormat
		case key[1] == memberKind:
			id := cluster.SessionID(be.Uint32(key[2:]))
			p.members = append(p.members, id)
			p.enrolments[id] = bytes.Clone(value)
		default:
			p.claims = append(p.claims, claim{netip.AddrFrom4([4]byte(key[2:])), cluster.SessionID(be.Uint32(value[1:]))})
		}
		return malformed == nil
	})
	return p, cmp.Or(err, malformed)
}

func (p pool) has(addr netip.Addr) bool {
	_, found := slices.BinarySearchFunc(p.claims, addr, func(c claim, addr netip.Addr) int { return c.addr.Compare(addr) })
	return found
}

// pass gives an address to heir, provided that its claim is still c.
func (c claim) pass(ctx context.Context, db *txn.DB, heir cluster.SessionID) error {
	return db.Run(ctx, func(tx *txn.Tx) error { return c.passIn(tx, heir) })
}

// take is pass for an heir that has given the holder up. It also needs the holder's
// record as a member to be what it was then, or still absent if enrolment is nil.
func (c claim) take(ctx context.Context, db *txn.DB, heir cluster.SessionID, enrolment []byte) error {
	return db.Run(ctx, func(tx *txn.Tx) error {
		if !bytes.Equal(tx.Get(memberKey(c.holder)), enrolment) {
			return errMoved
		}
		return c.passIn(tx, heir)
	})
}

func (c claim) passIn(tx *txn.Tx, heir cluster.SessionID) error {
	if !bytes.Equal(tx.Get(claimKey(c.addr)), claimValue(c.holder)) {
		return errMoved
	}
	tx.Put(claimKey(c.addr), claimValue(heir))
	return nil
}

func put(ctx context.Context, db *txn.DB, key, value []byte) error {
	return db.Run(ctx, func(tx *txn.Tx) error {
		tx.Put(key, value)
		return nil
	})
}

// Add puts addresses in the pool, and leaves alone those that are in it.
func Add(ctx context.Context, db *txn.DB, addrs ...netip.Addr) error {
	p, err := readPool(ctx, db)
	if err != nil {
		return err
	}
	addrs = slices.DeleteFunc(slices.Clone(addrs), p.has)
	if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return !a.Is4() || !a.IsGlobalUnicast() }); i >= 0 {
		return fmt.Errorf("%v cannot float; give a free IPv4 address of the front-ends' network", addrs[i])
	}
	if len(p.claims)+len(addrs) > MaxAddresses {
		return fmt.Errorf("the pool holds at most %d addresses; a few for each front-end are enough", MaxAddresses)
	}
	for _, addr := range addrs {
		if err := db.Run(ctx, func(tx *txn.Tx) error {
			if tx.Get(claimKey(addr)) == nil {
				tx.Put(claimKey(addr), claimValue(0))
			}
			return nil
		}); err != nil {
			return fmt.Errorf("add %v: %w", addr, err)
		}
	}
	return nil
}

// Remove takes addresses out of the pool. Their clients lose the cluster.
func Remove(ctx context.Context, db *txn.DB, addrs ...netip.Addr) error {
	p, err := readPool(ctx, db)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return !p.has(a) }); i >= 0 {
		return fmt.Errorf("%v is not in the pool; see 'shoal address list'", addrs[i])
	}
	for _, addr := range addrs {
		if err := db.Run(ctx, func(tx *txn.Tx) error {
			tx.Put(claimKey(addr), nil)
			putFlows(tx, addr, nil)
			return nil
		}); err != nil {
			return fmt.Errorf("remove %v: %w", addr, err)
		}
	}
	return nil
}

// An Address is one of the pool's, as an operator sees it.
type Address struct {
	Addr netip.Addr `json:"address"`
	// Frontend and Session are zero while no live front-end holds the address.
	Frontend string            `json:"frontend"`
	Session  cluster.SessionID `json:"session"`
}

// List returns the pool, in order.
func List(ctx context.Context, s *cluster.Session, db *txn.DB) ([]Address, error) {
	p, err := readPool(ctx, db)
	if err != nil {
		return nil, fmt.Errorf("list the floating addresses: %w", err)
	}
	sessions := s.Map().Sessions
	list := make([]Address, len(p.claims))
	for i, c := range p.claims {
		list[i].Addr = c.addr
		at := slices.IndexFunc(sessions, func(s cluster.SessionInfo) bool { return s.ID == c.holder })
		if at >= 0 && slices.Contains(p.members, c.holder) {
			list[i].Frontend, list[i].Session = sessions[at].Name, c.holder
		}
	}
	return list, nil
}
