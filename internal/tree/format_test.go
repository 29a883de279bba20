package tree_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/tree"
	"shoal/test/stack"
)

// Such a node must not pass for damage, nor for a cell that has left the tree.
func TestANodeOfALaterFormatIsRefusedAndLeftAlone(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f, key := join(w), []byte("key 10")
		for i := range 40 {
			w.Must(f.set(fmt.Sprint("key ", i), make([]byte, 1000)))
		}
		_, err := f.tidy()
		w.Must(err)
		var leaf cell.Addr
		w.Must(stack.EveryPage(f.session, f.cells, func(a cell.Addr, page *cell.Page) error {
			for _, r := range tree.LeafRecords(page.Body()) {
				if bytes.Equal(r.Key, key) {
					leaf = a
				}
			}
			return nil
		}))
		changeFormat := func(by int) *cell.Page {
			page, err := f.cells.Update(f.ctx, leaf, func(body []byte) bool {
				body[0] += byte(by)
				return true
			})
			w.Must(err)
			return page
		}

		page := changeFormat(1)
		_, readErr := f.Read(f.ctx, key)
		_, settleErr := join(w).Settle(f.ctx, key)
		for attempt, err := range map[string]error{
			"a read":   readErr,
			"a settle": settleErr,
			"a change": f.set(string(key), []byte("new")),
			"a walk":   f.Walk(f.ctx, first, beyond, f.Read, func(tree.Leaf, []byte, []byte) bool { return true }),
			"tidying":  f.Tidy(f.ctx, f.session.Map(), leaf, page),
			"a check":  tree.Inspect(page.Body()),
		} {
			if !errors.Is(err, cluster.ErrFormatVersion) {
				t.Errorf("%s got %v", attempt, err)
			}
		}

		changeFormat(-1)
		l, err := join(w).Read(f.ctx, key)
		if w.Must(err); len(l.Get(key)) != 1000 {
			t.Errorf("the value has become %q", l.Get(key))
		}
	})
}
