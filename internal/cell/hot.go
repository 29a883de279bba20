package cell

// To ask one member is a bet. It is lost if the page has changed since it was last noted, or if an update's edits
// change nothing, and the other members are then asked in a second round trip. On a page that many sessions
// fight over, most such bets are lost. So after losing one, a session asks all the members of that cell at once for a while.
//
// This decides only who is asked first. See journal/design/hot-pages-lose-bets.md.

import (
	"sync/atomic"
	"time"
)

const (
	hotTime = 50 * time.Millisecond
	hotBits = 8
)

// hotCells has the cells that were added within hotTime. One may push out another with the same hash.
type hotCells [1 << hotBits]atomic.Pointer[hotCell]

type hotCell struct {
	addr  Addr
	added time.Time
}

func (all *hotCells) slotOf(a Addr) *atomic.Pointer[hotCell] { return &all[a.hash()>>(64-hotBits)] }

func (all *hotCells) add(a Addr) { all.slotOf(a).Store(&hotCell{a, time.Now()}) }

func (all *hotCells) has(a Addr) bool {
	c := all.slotOf(a).Load()
	return c != nil && c.addr == a && time.Since(c.added) < hotTime
}
