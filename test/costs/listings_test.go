package costs

import (
	"fmt"
	"slices"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
)

// list returns the cost of one page.
func (c *client) list(q fs.Query) (keys []string, _ cost) {
	spent := c.meter.measure(func() {
		page, _, err := c.FS.List(c.Context(), fs.Caller{}, bucket, q)
		c.Must(err)
		for _, item := range page {
			keys = append(keys, item.Key)
		}
	})
	c.Logf("%d keys take %d trips and %d ops", len(keys), spent.trips, spent.ops)
	return keys, spent
}

func TestSmallDirectoriesAreListedTogether(t *testing.T) {
	const writers, turns, maxTrips = 10, 15, 20
	withScene(t, clustertest.Options{}, 2, func(s *scene) {
		s.inCrowd(writers, turns, func(c *client, writer, turn int) {
			c.put(fmt.Sprintf("tree/%02d-%02d/deeper/key", writer, turn), 1)
		})
		newcomer := s.start()
		defer newcomer.Close()
		keys, spent := newcomer.list(fs.Query{Prefix: "tree/", Limit: pageSize})
		if len(keys) != 2*writers*turns || !slices.IsSorted(keys) || spent.trips > maxTrips {
			s.Errorf("%d keys take %d trips; the limit is %d", len(keys), spent.trips, maxTrips)
		}
	})
}

func TestAListingSeeksPastAPrefixThatEndsInAName(t *testing.T) {
	withScene(t, clustertest.Options{}, 1, func(s *scene) {
		c := s.frontends[0]
		for _, name := range []string{"file", "file.", "file\xff", "g-1"} {
			c.make(s.large, name, fs.Regular)
		}
		// Each lane has so many names under "file-" that they span leaves.
		s.inCrowd(100, 120, func(c *client, writer, turn int) {
			c.make(s.large, fmt.Sprintf("file-%0230d-%d", writer, turn), fs.Regular)
		})
		_, all := c.list(fs.Query{Prefix: "large/file-", Limit: 10})
		keys, spent := c.list(fs.Query{Prefix: "large/", Delimiter: "-", Limit: pageSize})
		want := []string{"large/file", "large/file-", "large/file.", "large/file\xff", "large/g-"}
		if !slices.Equal(keys, want) || spent.ops > 2*all.ops {
			s.Errorf("the listing is %q, and takes %d ops where one page of keys takes %d", keys, spent.ops, all.ops)
		}
	})
}
