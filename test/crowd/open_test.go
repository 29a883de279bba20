package crowd

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// Once they are apart, each write of the chunk holds it with an intent, for which its writers starve each other.
// See journal/bugs/throng1-chunk-parted-from-its-receipts.md.
func TestAHotChunkStaysInOneLeafWithItsReceipts(t *testing.T) {
	openbug.OnRequest(t, "THRONG1", "the chunk and its receipts are in different leaves")
	stack.Run(t, clustertest.Options{Seed: 1, Latency: time.Millisecond}, func(w *stack.World) {
		const writers, writesEach, rounds = 32, 25, 20
		first := w.Start()
		file, _, err := first.Create(w.Context(), fs.Caller{}, fs.Root, "hot", fs.Spec{Kind: fs.Regular})
		w.Must(err)
		w.Must(first.DB.Cut(w.Context(), file.Ino.ChunkKey(0))) // as an earlier lost race does
		var frontends []*stack.Frontend
		for range writers {
			frontends = append(frontends, w.Start())
		}
		for range rounds {
			var writing errgroup.Group
			for rank, f := range frontends {
				writing.Go(func() (err error) {
					for i := 0; i < writesEach && err == nil; i++ {
						_, err = f.Write(w.Context(), fs.Caller{OpID: f.Session.Random()}, file.Ino, int64(rank*len(smallFile)), smallFile)
					}
					return err
				})
			}
			w.Must(writing.Wait())
			var areTogether bool
			w.Must(frontends[0].DB.Run(w.Context(), func(tx *txn.Tx) error {
				tx.Get(file.Ino.ChunkKey(0))
				areTogether = tx.Together(file.Ino.ChunkKey(0), file.Ino.ReceiptsKey(0))
				return nil
			}))
			if !areTogether {
				w.Fatal("the chunk and its receipts are in different leaves")
			}
		}
	})
}
