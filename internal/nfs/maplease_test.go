package nfs

import (
	"context"
	"io"
	"testing"
	"time"

	nfs3 "shoal/internal/nfsclient"
)

func TestAPlainClientsChangeIsAnsweredOnceTheMapLeasesAreReturned(t *testing.T) {
	ctx := t.Context()
	client, mount, root := newCluster(t).mountTwice()
	mount.Cred.Mount = 1
	file := must(client.Create(ctx, root, "file", mode(0o666))).Handle
	for name, change := range map[string]func(){
		"write":   func() { must(client.Write(ctx, file, 0, []byte("new"), nfs3.Unstable)) },
		"setattr": func() { must(client.SetAttr(ctx, file, nfs3.SetAttr{Size: new(uint64(1))}, nil)) },
		"create":  func() { must(client.Create(ctx, root, "file", nfs3.SetAttr{Size: new(uint64(0))})) },
	} {
		must(client.Write(ctx, file, 0, []byte("old"), nfs3.FileSync))
		number, _, err := mount.TakeMarkedMapLease(ctx, file, false)
		equal(t, err, nil)
		equal(t, must(mount.GetAttr(ctx, file)).MapLeases, 1)
		equal(t, must(client.GetAttr(ctx, file)).MapLeases, 0)
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			change()
		}()
		for must(mount.GetAttr(ctx, file)).RecalledLeases == 0 {
			select {
			case <-answered:
				t.Fatalf("the %s has not waited", name)
			case <-time.After(time.Millisecond):
			}
		}
		equal(t, mount.ReturnMapLease(ctx, file, number), nil)
		<-answered
	}
}

// The mount is dead, and the client's time-out is shorter than a lease's term.
func TestARecallOutlivesAClientThatHangsUp(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	client, mount, root := newCluster(t).mountTwice()
	mount.Cred.Mount = 1
	file := must(mount.Create(ctx, root, "file", mode(0o666))).Handle
	_, _, err := mount.TakeMarkedMapLease(ctx, file, false)
	equal(t, err, nil)
	writing, hangUp := context.WithCancel(ctx)
	go client.Write(writing, file, 0, []byte("new"), nfs3.FileSync)
	for must(mount.GetAttr(ctx, file)).RecalledLeases == 0 {
		time.Sleep(time.Millisecond)
	}
	hangUp()
	client.Transport.(io.Closer).Close()
	for deadline := time.Now().Add(time.Minute); must(mount.GetAttr(ctx, file)).MapLeases > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the lease has not been taken away")
		}
	}
}
