// Package admit decides which of a front-end's long reads, long writes and rival requests goes next,
// and bounds the memory that streams hold. It does no I/O.
package admit
