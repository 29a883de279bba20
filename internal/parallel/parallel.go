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
