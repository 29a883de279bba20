package races

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

func (k track) attr(c *rig.Client, name string) nfsclient.Attr {
	found, err := c.Lookup(k.dir, name)
	c.Must("LOOKUP", err)
	return found.Attr
}

// An NFS client keeps what it knows of a directory for as long as its mtime
// stands. So that must move with every change: in a storm, and in the calm after.
func TestADirectorysTimeMovesWithEveryChange(t *testing.T) {
	k := newTrack(t)
	dir := k.mkdir(k.dir, "watched")
	change := func(c *rig.Client) {
		before := k.attr(c, "watched").Mtime.Time()
		c.Must("put", c.Put(c.Either(), rig.Key{Dir: dir, Name: k.NewValue().String()}, 100))
		if after := k.attr(c, "watched").Mtime.Time(); after.Equal(before) {
			t.Errorf("the mtime is %v both before and after a change", after)
		}
	}
	for lap := range laps(4) {
		k.Together(16, func(_ int, c *rig.Client) {
			for range 8 {
				change(c)
			}
		})
		k.Sleep(time.Duration(lap%4) * 600 * time.Millisecond)
		change(k.Client)
	}
	k.Finish()
}

// Ranks write their own ranges of one file. No ack may come before the size covers it.
func TestWritersGrowOneFile(t *testing.T) {
	const ranks, size = 16, 100 << 10
	k := newTrack(t)
	file, err := k.Create(k.dir, "shared")
	k.Must("CREATE", err)
	pieces := ranks * laps(16)
	k.Together(ranks, func(i int, c *rig.Client) {
		for ; i < pieces; i += ranks {
			c.Must("WRITE", c.WriteAt(file.Handle, i*size, history.Content(history.Value(i+1), size)))
			if got := k.attr(c, "shared").Size; got < uint64(i+1)*size {
				t.Errorf("piece %d is acked, but the size is %d", i, got)
			}
		}
	})
	for i := range pieces {
		piece, err := k.ReadAt(file.Handle, i*size, size)
		k.Must(fmt.Sprint("READ of piece ", i), err)
		if got := history.Identify(piece); got != history.Value(i+1) {
			t.Errorf("piece %d is %v", i, got)
		}
	}
	k.Finish()
}
