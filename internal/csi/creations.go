package csi

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/csi/volume"
)

// unheardFor is well over the five minutes for which Kubernetes pauses between two calls.
const unheardFor = 30 * time.Minute

// creations are the volumes that are being made, by their names. One that turns out too small may do
// so between two calls. That is kept for the next, which would otherwise clone it all again, for ever.
type creations struct {
	runs    singleflight.Group
	unheard sync.Map // of *refusal
}

type refusal struct {
	spec volume.Spec
	err  error
}

// await is share for create, which makes a volume to a spec.
func (c *creations) await(ctx context.Context, name string, spec volume.Spec, create func(context.Context) (volume.Volume, error)) (volume.Volume, error) {
	v, err := share(ctx, &c.runs, name, func(ctx context.Context) (volume.Volume, error) {
		if kept, isKept := c.unheard.Load(name); isKept && reflect.DeepEqual(kept.(*refusal).spec, spec) {
			return volume.Volume{}, kept.(*refusal).err
		}
		v, err := create(ctx)
		if err != nil {
			slog.Warn("a volume was not made", "name", name, "error", err)
		}
		if errors.Is(err, volume.ErrTooSmall) {
			kept := &refusal{spec, err}
			c.unheard.Store(name, kept)
			time.AfterFunc(unheardFor, func() { c.unheard.CompareAndDelete(name, kept) })
		}
		return v, err
	})
	if errors.Is(err, volume.ErrTooSmall) {
		c.unheard.Delete(name)
	}
	return v, err
}
