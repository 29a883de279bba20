package mount

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/internal/nfsclient"
)

var lockSiege = flag.Bool("lock-siege", false, "besiege the locks for four minutes")

// One client of a read-only export unlocks files that it has never locked. Each pair of a lease
// and a file leaves an account for two or three minutes.
// It takes about 4,000 requests a second to fill this cluster, so a slow machine will not show it.
func TestAReadersUnlocksLeaveRoomForEverybodysLocks(t *testing.T) {
	if !*lockSiege {
		t.Skip("needs -lock-siege")
	}
	const files, leasesAtOnce, siege = 1024, 128, 4 * time.Minute
	mounttest.Require(t)
	binary := localtest.Binary(t)
	cluster := localtest.Start(t, local.Options{Binary: binary, Shape: local.Shape{Frontends: 2}})
	s := scene{T: t, Cluster: cluster, binary: binary, path: "/"}
	s.there = mounttest.Start(t, binary, s.source()).Dir
	s.check(os.Mkdir(s.there+"/corpus", 0o755))
	for i := range files {
		s.write(fmt.Sprint(s.there, "/corpus/", i), nil)
	}
	s.check(exec.Command(binary, "export", "add", "/corpus", "--network", "127.0.0.0/8", "--read-only", "--any-port", "--cluster", s.Path).Run())
	time.Sleep(4 * time.Second) // until every front-end has the export

	ctx, stop := context.WithTimeout(t.Context(), siege)
	defer stop()
	reader := must(nfsclient.Dial(ctx, s.File.Frontends[0].NFS)).As(nfsclient.Cred{UID: 1234, GID: 1234})
	defer reader.Close()
	root := must(reader.Mount(ctx, "/corpus"))
	var handles []nfsclient.Handle
	for i := range files {
		handles = append(handles, must(reader.Lookup(ctx, root, fmt.Sprint(i))).Handle)
	}
	var readers sync.WaitGroup
	for range leasesAtOnce {
		readers.Go(func() {
			for ctx.Err() == nil {
				if unlockUnderNewLease(ctx, reader, root, handles) != nil {
					time.Sleep(time.Second)
				}
			}
		})
	}

	mine := s.open(s.there+"/mine", readWrite)
	for ctx.Err() == nil {
		if err := flock(mine, unix.F_WRLCK, false); err != nil {
			t.Errorf("the reader holds nothing, and nobody gets a lock: %v", err)
			stop()
		}
		s.check(flock(mine, unix.F_UNLCK, false))
		time.Sleep(time.Second)
	}
	readers.Wait()
}

func unlockUnderNewLease(ctx context.Context, c nfsclient.Client, root nfsclient.Handle, files []nfsclient.Handle) error {
	const unlocksPerRenewal = 32
	lease, _, err := c.NewLease(ctx, root)
	if err != nil {
		return err
	}
	for i, file := range files {
		if i%unlocksPerRenewal == 0 {
			if err := c.RenewLease(ctx, root, lease); err != nil {
				return err
			}
		}
		if _, err := c.SetLock(ctx, file, lease, nfsclient.Lock{End: nfsclient.ToEnd, Mode: nfsclient.Unlocked}); err != nil {
			return err
		}
	}
	return nil
}
