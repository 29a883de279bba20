package costs

import (
	"bytes"
	"io"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/parallel"
)

// complete makes an object of so many parts, which all hold data.
func (c *client) complete(key string, count int, data []byte) {
	u, err := c.FS.StartUpload(c.Context(), fs.Caller{}, bucket, key, nil)
	c.Must(err)
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = i + 1
	}
	c.Must(parallel.Each(numbers, 16, func(number int) error {
		draft, err := c.FS.Stage(c.Context(), bytes.NewReader(data), int64(len(data)), nil)
		if err != nil {
			return err
		}
		defer draft.Discard()
		_, err = c.FS.PutPart(c.Context(), fs.Caller{}, bucket, key, u.ID, number, draft, nil)
		return err
	}))
	takeAll := func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) {
		return parts, fs.Label{Tag: content[:16]}, nil
	}
	_, err = c.FS.CompleteUpload(c.Context(), fs.Caller{}, bucket, key, u.ID, takeAll, nil)
	c.Must(err)
}

func TestOnePartIsFoundWithoutTheOthers(t *testing.T) {
	const parts, maxOps = 2000, 15
	withScene(t, clustertest.Options{}, 1, func(s *scene) {
		c := s.frontends[0]
		c.complete("key", parts, content[:1])
		o, err := c.FS.Head(c.Context(), fs.Caller{}, bucket, "key")
		c.Must(err)
		one := c.meter.measure(func() { _, _, err = c.FS.PartOf(c.Context(), o, parts/2) })
		all := c.meter.measure(func() { _, _ = c.FS.PartsOf(c.Context(), o) })
		s.Logf("one part takes %d ops, and all take %d", one.ops, all.ops)
		if err != nil || one.ops > maxOps {
			s.Errorf("%v; the limit is %d", err, maxOps)
		}
	})
}

// A reader that hangs up has then had little mapped in vain. One that goes on gets all the rest.
func TestAnOpenRangeIsMappedInGrowingWindows(t *testing.T) {
	const parts, partSize = 400, 256 * kib
	withScene(t, clustertest.Options{}, 1, func(s *scene) {
		c := s.frontends[0]
		c.complete("key", parts, content[:partSize])
		var body *fs.Body
		openAt := func(offset int64) cost {
			return c.meter.measure(func() {
				var err error
				_, body, err = c.FS.Get(c.Context(), fs.Caller{}, bucket, "key", func(o fs.Object) (_, _ int64, _ error) {
					return offset, o.Size - offset, nil
				})
				c.Must(err)
			})
		}
		whole, rest := openAt(0), openAt(1)
		s.Logf("to open the whole takes %d ops, and the rest %d", whole.ops, rest.ops)
		if rest.ops > whole.ops/2 {
			s.Fail()
		}
		c.put("key", 1) // The download outlives its object.
		if n, err := body.WriteTo(io.Discard); n != parts*partSize-1 || err != nil {
			s.Errorf("the rest is %d bytes, %v", n, err)
		}
	})
}
