package flow

import "testing"

func TestTheBudgetFollowsTheScarcerOfCPUsAndMemory(t *testing.T) {
	for _, c := range []struct {
		cpus         int
		memory, want int64
	}{
		{4, 2 << 30, DefaultBudget},
		{64, 0, DefaultBudget},
		{2, 512 << 30, DefaultBudget},
		{12, 128 << 30, 1536 << 20},
		{64, 17 << 30, 1 << 30},
		{192, 1 << 40, 4 << 30},
	} {
		if got := budgetFor(c.cpus, c.memory); got != c.want {
			t.Errorf("%d CPUs and %d GiB: the budget is %d MiB, want %d", c.cpus, c.memory>>30, got>>20, c.want>>20)
		}
	}
}
