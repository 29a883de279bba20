package costs

import (
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
)

func TestAReadByKeyLeavesTheRootAlone(t *testing.T) {
	const wantOps = 2 * 3 // the leaves of the bucket and of the file
	withScene(t, clustertest.Options{Enclosures: 4}, 1, func(s *scene) {
		c := s.frontends[0]
		c.Must(c.FS.MakeBoundaries(c.Context()))
		c.put("k", 0)
		time.Sleep(2 * time.Second) // The file then vouches for its name.
		head := func() {
			_, err := c.FS.Head(c.Context(), fs.Caller{UID: 1000}, bucket, "k")
			c.Must(err)
		}
		head()
		if ops := c.meter.measure(head).ops; ops != wantOps {
			s.Errorf("a HEAD takes %d ops, want %d", ops, wantOps)
		}
	})
}
