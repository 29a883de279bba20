package nfs

import (
	"errors"
	"time"

	"shoal/internal/fs"
)

// These procedures of the front-ends program serve the leases of fs/data_maplease.go.
//
//	40 TAKE(nfs_fh3) -> nfsstat3, and if that is NFS3_OK, uint64 number, which is 0 if none can be had
//	41 CHECK(nfs_fh3, uint64 number) -> nfsstat3, and if that is NFS3_OK, an fs.MapLeaseState
//	42 RENEW(nfs_fh3, uint64 number) -> nfsstat3
//	43 RETURN(nfs_fh3, uint64 number) -> nfsstat3
//	44 RECALL(nfs_fh3) -> nfsstat3, once the leases of other mounts have ended
//
// For a native mount, the device numbers of a regular file count its leases, and those that have been recalled.
// It sends RECALL itself, before it acks. If its WRITEs waited, two mounts could each keep the other from dropping its pages.
// For any other client, the reply to the change waits.
const (
	frontendsTakeMapLease = 40 + iota
	frontendsCheckMapLease
	frontendsRenewMapLease
	frontendsReturnMapLease
	frontendsRecallMapLeases
)

// maxRecall bounds the wait for mounts that keep renewing their leases. The client then sends its call again.
const maxRecall = 10 * time.Minute

// None of these changes what a client can see, and each may be repeated. A lease whose number is lost runs out at its first recall.
var mapLeaseProcedures = map[uint32]*procedure{
	frontendsTakeMapLease:    {name: "take_map_lease", serve: (*request).takeMapLease, effect: reads},
	frontendsCheckMapLease:   {name: "check_map_lease", serve: (*request).onMapLease, effect: reads},
	frontendsRenewMapLease:   {name: "renew_map_lease", serve: (*request).onMapLease, effect: reads},
	frontendsReturnMapLease:  {name: "return_map_lease", serve: (*request).onMapLease, effect: reads},
	frontendsRecallMapLeases: {name: "recall_map_leases", serve: (*request).recallMapLeases, effect: reads},
}

func (r *request) takeMapLease(ino fs.Ino) error {
	if r.isReadOnly() {
		return errReadOnly
	}
	number, err := r.fs.TakeMapLease(r.ctx, r.caller, ino)
	r.Reply.Uint64(number)
	return err
}

func (r *request) onMapLease(ino fs.Ino) error {
	number := r.Args.Uint64()
	switch {
	case r.Args.Err() != nil:
		return r.Args.Err()
	case !r.realm.IsLive():
		return errReadOnly
	case r.Procedure == frontendsRenewMapLease:
		return r.fs.RenewMapLease(r.ctx, r.caller, ino, number)
	case r.Procedure == frontendsReturnMapLease:
		return r.fs.ReturnMapLease(r.ctx, r.caller, ino, number)
	}
	state, err := r.fs.CheckMapLease(r.ctx, r.caller, ino, number)
	r.Reply.Uint32(uint32(state))
	return err
}

// errTooManyRecalls has no status, so the client will send its call again.
var errTooManyRecalls = errors.New("too many calls are waiting for leases or locks")

func (r *request) recallMapLeases(ino fs.Ino) error {
	if !r.realm.IsLive() {
		return errReadOnly
	}
	holding, end, ok := r.hold(maxRecall)
	if !ok {
		return errTooManyRecalls
	}
	defer end()
	return r.fs.RecallMapLeases(holding, r.caller, ino)
}

// recallBeforeAck follows every NFS call that has succeeded, once that has given up its turn.
func (r *request) recallBeforeAck(p *procedure) error {
	isAck := p.effect != reads || r.Procedure == procCommit
	if r.leasedFile == 0 || r.caller.Mount != 0 || !isAck || !r.realm.IsLive() {
		return nil
	}
	return r.recallMapLeases(r.leasedFile)
}

// shownDevice also notes a file that has leases, for recallBeforeAck.
func (r *request) shownDevice(a fs.Attr) uint64 {
	if a.MapLeases.Held == 0 {
		return a.Device
	}
	r.leasedFile = a.Ino
	if r.caller.Mount == 0 {
		return 0
	}
	return uint64(a.MapLeases.Held)<<32 | uint64(a.MapLeases.Recalled)
}
