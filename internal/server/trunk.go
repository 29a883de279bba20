package server

import (
	"context"
	"errors"
	"net"
	"sync"

	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

const (
	// No branch is read while this much waits for the enclosure to take it.
	maxTrunkBacklog = 1 << 20
	// A branch is not read while its replies, come or to come, may take this much.
	// So a frozen front-end holds up nobody else, and costs at most this, and the
	// replies to what was read from it in one turn.
	maxBranchDebt = 16 << 20
	// callCost is counted on top of a reply's bytes, to bound their number.
	callCost = 256
)

// A trunk is one connection to the enclosure that carries the small messages of
// many front-ends, each on a branch. The more front-ends there are, the thinner
// their messages; here those of a turn become one again, both ways.
//
// Requests travel whole, under a tag of the trunk's. When the trunk breaks, so do
// its branches, and their front-ends resend as if the server had died.
type trunk struct {
	end     socket.End
	replies wire.Splitter
	calls   []call // by the trunk's tag
	free    []uint32

	ready chan struct{}   // closed once it has connected or broken
	whole context.Context // ends when it breaks
	sever context.CancelFunc
}

// A call is a request that awaits its reply.
type call struct {
	branch *branch // nil if there is none
	tag    uint32  // the branch's
	debt   int
}

type branch struct {
	trunk    *trunk
	end      socket.End
	requests wire.Splitter
	debt     int // of its calls
}

func (b *branch) Ready() bool {
	return b.trunk.end.Unsent() < maxTrunkBacklog && b.debt+b.end.Unsent() < maxBranchDebt
}

func (b *branch) Receive(p []byte) error {
	requestBytes.Add(float64(len(p)))
	t := b.trunk
	return b.requests.Requests(p, func(request wire.Frame) error {
		c, tag := call{branch: b, tag: request.Tag()}, t.newTag()
		c.debt = callCost + request.RetagRequest(tag)
		t.calls[tag] = c
		b.debt += c.debt
		t.end.Send(request)
		return nil
	})
}

func (t *trunk) newTag() (tag uint32) {
	if last := len(t.free) - 1; last >= 0 {
		tag, t.free = t.free[last], t.free[:last]
		return tag
	}
	t.calls = append(t.calls, call{})
	return uint32(len(t.calls) - 1)
}

// Ready is always true, since every reply has been allowed for.
func (t *trunk) Ready() bool { return true }

func (t *trunk) Receive(p []byte) error {
	replyBytes.Add(float64(len(p)))
	return t.replies.Replies(p, func(reply wire.Frame) error {
		tag := reply.Tag()
		if uint64(tag) >= uint64(len(t.calls)) || t.calls[tag].branch == nil {
			return wire.ErrCorrupt
		}
		c := t.calls[tag]
		t.calls[tag], t.free = call{}, append(t.free, tag)
		c.branch.debt -= c.debt
		reply.RetagReply(c.tag)
		c.branch.end.Send(reply)
		return nil
	})
}

// A junction is a loop, and the trunk that its branches now join.
type junction struct {
	server *server
	loop   *socket.Loop
	trunks sync.WaitGroup

	mu    sync.Mutex
	trunk *trunk // nil before the first branch
}

// join makes front a branch, until it hangs up or the trunk breaks.
func (j *junction) join(ctx context.Context, front net.Conn) error {
	t := j.currentTrunk()
	select {
	case <-t.ready:
	case <-ctx.Done():
		return nil
	}
	if t.whole.Err() != nil {
		return errCutOff
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer context.AfterFunc(t.whole, hangUp)()
	b := &branch{trunk: t}
	if err := j.loop.Add(&b.end, front, b)(ctx); errors.Is(err, wire.ErrCorrupt) {
		return err
	}
	return nil
}

func (j *junction) currentTrunk() *trunk {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.trunk == nil || j.trunk.whole.Err() != nil {
		t := &trunk{ready: make(chan struct{})}
		t.whole, t.sever = context.WithCancel(context.Background())
		j.trunks.Go(func() { j.tend(t) })
		j.trunk = t
	}
	return j.trunk
}

func (j *junction) tend(t *trunk) {
	conn, err := j.server.connect(t.whole, wire.SmallMessages)
	if err != nil {
		t.sever()
		close(t.ready)
		return
	}
	defer t.sever()
	wait := j.loop.Add(&t.end, conn, t)
	close(t.ready)
	if err := wait(t.whole); errors.Is(err, wire.ErrCorrupt) {
		j.server.log.Warn("dropped the connection to the enclosure", "err", err)
	}
}

// close follows the last join.
func (j *junction) close() {
	if j.trunk != nil {
		j.trunk.sever()
	}
	j.trunks.Wait()
	j.loop.Close()
}
