package nfs

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
)

const (
	// A refusal is remembered for longer than the 5 s after which Linux repeats a call.
	refusalMemory = 30 * time.Second
	maxRefusals   = 4096
	// Unless a fault has left a backlog, doubts about a connection's dates end well within longestDoubt.
	longestDoubt = 15 * time.Second
)

// refusals are the renames that have lately been refused for their age. Every call on a
// connection that is never idle looks old, and so does each repetition of one. But a client
// that repeats a call has shown that it still wants it: see fs.Caller.InsistsSince.
type refusals struct {
	mu sync.Mutex
	// byCall is by fingerprint, since a repetition has a new xid, and perhaps another connection.
	byCall map[uint64]refusal
}

type refusal struct{ firstReceived, at time.Time }

func fingerprint(c *rpc.Call, args []byte) uint64 {
	addr := c.Peer.Addr().As16()
	return xxhash.Sum64(codec.Writer{}.Bytes(addr[:]).Uint(uint64(c.Credential.UID)).Bytes(args))
}

func (all *refusals) note(c *rpc.Call, args []byte, firstReceived time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byCall == nil || len(all.byCall) >= maxRefusals {
		all.byCall = map[uint64]refusal{}
	}
	all.byCall[fingerprint(c, args)] = refusal{firstReceived, time.Now()}
}

// take forgets the refusal of the call that c repeats, and returns when its first copy was
// received. It returns the zero time if c repeats none.
func (all *refusals) take(c *rpc.Call, args []byte) (firstReceived time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byCall) == 0 {
		return firstReceived
	}
	key := fingerprint(c, args)
	refused := all.byCall[key]
	delete(all.byCall, key)
	if c.Received.After(refused.at) && c.Received.Sub(refused.at) < refusalMemory {
		firstReceived = refused.firstReceived
	}
	return firstReceived
}

// needsNewConnection reports whether the repetition of a call that is too old would look as old on this one.
func (r *request) needsNewConnection() bool {
	return r.InDoubt && r.Received.Sub(r.Arrived) > longestDoubt
}

// serveMindingAge serves a call, and sees to it that one which is refused for its age can get through later.
func (r *request) serveMindingAge(p *procedure, ino fs.Ino, args []byte) error {
	isRename := p.name == "rename"
	if isRename && !r.InDoubt && !r.WasDelayed {
		r.caller.InsistsSince = r.refusedRenames.take(r.Call, args)
	}
	if !r.caller.InsistsSince.IsZero() {
		r.caller.Received = r.Received // It may have waited long behind its connection's other calls.
	}
	err := p.serve(r, ino)
	switch {
	case !errors.Is(err, fs.ErrTooOld):
	case r.needsNewConnection():
		return rpc.ErrReconnect
	case isRename:
		r.refusedRenames.note(r.Call, args, cmp.Or(r.caller.InsistsSince, r.Received))
	}
	return err
}
