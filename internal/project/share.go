package project

import "shoal/internal/codec"

// A job that is no project has DefaultWeight too.
const DefaultWeight, MaxWeight = 100, 10000

// A Share is how much of the front-ends a project gets. Package fair sees to it.
type Share struct {
	// Weight counts only while a front-end is busy, against the weights of the other jobs there. 0 means DefaultWeight.
	Weight int64
	// The limits hold over all front-ends, busy or not. 0 means no limit.
	BytesPerSecond, OperationsPerSecond int64
}

// HasLimit reports whether either limit is set.
func (s Share) HasLimit() bool { return s.BytesPerSecond > 0 || s.OperationsPerSecond > 0 }

func (s Share) append(w codec.Writer) codec.Writer {
	return w.Int(s.Weight).Int(s.BytesPerSecond).Int(s.OperationsPerSecond)
}

func readShare(r *codec.Reader) Share {
	s := Share{r.Int(), r.Int(), r.Int()}
	r.Require(min(s.Weight, s.BytesPerSecond, s.OperationsPerSecond) >= 0)
	return s
}
