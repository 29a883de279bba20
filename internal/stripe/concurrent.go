package stripe

import (
	"slices"

	"golang.org/x/sync/errgroup"
)

// gather calls f on a few items, all at once, and joins what it returns.
func gather[T, R any](items []T, f func(T) ([]R, error)) ([]R, error) {
	var g errgroup.Group
	results := make([][]R, len(items))
	for i, item := range items {
		g.Go(func() (err error) {
			results[i], err = f(item)
			return err
		})
	}
	err := g.Wait()
	return slices.Concat(results...), err
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
