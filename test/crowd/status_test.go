package crowd

import (
	"context"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/frontend"
	"shoal/test/stack"
)

// Each front-end has leaves of its own for its segments, so reading them all would show.
func TestStatusDoesNotReadEveryFrontEndsSegments(t *testing.T) {
	runBesideOthers(t, func(w *stack.World) {
		c := gather(w)
		c.startUpkeep()
		time.Sleep(4 * time.Second)

		ctx, host := w.Context(), w.NewHost()
		tool, err := frontend.Open(ctx, host, cluster.Options{Seeds: w.Seeds(), Observer: true}, 1<<20)
		w.Must(err)
		defer tool.Close()
		opsOf := func(work func() error) int64 {
			before := host.Stats().Ops
			w.Must(work())
			return host.Stats().Ops - before
		}
		monitor := admin.Monitor{Fabric: host, Seeds: w.Seeds(), Layers: func(context.Context) (admin.Layers, error) { return tool.Layers(), nil }}
		status := opsOf(func() error {
			if s := monitor.Status(ctx); !s.Healthy {
				t.Error(s.Text(false))
			}
			return nil
		})
		sample := opsOf(func() error {
			_, _, err := tool.DB.Cells().Usage(ctx)
			return err
		})
		scan := opsOf(func() error {
			_, err := tool.Data.Health(ctx)
			return err
		})
		t.Logf("status took %d Ops, of which %d sample the metadata's ledgers; reading every segment takes %d", status, sample, scan)
		if status-sample > 30 {
			t.Error("status reads too much")
		}
	})
}
