package upgrade

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

func TestARefusalByTheLastReleaseIsFinal(t *testing.T) {
	old := buildCommit(t, lastRelease)
	o := startAs(t, old, 2)
	o.restartFrontend(0, rig.Binary())
	c := o.Client()
	dir := c.Dir("d")
	_, err := c.Create(dir, "f")
	must(t, err)
	export := func(readOnly string) {
		o.mustRun(old, "export", "add", o.File.Export, "--network", "127.0.0.0/8", "--no-root-squash", "--any-port", "--read-only="+readOnly)
	}
	export("true")
	var removers [2]func() error
	for i := range removers {
		client, err := nfsclient.Dial(t.Context(), o.File.Frontends[i].NFS)
		must(t, err)
		defer client.Close()
		removers[i] = func() error {
			_, err := client.Remove(t.Context(), dir.Handle, "f")
			return err
		}
	}
	time.Sleep(4 * time.Second) // for both to hear of that

	o.Freeze(o.Frontends[0])
	held := make(chan error, 1)
	go func() { held <- removers[0]() }()
	time.Sleep(600 * time.Millisecond)
	refusal := removers[1]()
	export("false")
	o.Thaw(o.Frontends[0])
	if !errors.Is(refusal, nfsclient.ErrROFS) {
		t.Fatalf("the second copy got: %v", refusal)
	}
	if <-held == nil {
		t.Error("the held copy has removed the file")
	}
}
