//go:build !twice

package txn

// runsBodiesTwice is set by the build tag "twice", which is for tests. Run then throws away the first
// outcome of every body, as it must whenever a hint was stale. So a body with a side effect shows at once.
const runsBodiesTwice = false
