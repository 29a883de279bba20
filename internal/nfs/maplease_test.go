package nfs

import (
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
		number := must(mount.TakeMapLease(ctx, file))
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
