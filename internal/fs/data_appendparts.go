package fs

import (
	"sync"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A kernel divides a large append, and its mount sends the parts one by one. All mounts send a file's appends to one
// front-end, which keeps the file's turn from each part until the next. That is only for progress: the mount finds out
// if another's bytes have come between its parts, and fails the call.

// keptTurnLimit is how long a turn waits for the next part. It covers the recall of a map lease, which comes between two.
const keptTurnLimit = 2 * time.Second

// keptTurns are safe for concurrent use.
type keptTurns struct {
	mu    sync.Mutex
	turns map[Ino]*keptTurn
}

type keptTurn struct {
	mount  schema.MountID
	end    func()
	expiry *time.Timer
}

// keep holds a turn for c's mount. While a limit holds back the project's requests, the next part may be
// among them. So the turn then lasts until that part would be too old.
func (k *keptTurns) keep(ino Ino, c Caller, end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.turns == nil {
		k.turns = map[Ino]*keptTurn{}
	}
	turn, since := &keptTurn{mount: c.Mount, end: end}, time.Now()
	k.turns[ino] = turn
	var expire func()
	expire = func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		switch {
		case k.turns[ino] != turn: // It has been resumed.
		case c.IsHeldBack != nil && c.IsHeldBack() && time.Since(since) < txn.StampLifetime:
			turn.expiry = time.AfterFunc(keptTurnLimit, expire)
		default:
			delete(k.turns, ino)
			end()
		}
	}
	turn.expiry = time.AfterFunc(keptTurnLimit, expire)
}

// resume returns the end of the turn that has been kept for a mount, or nil if there is none.
func (k *keptTurns) resume(ino Ino, mount schema.MountID) (end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	turn := k.turns[ino]
	if turn == nil || turn.mount != mount {
		return nil
	}
	turn.expiry.Stop()
	delete(k.turns, ino)
	return turn.end
}
