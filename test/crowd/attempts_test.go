package crowd

import (
	"context"
	"flag"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/testtier"
)

var attemptFlag = flag.Uint64("attempt", 2, "which of an SDK's attempts each PUT is, or 0 for none")

// putObject returns a turn that puts an empty object, as an SDK's attempt with the given number, or with none if that is 0.
func putObject(number uint64) func(client, fs.Ino, string) error {
	return func(c client, _ fs.Ino, key string) error {
		by := fs.Caller{Attempt: fs.Attempt{Request: c.frontend.Session.Random(), Number: number}}
		return c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
			if number > 1 {
				if err := f.VoidEarlierAttempts(ctx, by.Attempt, time.Hour); err != nil {
					return err
				}
			}
			draft, err := f.Stage(ctx, strings.NewReader(""), 0, nil)
			if err != nil {
				return err
			}
			defer draft.Discard()
			_, err = f.Put(ctx, by, "dir0", key, draft, fs.Label{}, nil)
			return err
		})
	}
}

func TestPutsWithNumberedAttempts(t *testing.T) {
	testtier.Long(t)
	storm{turns: 1, dirs: 1, turn: putObject(*attemptFlag)}.run(t)
}
