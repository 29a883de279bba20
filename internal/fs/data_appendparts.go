package fs

import (
	"sync"
	"time"

	"shoal/internal/fs/schema"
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

func (k *keptTurns) keep(ino Ino, mount schema.MountID, end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.turns == nil {
		k.turns = map[Ino]*keptTurn{}
	}
	turn := &keptTurn{mount: mount, end: end}
	k.turns[ino] = turn
	turn.expiry = time.AfterFunc(keptTurnLimit, func() {
		k.mu.Lock()
		if k.turns[ino] == turn {
			delete(k.turns, ino)
		}
		k.mu.Unlock()
		end()
	})
}

// resume returns the end of the turn that has been kept for a mount, or nil if there is none.
func (k *keptTurns) resume(ino Ino, mount schema.MountID) (end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	turn := k.turns[ino]
	if turn == nil || turn.mount != mount || !turn.expiry.Stop() {
		return nil
	}
	delete(k.turns, ino)
	return turn.end
}
