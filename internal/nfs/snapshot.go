package nfs

import (
	"context"

	"shoal/internal/fs"
)

// serveInRealm serves a procedure in the realm of its handle, which may be a snapshot.
func (r *request) serveInRealm(p *procedure, ino fs.Ino, args []byte) error {
	if r.realm.IsLive() {
		return r.serveMindingAge(p, ino, args)
	}
	if r.outlivesSnapshot {
		return p.serve(r, ino)
	}
	live := r.ctx
	defer func() { r.ctx = live }()
	return r.fs.In(live, r.realm, func(ctx context.Context) error {
		r.ctx = ctx
		return p.serve(r, ino)
	})
}

// liveIno returns the inode of the live tree through which a handle was reached.
func (h handle) liveIno() fs.Ino {
	if h.realm.IsLive() {
		return h.ino
	}
	return h.realm.Dir
}

// putIn has put append handles and attributes of another realm than the request's.
func (r *request) putIn(realm fs.Realm, put func()) {
	own := r.realm
	r.realm = realm
	put()
	r.realm = own
}

func (r *request) isReadOnly() bool { return r.export.ReadOnly || !r.realm.IsLive() }
