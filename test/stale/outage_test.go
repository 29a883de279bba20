package stale

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/nfsclient"
	"shoal/internal/txn"
	"shoal/test/openbug"
)

// Each route's connection ends after one call, so its front-end cannot tell whether the reply arrived.
func TestLinuxsCallsTakeEffectOnceHoweverLongItWasCutOff(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		ctx, c := st.Context(), st.newClient(builder, st.b)
		dir, file := c.lookup(directory).Handle, c.lookup(spareFile).Handle
		linux := nfsclient.Client{Cred: nfsclient.Cred{UID: uid, Machine: "node", IsLinux: true}, XID: 7}
		change := func(f *frontend) (made nfsclient.Handle) {
			linux.Transport = route{frontend: f}
			_, err := linux.Remove(ctx, dir, "f")
			st.Must(err)
			_, err = linux.Write(ctx, file, 0, []byte("older"), nfsclient.FileSync)
			st.Must(err)
			lock, err := linux.Mkdir(ctx, dir, "lock", nfsclient.SetAttr{})
			st.Must(err)
			return lock.Handle
		}
		made := change(st.a)
		time.Sleep(txn.StampLifetime + time.Minute)
		st.Must(st.b.WithUpkeep().Swept())

		st.putTarget()
		_, err := nfsclient.Client{Transport: c.via, Cred: owner}.Write(ctx, file, 0, []byte("newer"), nfsclient.FileSync)
		st.Must(err)
		time.Sleep(patience)
		if again := change(st.b); string(again) != string(made) {
			st.Errorf("the MKDIR got another directory")
		}
		c.lookup(target)
		st.Must(c.missing)
		got := make([]byte, len("newer"))
		for ino, path := range st.originals {
			if path == spareFile {
				_, _, err = st.b.FS.Read(ctx, fs.Caller{}, ino, 0, got)
			}
		}
		if err != nil || string(got) != "newer" {
			st.Errorf("the file holds %q: %v", got, err)
		}
	})
}

// resendAfterLoss has Linux send a REMOVE again, long after its front-end has lost its session. through says where to.
func resendAfterLoss(t *testing.T, through func(*stage) *frontend) {
	plainSetting.run(t, 1, func(st *stage) {
		c := st.newClient(builder, st.b)
		dir := c.lookup(directory).Handle
		linux := nfsclient.Client{Transport: route{frontend: st.a}, Cred: nfsclient.Cred{UID: uid, Machine: "node", IsLinux: true}, XID: 7}
		st.Must(errorOf(linux.Remove(st.Context(), dir, "f")))
		st.a.Host.Kill()
		time.Sleep(txn.StampLifetime + time.Minute)

		st.putTarget()
		time.Sleep(patience)
		linux.Transport = route{frontend: through(st)}
		st.Must(errorOf(linux.Remove(st.Context(), dir, "f")))
		if c.lookup(target); c.missing != nil {
			st.Error("the newer file has been removed")
		}
	})
}

func TestLinuxsCallTakesEffectOnceThoughItsFrontendHasLostItsSession(t *testing.T) {
	resendAfterLoss(t, func(st *stage) *frontend { return rejoin(st.World, st.a.unkept) })
	resendAfterLoss(t, func(st *stage) *frontend {
		rejoin(st.World, st.a.unkept).nfs.KeepEarlierAnswers(st.Context())
		return st.b
	})
}

func TestLinuxsCallTakesEffectOnceHoweverLongItsFrontendIsDead(t *testing.T) {
	resendAfterLoss(t, func(st *stage) *frontend { return st.b })
}

// Its front-end lives on, and keeps no answers for it.
func TestAnotherClientsCallTakesEffectOnceHoweverLongItWasCutOff(t *testing.T) {
	openbug.OnRequest(t, "RESEND1", "the newer file has been removed")
	plainSetting.run(t, 1, func(st *stage) {
		c := st.newClient(builder, st.b)
		dir := c.lookup(directory).Handle
		other := nfsclient.Client{Transport: route{frontend: st.a}, Cred: nfsclient.Cred{UID: uid, Machine: "node"}, XID: 7}
		st.Must(errorOf(other.Remove(st.Context(), dir, "f")))
		time.Sleep(txn.StampLifetime + time.Minute)

		st.putTarget()
		time.Sleep(patience)
		st.Must(errorOf(other.Remove(st.Context(), dir, "f")))
		if c.lookup(target); c.missing != nil {
			st.Error("the newer file has been removed")
		}
	})
}
