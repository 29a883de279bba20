package upkeep

import (
	"context"
	"errors"
	"time"

	"shoal/internal/changelog"
	"shoal/internal/lifecycle"
)

// lifecyclePiece falls to the one session that begins the walks of all buckets.
const lifecyclePiece = 1<<64 - 2

func (k *keeper) keepExpiring(ctx context.Context, changes *changelog.Log) {
	const ownershipPoll = 5 * time.Second
	expirer := &lifecycle.Expirer{FS: k.fs, Now: k.session.Now, Changes: changes}
	defer expirer.Wait()
	k.fs.Jobs().Define(lifecycle.Job, expirer.Open)
	k.repeat(ctx, "expire objects", func(ctx context.Context) (time.Duration, error) {
		if !k.session.Owns(lifecyclePiece) {
			return ownershipPoll, expirer.Failure()
		}
		pause, err := expirer.Begin(ctx)
		return pause, errors.Join(err, expirer.Failure())
	})
}
