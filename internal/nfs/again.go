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
	"shoal/internal/pace"
)

const (
	// A refusal is remembered for longer than the 5 s after which Linux repeats a call.
	refusalMemory = 30 * time.Second
	maxRefusals   = 4096

	// A kernel that has been made to reconnect for this long, for one call, is told to sleep instead.
	maxHurrying = 5 * time.Second
	// Before each close it waits for this share of the time for which it has been trying.
	backOffShare = 8
	// The start of a call's arguments is enough for its fingerprint. That holds both names of a rename.
	fingerprinted = 1024
)

// refusals are calls that have lately been refused for their age.
type refusals struct {
	mu sync.Mutex
	// byCall is by fingerprint, since a repetition has a new xid, and perhaps another connection.
	byCall map[uint64]refusal
}

type refusal struct{ firstReceived, at time.Time }

func fingerprint(c *rpc.Call, args []byte) uint64 {
	addr := c.Peer.Addr().As16()
	args = args[:min(len(args), fingerprinted)]
	// Rivals that had one fingerprint would get no head start on each other.
	who := &c.Credential
	sender := codec.Writer{}.Bytes(addr[:]).Bytes(c.Relayed.From.AsSlice()).Bytes(who.Machine).Word(who.Mount)
	return xxhash.Sum64(sender.Uint(uint64(who.UID)).Uint(uint64(c.Procedure)).Bytes(args))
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
// received. It returns the zero time if c repeats none that was refused within the given time.
func (all *refusals) take(c *rpc.Call, args []byte, within time.Duration) (firstReceived time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byCall) == 0 {
		return firstReceived
	}
	key := fingerprint(c, args)
	refused := all.byCall[key]
	delete(all.byCall, key)
	if c.Received.After(refused.at) && c.Received.Sub(refused.at) < within {
		firstReceived = refused.firstReceived
	}
	return firstReceived
}

// serveMindingAge serves a call, and sees to it that one which is refused for its age can get through later.
func (r *request) serveMindingAge(p *procedure, ino fs.Ino, args []byte) error {
	if p.name != "" && p.effect != reads {
		r.caller.Fingerprint = fingerprint(r.Call, args)
	}
	// Every call on a connection that is never idle looks old, and so does each repetition of one. But
	// a client that repeats a rename has shown that it still wants it: see fs.Caller.InsistsSince.
	isRename := p.name == "rename"
	if isRename && !r.InDoubt && !r.WasDelayed {
		r.caller.InsistsSince = r.refusedRenames.take(r.Call, args, refusalMemory)
	}
	if !r.caller.InsistsSince.IsZero() {
		r.caller.Read = r.Received // It may have waited long behind its connection's other calls.
	}
	err := p.serve(r, ino)
	if !errors.Is(err, fs.ErrTooOld) {
		return err
	}
	if r.InDoubt {
		return rpc.ErrReconnect // On this connection, its repetition would look as old.
	}
	if isRename {
		r.refusedRenames.note(r.Call, args, cmp.Or(r.caller.InsistsSince, r.Received))
	}
	if r.isFromKernel() {
		return cmp.Or(r.hurryKernel(args), err)
	}
	return err
}

// isFromKernel guesses by the port. A native mount uses those ports too, but dates its calls.
func (r *request) isFromKernel() bool {
	port := cmp.Or(r.Relayed.FromPort, r.Peer.Port())
	return 0 < port && port < firstUnprivileged && !r.IsDated
}

// hurryKernel has a kernel repeat a refused call at once. Linux would sleep for 5 s after NFS3ERR_JUKEBOX,
// but sends a call again as soon as it has a new connection. It returns nil if that has not helped.
func (r *request) hurryKernel(args []byte) error {
	first := cmp.Or(r.hurried.take(r.Call, args, maxHurrying/2), r.Received)
	tried := r.Received.Sub(first)
	if tried > maxHurrying {
		return nil
	}
	if err := pace.Sleep(r.ctx, tried/backOffShare); err != nil {
		return err
	}
	r.hurried.note(r.Call, args, first)
	return rpc.ErrReconnect
}
