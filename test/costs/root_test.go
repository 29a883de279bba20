package costs

import (
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
)

func TestAReadByKeyLeavesTheRootAlone(t *testing.T) {
	const wantPages = 2 // the leaves of the bucket and of the file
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
		if pages := c.meter.measure(head).lookups; pages != wantPages {
			s.Errorf("a HEAD looks %d pages up, want %d", pages, wantPages)
		}
	})
}
