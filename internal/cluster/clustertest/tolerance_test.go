package clustertest

import (
	"reflect"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster"
	"shoal/internal/fabric/sim"
)

func TestCachedTolerancesLeaveTheFirstMapUnchanged(t *testing.T) {
	var cache toleranceCache
	cached := func() (shapes int) {
		for range cache.byShape.Range {
			shapes++
		}
		return shapes
	}
	for _, shape := range []sim.Options{
		{Enclosures: 4, Drives: 2},
		{Enclosures: 3, Drives: 3},
		{Enclosures: 4, Drives: 3},
		{Enclosures: 4, Drives: 3, DriveSize: 1 << 30},
		{Enclosures: 5, Drives: 3},
		{Enclosures: 7, Drives: 1},
	} {
		for _, without := range [][]cluster.Feature{nil, {"sole-copies"}} {
			for shape.Seed = 1; shape.Seed <= 3; shape.Seed++ {
				before := cached()
				checkSameFirstMap(t, shape, without, &cache)
				if missed := cached() > before; missed != (shape.Seed == 1) {
					t.Errorf("%+v without %v: only a shape's first seed should miss the cache, and missed is %v", shape, without, missed)
				}
			}
		}
	}
}

// checkSameFirstMap plans the format of one world with the cache and without it.
func checkSameFirstMap(t *testing.T, shape sim.Options, without []cluster.Feature, cache *toleranceCache) {
	synctest.Test(t, func(t *testing.T) {
		w := sim.New(shape)
		defer w.Close()
		preview := func(tolerance func(*cluster.Map) int) *cluster.Map {
			o := cluster.FormatOptions{Enclosures: w.Addresses(), Seed: shape.Seed, Without: without, Tolerance: tolerance}
			m, err := cluster.PreviewFormat(t.Context(), w.NewHost(), o)
			if err != nil {
				t.Fatalf("%+v without %v: %v", shape, without, err)
			}
			return m
		}
		if got, want := preview(cache.get), preview(nil); !reflect.DeepEqual(got, want) {
			t.Errorf("%+v without %v: the cache gave\n%+v\nand not\n%+v", shape, without, got, want)
		}
	})
}
