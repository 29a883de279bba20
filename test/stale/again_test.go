package stale

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
)

var (
	plainSetting = setting{scene: scenes[0], layout: scattered}
	owner        = nfsclient.Cred{UID: uid}
)

// queued returns a route on which a request waits in its socket while other things happen.
func (st *stage) queued(meanwhile func()) route {
	return route{frontend: st.a, unread: func() {
		time.Sleep(patience)
		meanwhile()
		time.Sleep(patience)
	}}
}

func (st *stage) putTarget() {
	_, err := route{frontend: st.b}.http(newerUser, "PUT", target, []byte("newer"))
	st.Must(err)
}

// On a connection that is never idle, every call looks as if it had waited.
func TestABusyMountCanRenameADirectoryWhoseKeysKeepChanging(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		top := st.newClient(builder, st.b).lookup(bucket).Handle
		busy := nfsclient.Client{Transport: st.queued(st.putTarget), Cred: owner}
		if _, _, err := busy.Rename(st.Context(), top, "d", top, "moved"); !isDeferral(err) {
			st.Fatalf("the first copy may have been given up, and got: %v", err)
		}
		_, _, err := busy.Rename(st.Context(), top, "d", top, "moved")
		st.Must(err)
	})
}

// A repetition may be given up too, so it still destroys nothing newer.
func TestARepeatedCallAgesLikeAnyOther(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		c := st.newClient(builder, st.b)
		dir, spare, file := c.lookup(directory).Handle, c.lookup(spares).Handle, c.lookup(target).Handle
		write := func(via route) error {
			_, err := nfsclient.Client{Transport: via, Cred: owner}.Write(st.Context(), file, 0, bytes.Repeat([]byte("x"), 8), nfsclient.FileSync)
			return err
		}
		busy := st.queued(func() { st.Must(write(route{frontend: st.b})) })
		for range 3 {
			if err := write(busy); !isDeferral(err) {
				st.Errorf("the WRITE got: %v", err)
			}
			if _, _, err := (nfsclient.Client{Transport: busy, Cred: owner}).Rename(st.Context(), spare, "file", dir, "f"); !isDeferral(err) {
				st.Errorf("the RENAME onto the file got: %v", err)
			}
		}
	})
}

// Another copy of the request was refused for the lack of that right, which leaves no stamp.
func TestARightThatIsGivenLaterDoesNotServeAHeldRequest(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		dir := st.newClient(builder, st.b).lookup(directory).Handle
		st.export(true)
		held := nfsclient.Client{Transport: st.queued(func() { st.export(false) }), Cred: owner}
		if _, err := held.Remove(st.Context(), dir, "f"); !isDeferral(err) {
			st.Errorf("the REMOVE got: %v", err)
		}

		st.grant(access.Read)
		if _, err := st.queued(func() { st.grant(access.ReadWrite) }).http(heldUser, "DELETE", target, nil); !isDeferral(err) {
			st.Errorf("the DELETE got: %v", err)
		}
	})
}

// Another copy of the request was refused while there was no export.
func TestAnExportThatIsAddedAgainDoesNotServeAHeldRequest(t *testing.T) {
	plainSetting.run(t, 1, func(st *stage) {
		dir := st.newClient(builder, st.b).lookup(directory).Handle
		st.Must(nfs.RemoveExport(st.Context(), st.b.DB, "/"))
		held := nfsclient.Client{Transport: st.queued(func() { st.export(false) }), Cred: owner}
		if _, err := held.Remove(st.Context(), dir, "f"); !isDeferral(err) {
			st.Errorf("the REMOVE got: %v", err)
		}
	})
}
