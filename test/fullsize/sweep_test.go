package fullsize

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Each front-end lives for less time than one pass of the sweep takes. Here that is 10 s
// against half a minute; in the capacity plan a pass takes ten hours or more.
func TestShortSessionsSweepEveryPage(t *testing.T) {
	if testtier.Quick() {
		t.Skip("it reads too many pages for the race detector")
	}
	t.Parallel()
	const files, life, maxSessions = 2000, 10 * time.Second, 100
	stack.Run(t, clustertest.Options{Seed: 1, DriveSize: 14 << 40}, func(w *stack.World) {
		ctx, tool := w.Context(), w.Start()
		p, err := tool.AddProject(ctx, "/p", func(s *project.Settings) { s.Trash = time.Second })
		w.Must(err)
		var removed []fs.Ino
		for i := range files {
			attr, _, err := tool.Create(ctx, fs.Caller{}, fs.Ino(p.ID), fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
			_, err = tool.Remove(ctx, fs.Caller{}, fs.Ino(p.ID), fmt.Sprint(i))
			w.Must(err)
			removed = append(removed, attr.Ino)
		}
		tool.Session.Close()

		for range maxSessions {
			f := w.Start().WithUpkeep()
			time.Sleep(life)
			removed = slices.DeleteFunc(removed, func(ino fs.Ino) (isGone bool) {
				key := binary.BigEndian.AppendUint64([]byte{keyspace.Inodes}, uint64(ino))
				w.Must(f.DB.Run(ctx, func(tx *txn.Tx) error {
					isGone = tx.Get(key) == nil
					return nil
				}))
				return isGone
			})
			if f.Session.Close(); len(removed) == 0 {
				return
			}
		}
		w.Errorf("the trash keeps files for 1 s, but after %d sessions it still holds %d of %d", maxSessions, len(removed), files)
	})
}
