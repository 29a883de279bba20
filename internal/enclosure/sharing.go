package enclosure

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"

	"shoal/internal/fabric"
	"shoal/internal/fabric/shared"
	"shoal/internal/fabric/wire"
)

// memories has the shared memory of each server that has a connection which uses it.
type memories struct {
	mu       sync.Mutex
	byServer map[uint64]*serverMemory
}

type serverMemory struct {
	*shared.Memory
	server      uint64
	connections int
}

func (all *memories) join(server uint64) (*serverMemory, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byServer[server] == nil {
		memory, err := shared.New()
		if err != nil {
			return nil, err
		}
		all.byServer[server] = &serverMemory{Memory: memory, server: server}
	}
	all.byServer[server].connections++
	return all.byServer[server], nil
}

func (all *memories) leave(m *serverMemory) {
	all.mu.Lock()
	defer all.mu.Unlock()
	m.connections--
	if m.connections == 0 {
		delete(all.byServer, m.server)
		m.Close()
	}
}

// startSharing answers wire.ShareMemory, unless it returns an outcome for its caller to send.
func (e *Enclosure) startSharing(r *request) (outcome error) {
	o := r.outbox
	if !o.mayShare {
		return fabric.ErrInvalid
	}
	memory, err := e.memories.join(r.Owner)
	if err != nil {
		e.log.Warn("cannot share memory with a server, so reads take more CPU", "err", err)
		return fabric.ErrInvalid
	}
	o.memory = memory
	if o.socket.WriteWithDescriptor(wire.Reply{Tag: r.Tag}.Append(nil), memory.File()) != nil {
		o.socket.CloseWrite()
	}
	return errHeld
}

// stopSharing follows the last request of a connection. The server may not have sent
// all its replies yet, and may be frozen. So their regions are kept until it hangs up.
func (e *Enclosure) stopSharing(o *outbox) {
	if o.memory == nil {
		return
	}
	defer e.memories.leave(o.memory)
	o.socket.CloseWrite()
	_, err := io.Copy(io.Discard, o.socket)
	hasHungUp := err == nil || errors.Is(err, syscall.ECONNRESET)

	o.mu.Lock()
	o.closed = true
	unconfirmed := o.unconfirmed
	o.mu.Unlock()
	if !hasHungUp {
		return // The enclosure is stopping.
	}
	for _, region := range unconfirmed {
		region.Abandon()
	}
}

// uncachedResultBytes is resultBytes, but prefers memory that r's server can send from.
func (r *request) uncachedResultBytes() []byte {
	if r.memory != nil {
		r.region = r.memory.Take(r.Length)
	}
	if r.region == nil {
		return r.resultBytes()
	}
	return r.region.Bytes
}

// addShared takes over a region that holds an answer's bytes.
func (o *outbox) addShared(tag uint32, outcome error, region *shared.Region) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		region.Free()
		return
	}
	o.queued.batch.AddSharedReply(wire.Reply{Tag: tag, Err: outcome, Length: len(region.Bytes)}, region.Offset)
	o.unconfirmed = append(o.unconfirmed, region)
	sharedBytes.Add(float64(len(region.Bytes)))
}

// confirm acts on a wire.Receipt.
func (o *outbox) confirm(offset int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	count := 1 + slices.IndexFunc(o.unconfirmed, func(r *shared.Region) bool { return int64(r.Offset) == offset })
	for _, region := range o.unconfirmed[:count] {
		region.Free()
	}
	o.unconfirmed = slices.Delete(o.unconfirmed, 0, count)
}
