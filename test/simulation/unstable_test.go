package simulation

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// firstUnstableSeed is the first whose clients write files with unstable writes and commits.
const firstUnstableSeed = 4 * firstImpatientSeed

func TestUnstableWrites(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstUnstableSeed+*firstSeed, max(1, *seeds/4))
}

// A client sends its write again after either of these.
var (
	errMoved = fmt.Errorf("the client moves on before its commit: %w", fs.ErrChanged)
	errLost  = fmt.Errorf("the verifier: %w", fs.ErrChanged)
)

// unstably makes a write an unstable one and its commit, under the same model. If the client
// moves, it leaves its first copy uncommitted, and sends the next without waiting out its patience.
func (s *file) unstably(write request, from, to int, with stamp, moves bool) request {
	var copies atomic.Int64
	write.text = "unstably " + write.text
	// A copy that is neither committed nor sent again may take effect at any time.
	write.needsAnswer = moves
	write.send = func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
		f.AllowShortUnstableWrites()
		isFirstCopy := copies.Add(1) == 1
		memory := flow.NewBudget(flow.DefaultBudget).Allowance(flow.Unstable)
		data := with.paint(make([]byte, bounds[to]-bounds[from]), bounds[from])
		wrote, err := f.WriteUnstable(ctx, c, s.ino, bounds[from], data, memory)
		if err != nil || !wrote.Unstable {
			return nil, err
		}
		if moves && isFirstCopy {
			return nil, errMoved
		}
		_, verifier, err := f.Commit(ctx, fs.Caller{}, s.ino)
		if err == nil && verifier != wrote.Verifier {
			err = errLost
		}
		return nil, err
	}
	return write
}

// empty truncates the file to nothing, since only writes into holes can be unstable.
func (s *file) empty(c *client) {
	truncate := s.truncate(0)
	truncate.again = nil
	c.ask(s.history, truncate)
}
