// Package costs counts the round trips, fabric operations and CPU time of each
// kind of operation, on simulated clusters of several sizes, and pins the counts.
//
//	go test ./test/costs -v -cpu 1 -samples 101
//
// prints the tables of docs/internals/costs.md.
package costs
