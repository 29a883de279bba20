package csi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/csi/volume"
)

func TestARefusalThatComesBetweenTwoCallsIsToldToTheSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c creations
		call := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := c.await(ctx, "v", volume.Spec{}, func(context.Context) (volume.Volume, error) {
				time.Sleep(2 * time.Minute)
				return volume.Volume{}, volume.ErrTooSmall
			})
			time.Sleep(5 * time.Minute)
			return err
		}
		// The third call tries again, since its source may have shrunk.
		for i, want := range []error{context.DeadlineExceeded, volume.ErrTooSmall, context.DeadlineExceeded} {
			if err := call(); !errors.Is(err, want) {
				t.Errorf("call %d: got %v, want %v", i+1, err, want)
			}
		}
	})
}
