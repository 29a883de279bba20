package upgrade

import (
	"fmt"
	"sync"
	"testing"

	"shoal/test/faults/rig"
	"shoal/test/openbug"
)

// The look for a chunk of the old kind gives up before it comes to the first file with data.
func TestAnUnreleasedFormatIsRefusedBehindManyEmptyFiles(t *testing.T) {
	openbug.OnRequest(t, "TOOL1", `the upgrade has accepted the old format`)
	const writers, each = 64, 1000 // Each file has two records.
	o := startAs(t, buildCommit(t, "c402a56"), 1)
	c := o.Client()
	var writing sync.WaitGroup
	for w := range writers {
		dir := c.Dir(fmt.Sprint("empty", w))
		writing.Go(func() {
			for i := range each {
				if err := c.Put(rig.OverS3, rig.Key{Dir: dir, Name: fmt.Sprint(i)}, 0); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
	c.Must("put", c.Put(rig.OverS3, rig.Key{Dir: c.Dir("kept"), Name: "checkpoint"}, 1<<20))
	o.Frontends[0].Stop()

	if _, err := o.run(rig.Binary(), "upgrade", "--yes"); err == nil {
		t.Error("the upgrade has accepted the old format")
	}
}
