package nfs

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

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

func TestACallForANewFileDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	c := newCluster(t)
	limited := must(c.servers[1].fs.AddProject(ctx, "/limited", func(*project.Settings) {}))
	c.servers[0].scheduler = fair.NewScheduler(fair.Options{
		Processors: 1,
		IsBusy:     func() bool { return false },
		ShareOf: func(id project.ID) project.Share {
			if id == limited.ID {
				return project.Share{BytesPerSecond: 1}
			}
			return project.Share{}
		},
	})
	client, other, root := c.mountTwice()
	slow, free := createFile(other, must(other.Mount(ctx, "/limited")), "f", 0o666), createFile(other, root, "f", 0o666)
	must(client.Write(ctx, slow, 0, make([]byte, 4096), nfs3.FileSync)) // The project is now in debt for an hour.
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	must(client.Write(patient, free, 0, []byte("free"), nfs3.FileSync))
}
