package s3

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/fs"
)

func TestALookoutVouchesOnlyForADateSinceWhichNothingNewerCame(t *testing.T) {
	const none, rivalAt = -1, 70 * time.Second
	for name, c := range map[string]struct{ rival, arrived, took, want time.Duration }{
		"a short upload":            {none, 0, 59 * time.Second, none},
		"no rival":                  {none, 0, 310 * time.Second, 300 * time.Second},
		"a date before its rival":   {rivalAt, 0, 310 * time.Second, none},
		"a date after its rival":    {rivalAt, 90 * time.Second, 310 * time.Second, 300 * time.Second},
		"a date that has gone back": {none, -time.Second, 310 * time.Second, none},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			l := startLookout(t.Context(), fs.Caller{Arrived: start, Received: start}, func(_ context.Context, by fs.Caller) error {
				stamp := start.Add(c.rival)
				if age := time.Since(stamp); c.rival != none && age > 0 && age < 2*time.Minute && stamp.After(by.Arrived) {
					return fs.ErrTooOld
				}
				return nil
			})
			time.Sleep(c.took)
			got := time.Duration(none)
			if checked := l.end(fs.Caller{Arrived: start.Add(c.arrived), Received: time.Now()}); !checked.IsZero() {
				got = checked.Sub(start)
			}
			if got != c.want {
				t.Errorf("%s: it vouches until %v, want %v", name, got, c.want)
			}
		})
	}
}
