package bench

import (
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"testing"

	"shoal/internal/failover"
	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/nfsclient"
	"shoal/test/testtier"
)

// A wiretap notes the procedures that pass through a transport, and whether any lacked Linux's credentials.
type wiretap struct {
	nfsclient.Transport
	mu    sync.Mutex
	calls []string
}

func (w *wiretap) RoundTrip(ctx context.Context, call *nfsclient.Call) error {
	const procedureAt, stampAt, machineLengthAt = 20, 32, 36
	word := func(offset int) uint32 { return binary.BigEndian.Uint32(call.Message[offset:]) }
	name := strings.Fields("NULL GETATTR SETATTR LOOKUP ACCESS READLINK READ WRITE CREATE MKDIR SYMLINK MKNOD REMOVE RMDIR RENAME LINK READDIR READDIRPLUS FSSTAT FSINFO PATHCONF COMMIT")[word(procedureAt)]
	if word(stampAt) != 0 || word(machineLengthAt) == 0 {
		name += "(not as Linux)"
	}
	w.mu.Lock()
	w.calls = append(w.calls, name)
	w.mu.Unlock()
	return w.Transport.RoundTrip(ctx, call)
}

// The wanted calls are those of Linux 6.1, with two mounts that have lookupcache=none, for the same system calls.
func TestCallsAreThoseOfLinux(t *testing.T) {
	testtier.Long(t)
	ctx, o := t.Context(), DefaultOptions()
	o.Cluster, o.AsLinux = localtest.Start(t, local.Options{}).File, true
	dial, err := o.connector(o.Cluster.Frontends)(ctx, NFS, failover.Policy{Timeout: o.Patience, Patience: o.Patience}, new(traffic))
	if err != nil {
		t.Fatal(err)
	}
	var machines [2]*linuxStore
	for i := range machines {
		machines[i] = dial([]int{0}).(*linuxStore)
		machines[i].Transport = &wiretap{Transport: machines[i].Transport}
		defer machines[i].Close()
	}
	a, b, files := machines[0], machines[1], newGenerator("seed")
	for _, dir := range []string{"top", "top/d"} {
		if err := a.mkdir(ctx, dir); err != nil {
			t.Fatal(err)
		}
	}
	put := func(name string, size int64) func(*linuxStore) error {
		return func(s *linuxStore) error { return s.put(ctx, "top/d/"+name, files.file(name, size).data()) }
	}
	get := func(name string, size int64) func(*linuxStore) error {
		return func(s *linuxStore) error {
			return s.read(ctx, "top/d/"+name, size, span{0, size}, files.file(name, size))
		}
	}
	const firstWalk, walk = "ACCESS LOOKUP ACCESS LOOKUP ACCESS ", "LOOKUP LOOKUP "
	for i, step := range []struct {
		machine *linuxStore
		do      func(*linuxStore) error
		want    string
	}{
		{a, put("f0", 4096), firstWalk + "LOOKUP CREATE WRITE"},
		{a, put("f1", 4096), walk + "LOOKUP CREATE WRITE"},
		{a, put("empty", 0), walk + "LOOKUP CREATE"},
		{a, put("large", 3<<20), walk + "LOOKUP CREATE WRITE WRITE WRITE"},
		{b, get("f0", 4096), firstWalk + "LOOKUP ACCESS READ"},
		{b, get("large", 3<<20), walk + "LOOKUP ACCESS READ READ READ"},
		{b, func(s *linuxStore) error { _, err := s.stat(ctx, "top/d/empty"); return err }, walk + "LOOKUP"},
		{b, func(s *linuxStore) error { return s.touch(ctx, "top/d/empty", nil) }, walk + "LOOKUP SETATTR"},
		{a, func(s *linuxStore) error { return s.rename(ctx, "top/d/f1", "top/d/g") }, walk + walk + "LOOKUP RENAME"},
		{a, func(s *linuxStore) error { return s.remove(ctx, "top/d/f0") }, walk + "LOOKUP REMOVE"},
		// From here on, each finds that the other has changed the directory.
		{b, put("f2", 4096), walk + "ACCESS LOOKUP CREATE WRITE"},
		{a, put("f3", 4096), walk + "ACCESS LOOKUP CREATE WRITE"},
		{b, func(s *linuxStore) error { return s.remove(ctx, "top/d/f2") }, walk + "ACCESS LOOKUP REMOVE"},
		{a, func(s *linuxStore) error { return s.rename(ctx, "top/d/f3", "top/d/h") }, walk + "ACCESS " + walk + "LOOKUP RENAME"},
	} {
		tap := step.machine.Transport.(*wiretap)
		tap.calls = nil
		err := step.do(step.machine)
		if got := strings.Join(tap.calls, " "); err != nil || got != step.want {
			t.Errorf("step %d: got %s and %v, want %s", i, got, err, step.want)
		}
	}
	for _, workload := range []Workload{oneStorm(), tinyReplace(), tinyOverwrite()} {
		t.Run(workload.name(), func(t *testing.T) {
			if _, err := Run(ctx, o, workload); err != nil {
				t.Error(err)
			}
		})
	}
}
