package pace

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALimitGrowsUntilAnAttemptFitsAndThenShrinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := GrowingLimit{Least: 2 * time.Second, Most: 10 * time.Second}
		var limits []time.Duration
		for _, needs := range []time.Duration{9, 9, 9, 9, 11, 9, 1, 1} {
			_ = l.TryWithin(t.Context(), func(ctx context.Context) error {
				deadline, _ := ctx.Deadline()
				limits = append(limits, time.Until(deadline)/time.Second)
				return Sleep(ctx, needs*time.Second)
			})
		}
		if want := []time.Duration{2, 4, 8, 10, 10, 10, 10, 2}; !slices.Equal(limits, want) {
			t.Errorf("the limits were %d s, want %d", limits, want)
		}
	})
}
