//go:build twice

package txn

// runsBodiesTwice: see twice_off.go.
const runsBodiesTwice = true
