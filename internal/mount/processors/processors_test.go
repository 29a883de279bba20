package processors

import (
	"math/rand/v2"
	"testing"
)

func TestAProcessGetsTheProcessorsThatItCanUseAndThenKeepsThatNumber(t *testing.T) {
	const most, seed, intervalsToGrow = 64, 1, 4
	random := rand.New(rand.NewPCG(seed, 0))
	p := policy{most: most, count: 1}
	for range 1000 {
		wanted := most * random.Float64() * random.Float64() * random.Float64()
		run := func(intervals int) {
			for range intervals {
				p.observe(min(wanted, float64(p.count)), false)
			}
		}
		run(intervalsToGrow)
		if float64(p.count) < wanted {
			t.Fatalf("work for %.2f cores has %d processors", wanted, p.count)
		}
		run(2 * patience)
		settled := p.count
		if count := float64(settled); count < wanted || count > perCore*wanted+1 || (wanted < comfortable && settled > 1) {
			t.Fatalf("work for %.2f cores has settled at %d processors", wanted, settled)
		}
		for range 2 * patience {
			if run(1); p.count != settled {
				t.Fatalf("work for %.2f cores has gone from %d processors to %d", wanted, settled, p.count)
			}
		}
	}
}

func TestAShortLullCostsNoProcessor(t *testing.T) {
	p := policy{most: 8, count: 8}
	for range 3 {
		for range patience - 1 {
			p.observe(0, false)
		}
		if p.count != 8 {
			t.Fatalf("it has %d left", p.count)
		}
		p.observe(6, false)
	}
}

func TestTransfersGetProcessorsWhereEachThreadHasAThirdOfACore(t *testing.T) {
	p := policy{most: 8, count: 1}
	for range 5 {
		p.observe(float64(p.count)/3, true)
	}
	if p.count != 8 {
		t.Fatalf("they have %d", p.count)
	}
}
