package flow

import (
	"testing"

	"shoal/test/openbug"
)

func TestTwoClientsLeaveRoomInAShareForAThird(t *testing.T) {
	openbug.OnRequest(t, "LOG18", "two clients have left no room")
	withBudget(t, func(t *testing.T, b *Budget) {
		for _, name := range []string{"first", "second"} {
			h := b.Join(name, func(error) {})
			defer h.Leave()
			for h.TryAcquire(Downloads, 1) {
				defer h.Release(Downloads, 1)
			}
		}
		third := b.Join("third", func(error) {})
		defer third.Leave()
		if !third.TryAcquire(Downloads, 1) {
			t.Fatal("two clients have left no room")
		}
		third.Release(Downloads, 1)
	})
}
