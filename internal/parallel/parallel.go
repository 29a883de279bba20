// Package parallel runs a loop's iterations side by side.
package parallel

import "golang.org/x/sync/errgroup"

// Each calls do with every item, at most limit at once. It goes on after a failure, and returns the first error.
func Each[T any](items []T, limit int, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// Map is Each, and returns the results in the order of their items.
func Map[T, R any](items []T, limit int, do func(T) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	var group errgroup.Group
	group.SetLimit(limit)
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = do(item)
			return err
		})
	}
	return results, group.Wait()
}
