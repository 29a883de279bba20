// Package nfsclient is an NFSv3 and MOUNT client (RFC 1813) for the native mount,
// benchmarks and tests. Each method is one procedure, and nothing is cached.
//
// A Client over a Conn sends every call exactly once, so a history recorded
// through it is what the server saw. Over a Failover it outlives front-ends.
package nfsclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"shoal/internal/nfs/xdr"
)

// The RPC programs, and the version of both.
const (
	ProgramNFS   = 100003
	ProgramMount = 100005
	version      = 3
)

// Cred is an AUTH_SYS credential. The zero Cred is root.
type Cred struct {
	Machine  string
	UID, GID uint32
	Groups   []uint32
	// Lease, unless zero, makes every change fail with ErrExpired once that lease has ended.
	Lease Lease
	// Mount, unless zero, is the random number of a native mount. Its handles then
	// outlast their files' names, for as long as it calls Hold.
	Mount uint64
	// Resends promises a Shoal server that the caller keeps each Unstable write until a Commit
	// has returned its verifier, and otherwise sends it again before it reports success.
	// Without that promise, the server makes every write durable.
	Resends bool
	// IsLinux is for tests and benchmarks that play the part of Linux's own client.
	IsLinux bool
	// Stamp, unless zero, is for tests that play the part of some other client.
	Stamp uint32
}

// stamp is a field of AUTH_SYS that other servers ignore. Shoal takes a 0 there for Linux.
func (c *Cred) stamp() uint32 {
	const stampResends, stampPlain = 0x53485253, 0x5348434C
	switch {
	case c.Resends:
		return stampResends
	case c.IsLinux:
		return 0
	}
	return cmp.Or(c.Stamp, stampPlain)
}

// Client issues procedures. It is a small value: copy it to vary a field.
type Client struct {
	Transport
	Cred Cred
	// XID, unless zero, is used in place of a fresh xid. It is for callers that
	// retransmit by themselves.
	XID uint32
	// Departure, if not nil, dates the changes that are sent after it.
	Departure Departure
	// Replaces, unless 0, has a Shoal server refuse an Rmdir or a Rename with ErrStale, unless the name that is to go has this FileID.
	Replaces uint64
	// Moves is the same for the old name of a Rename.
	Moves uint64
}

// Dial returns a Client, acting as root, over one connection with no time-out.
func Dial(ctx context.Context, addr string) (Client, error) {
	conn, err := DialConn(ctx, addr, 0)
	if err != nil {
		return Client{}, err
	}
	return Client{Transport: conn}, nil
}

// As returns a Client that shares c's transport but acts as another user.
func (c Client) As(cred Cred) Client {
	c.Cred = cred
	return c
}

// WithXID returns a Client whose calls all carry xid.
func (c Client) WithXID(xid uint32) Client {
	c.XID = xid
	return c
}

// Servers recognise a retransmission by its xid and its sender's address, so
// all the connections of a process draw from one sequence.
var (
	firstXID = rand.Uint32()
	usedXIDs atomic.Uint32
)

// NewXID returns a fresh xid, never zero.
func NewXID() uint32 {
	for {
		if xid := firstXID + usedXIDs.Add(1); xid != 0 {
			return xid
		}
	}
}

// Raw calls any procedure with arguments that are already encoded, and returns
// its encoded results.
func (c Client) Raw(ctx context.Context, program, procedure uint32, args []byte) ([]byte, error) {
	d := c.exchange(ctx, &Call{Message: append(c.header(program, procedure), args...)})
	return d.Rest(), d.Err()
}

// header starts a call message.
func (c Client) header(program, procedure uint32) encoder {
	return c.headerFor(program, version, procedure)
}

// headerFor starts a call to any version of a program.
func (c Client) headerFor(program, version, procedure uint32) encoder {
	const typeCall, rpcVersion, authNone, authSys, usualSize = 0, 2, 0, 1, 224
	xid := c.XID
	if xid == 0 {
		xid = NewXID()
	}
	e := make(encoder, 0, usualSize)
	e = e.u32(xid).u32(typeCall).u32(rpcVersion).u32(program).u32(version).u32(procedure)

	cred := &c.Cred
	credSize := 20 + xdr.Padded(len(cred.Machine)) + 4*len(cred.Groups)
	if cred.Mount != 0 {
		credSize += 4 + 8
	}
	isLeased := cred.Lease != Lease{}
	if isLeased {
		e = e.u32(authLease).u32(uint32(credSize + 4 + len(cred.Lease)))
	} else {
		e = e.u32(authSys).u32(uint32(credSize))
	}
	e = e.u32(cred.stamp()).string(cred.Machine).u32(cred.UID).u32(cred.GID).u32(uint32(len(cred.Groups)))
	for _, group := range cred.Groups {
		e = e.u32(group)
	}
	if isLeased {
		e = e.opaque(cred.Lease[:])
	}
	if cred.Mount != 0 {
		const mountTag = 0x53484D31
		e = e.u32(mountTag).u64(cred.Mount)
	}
	return e.u32(authNone).u32(0)
}

func (c Client) exchange(ctx context.Context, call *Call) decoder {
	call.XID = binary.BigEndian.Uint32(call.Message)
	call.Departure = c.Departure
	if err := c.RoundTrip(ctx, call); err != nil {
		return decoder{failure: err}
	}
	return newDecoder(call.Reply)
}

// run makes a call whose results open with a status, and consumes that.
func (c Client) run(ctx context.Context, message encoder) decoder {
	d := c.exchange(ctx, &Call{Message: message})
	d.status()
	return d
}
