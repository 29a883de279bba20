package costs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
)

// A rangeReader reads up to length bytes of the one file.
type rangeReader func(c *client, ino fs.Ino, offset, length int64) []byte

func readAsNFS(c *client, ino fs.Ino, offset, length int64) []byte {
	data := make([]byte, length)
	n, _, err := c.FS.Read(c.Context(), fs.Caller{}, ino, offset, data)
	c.Must(err)
	return data[:n]
}

func readAsS3(c *client, _ fs.Ino, offset, length int64) []byte {
	_, body, err := c.FS.Get(c.Context(), fs.Caller{}, bucket, "model", func(o fs.Object) (_, _ int64, _ error) {
		return offset, min(length, o.Size-offset), nil
	})
	c.Must(err)
	var data bytes.Buffer
	_, err = body.WriteTo(&data)
	c.Must(err)
	return data.Bytes()
}

func (c *client) writeAll(ino fs.Ino, data []byte) {
	for offset := 0; offset < len(data); offset += mib {
		_, err := c.FS.Write(c.Context(), fs.Caller{}, ino, int64(offset), data[offset:min(offset+mib, len(data))])
		c.Must(err)
	}
}

func randomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestRanksThatReadOneFileShareTheirFetches(t *testing.T) {
	const ranks = 16
	for _, load := range []struct {
		name string
		size int
		read rangeReader
		// Each rank begins gap after the one before, and its reads are longer by skew.
		length, skew int64
		gap          time.Duration
	}{
		{name: "NFS", size: 4 * mib, read: readAsNFS, length: mib},
		{name: "NFS, short and unlike", size: 4 * mib, read: readAsNFS, length: 64 * kib, skew: 20_001, gap: trip},
		{name: "S3, whole", size: 4 * mib, read: readAsS3, length: 4 * mib},
		{name: "S3, unlike ranges", size: 4 * mib, read: readAsS3, length: mib, skew: 100_003, gap: 100 * time.Millisecond},
		{name: "a small file", size: 100 * kib, read: readAsS3, length: mib},
	} {
		withLoneClient(t, func(c *client) {
			ino, want := c.make(c.bucket, "model", fs.Regular), randomBytes(1, load.size)
			c.writeAll(ino, want)
			spent := c.meter.measure(func() {
				var all sync.WaitGroup
				for rank := range int64(ranks) {
					all.Go(func() {
						time.Sleep(time.Duration(rank) * load.gap)
						for rest := want; len(rest) > 0; {
							got := load.read(c, ino, int64(len(want)-len(rest)), load.length+rank*load.skew)
							if len(got) == 0 || !bytes.HasPrefix(rest, got) {
								c.Errorf("%s: rank %d reads wrong bytes", load.name, rank)
								return
							}
							rest = rest[len(got):]
						}
					})
				}
				all.Wait()
			})
			share := float64(spent.stripeBytes+spent.bufferBytes) / float64(ranks*load.size)
			c.Logf("%s: the fabric carries %.2f of the bytes", load.name, share)
			if share > 0.25 {
				c.Fail()
			}
		})
	}
}

func TestAPopularFileShowsEveryChange(t *testing.T) {
	withLoneClient(t, func(c *client) {
		other := c.start()
		defer other.Close()
		ino, want := c.make(c.bucket, "model", fs.Regular), randomBytes(1, mib)
		other.writeAll(ino, want)
		expectShared := func(after string) {
			var last cost
			for _, read := range []rangeReader{readAsNFS, readAsS3, readAsNFS, readAsS3} {
				last = c.meter.measure(func() {
					if !bytes.Equal(read(c, ino, 0, mib), want) {
						c.Errorf("after %s, a read is wrong", after)
					}
				})
			}
			if last.stripeBytes+last.bufferBytes > 0 || last.ops == 0 {
				c.Errorf("after %s, the last read should check its metadata and fetch nothing: %+v", after, last.traffic)
			}
		}
		expectShared("the first write")

		other.writeAll(ino, want[:copy(want, randomBytes(2, 5000))])
		expectShared("an overwrite")

		for _, size := range []int64{mib / 2, mib} {
			_, err := other.FS.SetAttr(c.Context(), fs.Caller{}, ino, fs.Change{Size: &size})
			c.Must(err)
		}
		clear(want[mib/2:])
		expectShared("a truncation")

		_, err := other.FS.SetAttr(c.Context(), fs.Caller{}, ino, fs.Change{Mode: new(uint32(0o600))})
		c.Must(err)
		if _, _, err := c.FS.Read(c.Context(), fs.Caller{UID: 7, GID: 7}, ino, 0, want); !errors.Is(err, fs.ErrAccess) {
			c.Errorf("a stranger's read of a private file gives %v", err)
		}
	})
}
