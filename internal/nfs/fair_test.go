package nfs

import (
	"sync/atomic"
	"testing"

	"shoal/internal/fair"
	nfs3 "shoal/internal/nfsclient"
	"shoal/internal/project"
)

func TestAMountsOwnCallsAreChargedToTheirProjectIfTheyServePrograms(t *testing.T) {
	var isCharged atomic.Bool
	c := newCluster(t)
	c.servers[0].scheduler = fair.NewScheduler(fair.Options{
		Processors: 1,
		IsBusy:     func() bool { return false },
		ShareOf: func(project.ID) project.Share {
			isCharged.Store(true)
			return project.Share{}
		},
	})
	client, other, _ := c.mountTwice()
	must(c.servers[1].fs.AddProject(ctx, "/p", func(*project.Settings) {}))
	dir := must(other.Mount(ctx, "/p"))
	from := must(other.Create(ctx, dir, "from", mode(0o666))).Handle
	to := must(other.Create(ctx, dir, "to", mode(0o666))).Handle

	must(client.Hold(ctx, dir, []nfs3.Handle{from}))
	equal(t, isCharged.Load(), false)

	_, _, err := client.Clone(ctx, from, to, 0, 1)
	refused(t, nfs3.ErrNotSupp)(nil, err) // The source is too small.
	equal(t, isCharged.Load(), true)
}
