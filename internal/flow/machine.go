package flow

import (
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A CPU stores about 0.4 GB/s. At that rate, NFS's share of budgetPerCPU lasts through a link's pause of 60 ms.
	budgetPerCPU = 128 << 20
	// The process may take three times its budget, and hints and the kernel's buffers need room too.
	budgetOneIn = 16
	// maxMachineBudget is what docs/capacity.md plans for a front-end that stores 2.5 GB/s.
	maxMachineBudget = 4 << 30
)

// MachineBudget returns the budget of a front-end that has its machine, or its container, to itself.
func MachineBudget() int64 {
	memory, _ := memlimit.FromSystem() // It is 0 if it is not known.
	if limit, err := memlimit.FromCgroup(); err == nil {
		memory = min(memory, limit)
	}
	return budgetFor(runtime.GOMAXPROCS(0), int64(memory))
}

func budgetFor(cpus int, memory int64) int64 {
	affordable := memory / budgetOneIn
	affordable -= affordable % budgetPerCPU
	return max(min(int64(cpus)*budgetPerCPU, affordable, maxMachineBudget), DefaultBudget)
}
