package fsck

import (
	"context"

	"shoal/internal/fs"
	"shoal/internal/stripe"
)

// A sharedFault is a clone that may read bytes which have a fault. Those belong to its source.
type sharedFault struct {
	clone, source fs.Ino
	fault         stripe.Fault
}

// findSharedFaults keeps an operator from taking the clones of a damaged file for sound copies.
func (c *Checker) findSharedFaults(ctx context.Context, problems []stripe.Problem) (shared []sharedFault, _ error) {
	var sources []sharedFault
	pieces := map[sharedFault][]stripe.Piece{}
	for _, p := range problems {
		source := sharedFault{source: fs.Ino(p.Piece.File), fault: p.Fault}
		if source.source != 0 && pieces[source] == nil {
			sources = append(sources, source)
		}
		pieces[source] = append(pieces[source], p.Piece)
	}
	for _, s := range sources {
		c.step()
		clones, err := c.FS.ClonesOf(ctx, s.source, pieces[s])
		if err != nil {
			return shared, err
		}
		for _, clone := range clones {
			shared = append(shared, sharedFault{clone, s.source, s.fault})
		}
	}
	return shared, nil
}
