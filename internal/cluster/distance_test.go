package cluster

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// steadyTrips returns the trips to 24 enclosures, of which the first few take the given milliseconds and the rest 3.
func steadyTrips(milliseconds ...int) []trips {
	all := make([]trips, 24)
	for e := range all {
		took := []time.Duration{3 * time.Millisecond}
		if e < len(milliseconds) {
			took[0] = time.Duration(milliseconds[e]) * time.Millisecond
		}
		all[e] = trips{samples: slices.Repeat(took, samplesKept), checks: slices.Repeat(took, checksKept)}
	}
	return all
}

func expectDistances(t *testing.T, got distanceVerdict, first ...Distance) {
	t.Helper()
	want := append(first, make([]Distance, 24-len(first))...)
	if !slices.Equal(got.of, want) {
		t.Errorf("got %v, want %v", got.of, want)
	}
}

func TestOnlyTheFarthestSixthCanBeFar(t *testing.T) {
	expectDistances(t, judgeDistances(steadyTrips(50, 8, 12, 11, 10, 5), Distances{}), VeryFar, Near, Far, Far, Far)
	if got := judgeDistances(steadyTrips(50)[:farOneIn-1], Distances{}); got.Of(0) != Near {
		t.Error("one of five is far")
	}
}

func TestNobodyIsFarWhenMostAreSlow(t *testing.T) {
	expectDistances(t, judgeDistances(steadyTrips(slices.Repeat([]int{50}, 13)...), Distances{}))
}

func TestAnEnclosureAtTheLimitKeepsItsVerdict(t *testing.T) {
	expectDistances(t, judgeDistances(steadyTrips(6, 6, 5), Distances{[]Distance{Far, Near, Far}}), Far)
}

// Reads of a page wait for its syncs, so a busy page makes any enclosure seem slow.
func TestOnlyChecksMakeAnEnclosureVeryFar(t *testing.T) {
	all := steadyTrips(50, 50, 50)
	all[0].checks = all[0].checks[1:]
	all[1].checks[0] = 3 * time.Millisecond
	expectDistances(t, judgeDistances(all, Distances{}), Far, Far, VeryFar)
}

func TestTwoStallsMakeAnEnclosureVeryFarForAWhile(t *testing.T) {
	var timer tripTimer
	expectAt := func(uptime time.Duration, want Distance) {
		t.Helper()
		all := steadyTrips()
		all[0].isStalling = timer.latest(false, uptime).isStalling
		expectDistances(t, judgeDistances(all, Distances{}), want)
	}
	timer.addStall(time.Second)
	expectAt(time.Second, Near)
	timer.addStall(time.Minute)
	expectAt(time.Minute, Near)
	timer.addStall(time.Minute + time.Second)
	expectAt(time.Minute+time.Second, VeryFar)
	expectAt(time.Minute+time.Second+stallMemory, Near)
}

// All have the same delays, of which one in ten is over 3.6 times the median, and one in a hundred over 10 times.
func TestALongTailSeldomMakesAnEnclosureFar(t *testing.T) {
	const verdicts = 2000
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(n int) (times []time.Duration) {
		for range n {
			times = append(times, time.Duration(3e6*math.Exp(random.NormFloat64())))
		}
		return times
	}
	var counts [VeryFar + 1]int
	for range verdicts {
		all := make([]trips, 24)
		for e := range all {
			all[e].samples = draw(samplesKept)
			all[e].checks = all[e].samples[:checksKept]
		}
		for _, distance := range judgeDistances(all, Distances{}).of {
			counts[distance]++
		}
	}
	if counts[Far] > 2*verdicts || counts[VeryFar] > verdicts/100 {
		t.Errorf("in %d verdicts on 24 enclosures, %d were far and %d very far", verdicts, counts[Far], counts[VeryFar])
	}
}
