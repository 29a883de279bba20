package tree

import "shoal/internal/cell"

// Addr is the leaf's cell.
func (l Leaf) Addr() cell.Addr { return l.addr }
