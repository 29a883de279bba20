package mount

import (
	"log/slog"
	"testing"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/pool/pooltest"
)

// The first REMOVE has no answer, and by the time that the front-end is back it may not be sent again.
func TestAHiddenNameIsRemovedAfterAnOutageOfAnyLength(t *testing.T) {
	cluster := pooltest.New(t, 1)
	cluster.ResendLimit = pool.Patience / 2
	fs := &fileSystem{pool: cluster.Open(), logger: slog.New(slog.DiscardHandler)}
	fs.removeHidden(t.Context(), new(node), &hiddenFile{dir: fs.pool.Root(), name: newHiddenName()})
	if cluster.Removals() < 2 {
		t.Error("the mount has given up a removal that had no answer")
	}
}
