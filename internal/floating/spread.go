package floating

import (
	"slices"

	"shoal/internal/cluster"
)

// spread returns who should hold each address, so that the shares of the given
// sessions differ by at most one, and as few addresses move as can.
//
// Hashing would need no claims to start from, but with a few addresses to a
// front-end it gives some several times their share, and others none.
func spread(claims []claim, sessions []cluster.SessionID) []cluster.SessionID {
	heirs := make([]cluster.SessionID, len(claims))
	if len(sessions) == 0 {
		return heirs
	}
	shares := make([][]int, len(sessions)) // of positions in claims
	bySize := func(a, b []int) int { return len(a) - len(b) }
	first := func(like []int) int {
		return slices.IndexFunc(shares, func(share []int) bool { return len(share) == len(like) })
	}
	give := func(i, to int) { heirs[i], shares[to] = sessions[to], append(shares[to], i) }

	for i, c := range claims {
		if holder, ok := slices.BinarySearch(sessions, c.holder); ok {
			give(i, holder)
		}
	}
	for i := range claims {
		if heirs[i] == 0 {
			give(i, first(slices.MinFunc(shares, bySize)))
		}
	}
	for {
		rich, poor := first(slices.MaxFunc(shares, bySize)), first(slices.MinFunc(shares, bySize))
		last := len(shares[rich]) - 1
		if last <= len(shares[poor]) {
			return heirs
		}
		give(shares[rich][last], poor)
		shares[rich] = shares[rich][:last]
	}
}
