package lookup

// How many messages lookups take. A message goes to one enclosure, and carries all the ops that a front-end has for it.

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const enclosures = 24

// messagesFor returns how many enclosures must be asked to hear from the given number of each page's
// members. It picks them greedily, as a front-end could.
func messagesFor(pages [][]int, asks int) (messages int) {
	heard, asked := make([]int, len(pages)), make([]bool, enclosures)
	for ; ; messages++ {
		wanted := make([]int, enclosures)
		for i, members := range pages {
			for _, e := range members {
				if heard[i] < asks && !asked[e] {
					wanted[e]++
				}
			}
		}
		best := slices.Index(wanted, slices.Max(wanted))
		if wanted[best] == 0 {
			return messages
		}
		asked[best] = true
		for i, members := range pages {
			if slices.Contains(members, best) {
				heard[i]++
			}
		}
	}
}

// messagesPerLookup is for lookups of two pages each, which a front-end sends together. No two share a page.
func messagesPerLookup(together, asks, atLeast int) float64 {
	const trials = 2000
	random, total := rand.New(rand.NewPCG(1, 1)), 0
	for range trials {
		pages := make([][]int, 2*together)
		for i := range pages {
			pages[i] = random.Perm(enclosures)[:copies]
		}
		total += max(atLeast, messagesFor(pages, asks))
	}
	return float64(total) / float64(trials*together)
}

func TestMessagesOfLookupsThatAreSentTogether(t *testing.T) {
	for _, together := range []int{1, 2, 3, 4, 8, 16} {
		withSentinels := messagesPerLookup(together, 1, oneCopy.sentinels)
		t.Logf("%2d together: three copies %.2f, two %.2f, one %.2f, one and its own sentinels %.2f", together,
			messagesPerLookup(together, 3, 0), messagesPerLookup(together, 2, 0), messagesPerLookup(together, 1, 0), withSentinels)
		if together > 1 && withSentinels > 1.6 {
			t.Errorf("%d lookups take %.2f messages each", together, withSentinels)
		}
	}
}
