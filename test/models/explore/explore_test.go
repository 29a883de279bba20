package explore

import "testing"

// jugs is the puzzle of two jugs, which hold three and five litres.
func jugs(forbidden int) Model[[2]int] {
	size := [2]int{3, 5}
	return Model[[2]int]{
		Next: func(litres *[2]int, step *Step) {
			switch jug := step.Choose(2); step.Choose(3) {
			case 0:
				litres[jug] = size[jug]
				step.Tell("fill %d", size[jug])
			case 1:
				litres[jug] = 0
				step.Tell("empty %d", size[jug])
			case 2:
				poured := min(litres[jug], size[1-jug]-litres[1-jug])
				litres[jug] -= poured
				litres[1-jug] += poured
				step.Tell("pour %d", size[jug])
			}
			if litres[1] == forbidden {
				step.Fail("measured")
			}
		},
	}
}

func TestEveryStateIsVisitedOnce(t *testing.T) {
	// One of the jugs is always full or empty.
	if got, want := jugs(6).Exhaust(), (Result{States: 16}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestATraceIsTheShortest(t *testing.T) {
	const want = "fill 5\npour 5\nempty 3\npour 5\nfill 5\npour 5\n"
	if got := jugs(4).Exhaust(); got.Violation != "measured" || got.Trace != want {
		t.Errorf("got %+v, want the trace %q", got, want)
	}
}
