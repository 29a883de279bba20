package cluster

import (
	"slices"
	"testing"

	"shoal/internal/fabric"
)

func TestAllotmentsAreLimitedByTheirHosts(t *testing.T) {
	on := func(fileSystem uint64, free, taken int64) fabric.Backing {
		return fabric.Backing{FileSystem: fileSystem, Free: free, Taken: [2]int64{fabric.Bulk: taken}}
	}
	for name, c := range map[string]struct {
		backings    Backings
		given, want []Allotment
	}{
		"nothing is known":      {Backings{{}}, []Allotment{{10, 90}}, []Allotment{{10, 90}}},
		"there is room":         {Backings{on(1, 90, 10)}, []Allotment{{10, 90}}, []Allotment{{10, 90}}},
		"the host is too small": {Backings{on(1, 30, 4)}, []Allotment{{10, 1000}}, []Allotment{{4, 30}}},
		"freed space is reused": {Backings{on(1, 0, 50)}, []Allotment{{10, 90}}, []Allotment{{10, 40}}},
		"two of three drives share a file system": {
			Backings{on(1, 100, 0), on(2, 100, 0), on(1, 100, 0)},
			[]Allotment{{0, 100}, {0, 100}, {0, 300}},
			[]Allotment{{0, 25}, {0, 100}, {0, 75}},
		},
	} {
		c.backings.Limit(fabric.Bulk, c.given)
		if !slices.Equal(c.given, c.want) {
			t.Errorf("%s: got %v, want %v", name, c.given, c.want)
		}
	}
}
