package fair

import "shoal/internal/project"

// Clues tell which project a request is likely to work in. That is known for sure only
// once it has been served, and a read to find out would cost as much as a small request.
// After a wrong guess the request has waited in another job's queue, but its own job pays.
// Only one that a limit would hold back on a guess is worth the read: see Ticket.IsHeldOnAGuess.
//
// Each clue is a hash.
type Clues struct {
	// Object is the same for requests about one file or directory.
	Object uint64
	// Habit is the same for one client's requests of one kind. It serves if the object is new to this front-end.
	Habit uint64
}

// guesses remembers the project that each clue last led to. A clue displaces any other that has its place.
type guesses [1 << 14]struct {
	clue    uint64
	project project.ID
}

// guess also reports whether it has gone by the object, which is seldom wrong.
func (g *guesses) guess(c Clues) (_ project.ID, isByObject bool) {
	for i, clue := range [...]uint64{c.Object, c.Habit} {
		if known := g[clue%uint64(len(g))]; known.clue == clue {
			return known.project, i == 0
		}
	}
	return 0, false
}

func (g *guesses) learn(c Clues, in project.ID) {
	for _, clue := range [...]uint64{c.Object, c.Habit} {
		known := &g[clue%uint64(len(g))]
		known.clue, known.project = clue, in
	}
}
