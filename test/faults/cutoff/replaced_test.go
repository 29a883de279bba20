package cutoff

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

// One front-end reaches only two enclosures, and the others all but those. So they replace
// their copies there, which go on answering the first with pages that it knows.
func TestAFrontendLeftWithReplacedCopiesAnswersNothingOld(t *testing.T) {
	rig.SkipIfCramped(t)
	const files = 12
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 3, Enclosures: 8, Drives: 1, DriveSize: 1 << 30}})
	network := r.Interpose()
	r.Phase("relayed", rig.Dropped)
	var handles [files]nfsclient.Handle
	var readers [files]*rig.Link
	for i := range files {
		c := r.Client(1 + i%2)
		file, err := c.Create(c.Dir(fmt.Sprint(i)), "file")
		c.Must("CREATE", err)
		handles[i], readers[i] = file.Handle, r.Link(0)
	}
	sizeAtFirst := func(i int) (uint64, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		attr, err := readers[i].NFS.GetAttr(ctx, handles[i])
		return attr.Size, err
	}
	for i := range files {
		r.Eventually("the first front-end knows a file", func() error {
			_, err := sizeAtFirst(i)
			return err
		})
	}

	r.Phase("split")
	network.Cut(0, 2, 3, 4, 5, 6, 7)
	network.Cut(1, 0, 1)
	network.Cut(2, 0, 1)
	r.Together(files, func(i int, _ *rig.Client) {
		writer := r.Client(1, 2)
		writer.Must("SETATTR", writer.Truncate(handles[i], 1))
		if size, err := sizeAtFirst(i); err == nil && size != 1 {
			t.Errorf("file %d has its old size, after a change was acked", i)
		}
	})

	r.Phase("healed")
	network.Heal()
	r.Await(r.Frontends[0])
	r.Finish()
}
