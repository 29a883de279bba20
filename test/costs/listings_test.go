package costs

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/lane"
)

var names = flag.Int("names", 4000, "in the directory whose lanes span leaves")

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

// Each lane goes on in a second leaf, and the reader's hints are from before that.
func TestNoLeafOfALargeDirectoryIsReadAlone(t *testing.T) {
	const writers, maxTripsForAPage, maxTripsWhenEmptied, maxTripsToPrune = 200, 8, 40, 150
	name := func(writer, turn int) string { return fmt.Sprintf("%0200d-%d", writer, turn) }
	withScene(t, clustertest.Options{}, 1, func(s *scene) {
		c, reader := s.frontends[0], s.start()
		defer reader.Close()
		c.put("wide/last", 1)
		dir, _, err := c.FS.Lookup(c.Context(), fs.Caller{}, s.bucket, "wide")
		s.Must(errors.Join(err, c.FS.Widen(c.Context(), dir.Ino), c.FS.MakeBoundaries(c.Context()), reader.FS.WarmLanes(c.Context())))
		holdTo := func(what string, maxTrips int, do func() (pages int)) {
			var pages int
			spent := reader.meter.measure(func() { pages = do() })
			s.Logf("%s: %d pages take %d trips and %d ops", what, pages, spent.trips, spent.ops)
			if spent.trips > pages*maxTrips {
				s.Errorf("that is over %d trips for each", maxTrips)
			}
		}
		listBothWays := func(state string, want, maxTrips int) {
			holdTo(state+", over NFS", maxTrips, func() int { return reader.listOverNFS(dir.Ino, want) })
			reader.DB.Cells().ForgetHints()
			holdTo(state+", over S3", maxTrips, func() int { return reader.listOverS3("wide/", want) })
		}

		s.inCrowd(writers, *names/writers, func(c *client, writer, turn int) { c.make(dir.Ino, name(writer, turn), fs.Regular) })
		var middles [][]byte
		for i := range uint16(lane.Count) {
			middles = append(middles, dir.Ino.LaneKey(i, name(writers/2, 0)))
		}
		s.Must(c.DB.Cut(c.Context(), middles...))
		listBothWays("full", *names/writers*writers+1, maxTripsForAPage)
		s.inCrowd(writers, *names/writers, func(c *client, writer, turn int) {
			_, err := c.FS.Remove(c.Context(), c.caller(), dir.Ino, name(writer, turn))
			c.Must(err)
		})
		listBothWays("emptied", 1, maxTripsWhenEmptied)
		holdTo("the last delete", maxTripsToPrune, func() int {
			s.Must(reader.FS.Delete(c.Context(), fs.Caller{}, bucket, "wide/last", nil))
			return 1
		})
		if _, err := c.FS.GetAttr(c.Context(), dir.Ino); !errors.Is(err, fs.ErrStale) {
			s.Errorf("the directory has not been pruned: %v", err)
		}
	})
}

func (c *client) listOverNFS(dir fs.Ino, want int) (pages int) {
	var cookie uint64
	for isOver := false; !isOver; pages++ {
		page, err := c.FS.ReadDirPlus(c.Context(), fs.Caller{}, dir, cookie, pageSize)
		c.Must(err)
		_, err = c.FS.AttrsOfPage(c.Context(), page)
		c.Must(err)
		want -= len(page.Entries)
		if isOver = page.End; !isOver {
			cookie = page.Entries[len(page.Entries)-1].Cookie
		}
	}
	if want != 0 {
		c.Errorf("the listing lacks %d names", want)
	}
	return pages
}

func (c *client) listOverS3(prefix string, want int) (pages int) {
	q := fs.Query{Prefix: prefix, Limit: pageSize}
	for more := true; more; pages++ {
		var page []fs.Listed
		var err error
		page, more, err = c.FS.List(c.Context(), fs.Caller{}, bucket, q)
		c.Must(err)
		want -= len(page)
		if more {
			q.After = page[len(page)-1].Key
		}
	}
	if want != 0 {
		c.Errorf("the listing lacks %d keys", want)
	}
	return pages
}
