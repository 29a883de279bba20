package costs

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
)

// An s3Change prepares a change that is to be made by the given caller.
type s3Change struct {
	name string
	// extraTrips is what it may cost for its attempts to be numbered.
	extraTrips int
	prepare    func(c *client, by fs.Caller) action
}

func (c *client) stage() *fs.Draft {
	draft, err := c.FS.Stage(c.Context(), bytes.NewReader(content[:sampleSize]), sampleSize, nil)
	c.Must(err)
	return draft
}

func putting(by fs.Caller, key string) action {
	return func(c *client) error {
		draft := c.stage()
		defer draft.Discard()
		_, err := c.FS.Put(c.Context(), by, bucket, key, draft, fs.Label{}, nil)
		return err
	}
}

func (c *client) startUpload() fs.Ino {
	u, err := c.FS.StartUpload(c.Context(), fs.Caller{}, bucket, "parts", nil)
	c.Must(err)
	return u.ID
}

// About half of the samples of this change take one more trip, numbered or not. Its median could be either.
const putInNewDirectory = "PUT in a new directory"

var s3Changes = []s3Change{
	{"PUT", 0, func(c *client, by fs.Caller) action { return putting(by, object(c)+"-next") }},
	{putInNewDirectory, 0, func(c *client, by fs.Caller) action { return putting(by, object(c)+"-dir/key") }},
	{"DELETE", 0, func(c *client, by fs.Caller) action {
		key := object(c)
		return func(c *client) error { return c.FS.Delete(c.Context(), by, bucket, key, nil) }
	}},
	{"UploadPart", 0, func(c *client, by fs.Caller) action {
		upload := c.startUpload()
		return func(c *client) error {
			draft := c.stage()
			defer draft.Discard()
			_, err := c.FS.PutPart(c.Context(), by, bucket, "parts", upload, 1, draft, nil)
			return err
		}
	}},
	{"AbortMultipartUpload", 3, func(c *client, by fs.Caller) action {
		upload := c.startUpload()
		return func(c *client) error { return c.FS.AbortUpload(c.Context(), by, bucket, "parts", upload) }
	}},
	{"PutBucketTagging", 3, func(c *client, by fs.Caller) action {
		return func(c *client) error { return c.FS.SetSetting(c.Context(), by, bucket, fs.BucketTags, content[:8]) }
	}},
}

// Its note is written beside its other work.
func TestAReceiptTakesNoMoreRoundTrips(t *testing.T) {
	withScene(t, clustertest.Options{Enclosures: 4}, 1, func(s *scene) {
		c := s.frontends[0]
		s.Must(c.FS.MakeBoundaries(s.Context()))
		s.Must(c.FS.WarmLanes(s.Context()))
		for _, change := range s3Changes[:3] {
			measure := func(hasReceipt bool) cost {
				o := operation{prepare: func(c *client) action {
					attempt := fs.Attempt{Request: 1000, Number: 1, FencesKey: true}
					if hasReceipt {
						attempt.Receipt = c.Session.Random()
					}
					return change.prepare(c, fs.Caller{Attempt: attempt})
				}}
				return o.median(func(int) (_, _ *client) { return c, c })
			}
			without, with := measure(false), measure(true)
			s.Logf("%s: %v without a receipt, %v with one", change.name, without, with)
			if with.fewestTrips > without.fewestTrips {
				s.Errorf("%s takes %d round trips with a receipt, and %d otherwise", change.name, with.fewestTrips, without.fewestTrips)
			}
		}
	})
}

func TestAFirstAttemptAtACommonChangeTakesNoMoreRoundTrips(t *testing.T) {
	withScene(t, clustertest.Options{Enclosures: 4}, 1, func(s *scene) {
		c := s.frontends[0]
		measure := func(change s3Change, by fs.Caller) cost {
			o := operation{prepare: func(c *client) action { return change.prepare(c, by) }}
			typical := o.median(func(int) (_, _ *client) { return c, c })
			if change.name == putInNewDirectory {
				typical.trips = typical.fewestTrips
			}
			return typical
		}
		for _, retries := range []uint64{0, 1000} { // The second are enough to fill leaves of their own.
			for request := range retries {
				s.Must(c.FS.VoidEarlierAttempts(s.Context(), fs.Attempt{Request: 2*request + 1, Number: 2}, time.Hour))
			}
			for _, change := range s3Changes {
				plain := measure(change, fs.Caller{})
				first := measure(change, fs.Caller{Attempt: fs.Attempt{Request: 1000, Number: 1, FencesKey: true}})
				s.Logf("after %d retries, %s: %v unnumbered, %v as a first attempt", retries, change.name, plain, first)
				if first.trips > plain.trips+change.extraTrips {
					s.Errorf("%s takes %d round trips as a first attempt, and %d otherwise", change.name, first.trips, plain.trips)
				}
			}
		}
	})
}
