package clustertest

import (
	"encoding/json"
	"slices"
	"sync"

	"shoal/internal/cluster"
)

// tolerances is shared by all the clusters that a test binary makes.
var tolerances toleranceCache

// A toleranceCache remembers Map.Tolerance for each shape of first map. In a small
// cluster that tries every pair of drives, and can cost more than the test itself.
type toleranceCache struct{ byShape sync.Map }

func (c *toleranceCache) get(m *cluster.Map) int {
	shape := shapeOf(m)
	tolerance, found := c.byShape.Load(shape)
	if !found {
		tolerance = m.Tolerance()
		c.byShape.Store(shape, tolerance)
	}
	return tolerance.(int)
}

// shapeOf returns all of a first map but the identities that are drawn from the seed.
func shapeOf(m *cluster.Map) string {
	shape := *m
	shape.ID = 0
	clear(shape.Secret[:])
	shape.Drives = slices.Clone(m.Drives)
	for i := range shape.Drives {
		drive := &shape.Drives[i]
		drive.Owner, drive.Media, drive.Incarnation = 0, 0, 0
	}
	encoded, err := json.Marshal(shape)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}
