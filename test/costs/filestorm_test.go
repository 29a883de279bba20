package costs

import (
	"testing"

	"shoal/internal/cluster/clustertest"
)

// The writers of a front-end share the batches of their bytes, and the swaps of their inodes.
func TestAStormOfSmallFiles(t *testing.T) {
	const maxOps = 11.5 // They take about 10.5.
	withScene(t, clustertest.Options{Enclosures: 4}, 4, func(s *scene) {
		s.inCrowd(1, 1, func(c *client, _, _ int) { c.Must(c.FS.MakeBoundaries(c.Context())) })
		dir := s.frontends[0].smallDir()
		s.Must(s.frontends[0].FS.Widen(s.Context(), dir))
		save := func(c *client, _, _ int) {
			_, file := c.create(dir)
			_, err := c.FS.Write(c.Context(), c.caller(), file, 0, content[:4*kib])
			c.Must(err)
		}
		s.inCrowd(25, 8, save)
		if ops := s.inCrowd(25, 16, save); ops > maxOps {
			s.Errorf("a file takes %.1f ops; the limit is %v", ops, maxOps)
		}
	})
}
