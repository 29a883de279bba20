package nfs

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"time"

	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
	"shoal/internal/nfs/xdr"
)

// The front-ends program is Shoal's own. It tells "shoal mount" where the other
// front-ends are. Its number is from the range that RFC 5531 leaves to users.
//
//	0  NULL
//	1  LIST(nfs_fh3) -> nfsstat3, and if that is NFS3_OK, string addresses<>
//	2  ATTRS(nfs_fh3, nfs_fh3 files<256>) -> nfsstat3, and if that is NFS3_OK, a post_op_attr for each
//	3  HOLD, as ATTRS
//	4  PROBE(nfs_fh3, any bytes) -> nfsstat3, and if that is NFS3_OK, opaque zeros<10240>
//	5  PATH(nfs_fh3 dir, nfs_fh3 top) -> nfsstat3, and if that is NFS3_OK, string path<4096>
//	6  DIRS(nfs_fh3, nfs_fh3 dirs<64>) -> nfsstat3, and if that is NFS3_OK, a view of each: see dirviews.go
//	7  RENEW, as DIRS, for the leases that a mount is using
//	32 CLONE(nfs_fh3 to, nfs_fh3 from, uint64 offset, uint64 length) -> nfsstat3, and if that is NFS3_OK, uint64 count, post_op_attr
//	33 to 38: see extensions.go
//	40 to 48: see maplease.go
//
// CLONE is fs.CloneRange. It gets NFS3ERR_NOTSUPP if the client must copy the bytes itself.
// PROBE shows that a path carries large packets both ways.
// ATTRS lets a mount check all its open files for changes. It has none for a file that has gone.
// HOLD also keeps those that have lost their names. It gets NFS3ERR_NOTSUPP if the cluster cannot do that yet.
// PATH leads from top down to dir, so that a mount can follow a directory's move. It gets NFS3ERR_NOENT if there is no such path.
const (
	frontendsProgram, frontendsVersion = 0x20534801, 1

	frontendsNull  = 0
	frontendsList  = 1
	frontendsAttrs = 2
	frontendsHold  = 3
	frontendsProbe = 4
	frontendsPath  = 5
	frontendsDirs  = 6
	frontendsRenew = 7

	maxAttrsAtOnce = 256
	// probeSize is more than a jumbo frame holds.
	probeSize = 10 << 10

	// maxFrontendList bounds the addresses in a reply, in bytes.
	maxFrontendList = 64 << 10
)

func frontendsPayload(procedure uint32, _ xdr.Decoder) int {
	switch procedure {
	case frontendsList:
		return maxFrontendList
	case frontendsProbe:
		return probeSize
	case frontendsGetXattr, frontendsListXattrs:
		return max(fs.MaxXattrValue, fs.MaxXattrList)
	case frontendsPath:
		return fs.MaxTarget
	case frontendsDirs, frontendsRenew:
		return maxDirsAtOnce * maxDirViewSize
	case frontendsAttrs, frontendsHold:
		return maxAttrsAtOnce * optionalAttrSize
	}
	return 0
}

func (s *Server) serveFrontends(ctx context.Context, c *rpc.Call) error {
	var p *procedure
	extension := extensions[c.Procedure]
	switch c.Procedure {
	case frontendsNull:
		return nil
	case frontendsList:
		p = &listFrontends
	case frontendsAttrs:
		p = &getAttrs
	case frontendsHold:
		p = &holdFiles
	case frontendsProbe:
		p = &probe
	case frontendsClone:
		p = &cloneRange
	case frontendsPath:
		p = &pathBelow
	case frontendsDirs, frontendsRenew:
		p = &viewDirs
	default:
		p = mapLeaseProcedures[c.Procedure]
	}
	if extension != nil {
		p = &extension.procedure
	}
	if p == nil {
		return rpc.ErrNoProcedure
	}
	// These go through request.serve, so only a client of an export is answered.
	r := &request{Server: s, Call: c, ctx: ctx}
	unanswered := c.Reply
	c.Reply.Uint32(uint32(statusOK))
	started := time.Now()
	err := r.serve(p)
	if p == &viewDirs {
		dirsLatency.Observe(time.Since(started).Seconds())
	}
	if p == &viewDirs || p == &cloneRange { // Only these serve programs.
		r.count(time.Since(started))
	}
	if extension != nil {
		extension.latency.Observe(time.Since(started).Seconds())
		r.count(time.Since(started))
	}
	if status, known := statusOf(err); known {
		c.Reply = unanswered
		c.Reply.Uint32(uint32(status))
		return nil
	}
	return err
}

var listFrontends = procedure{name: "frontends", serve: (*request).listFrontends, effect: reads}

func (r *request) listFrontends(fs.Ino) error {
	var addresses []string
	room := maxFrontendList
	for _, address := range r.frontends() {
		parsed, err := netip.ParseAddrPort(address)
		if err != nil {
			continue
		}
		// To a client on another machine, a loopback address would mean that machine.
		if parsed.Addr().IsLoopback() && !r.Peer.Addr().IsLoopback() {
			continue
		}
		room -= 4 + xdr.Padded(len(address))
		if room < 0 {
			break
		}
		addresses = append(addresses, address)
	}
	r.Reply.Uint32(uint32(len(addresses)))
	for _, address := range addresses {
		r.Reply.String(address)
	}
	return nil
}

var (
	getAttrs  = procedure{name: "getattrs", serve: (*request).getAttrs, effect: reads}
	holdFiles = procedure{name: "hold", serve: (*request).holdFiles, effect: reads}
)

func (r *request) getAttrs(fs.Ino) error {
	return r.answerWithAttrs(r.fs.GetAttrs)
}

func (r *request) holdFiles(fs.Ino) error {
	return r.answerWithAttrs(func(ctx context.Context, inos []fs.Ino) ([]fs.Attr, error) { return r.fs.Hold(ctx, r.caller, inos) })
}

// answerWithAttrs asks get about the files that are live.
func (r *request) answerWithAttrs(get func(context.Context, []fs.Ino) ([]fs.Attr, error)) error {
	var live []fs.Ino
	handles := make([]handle, r.Args.UpTo(maxAttrsAtOnce))
	for i := range handles {
		h, err := r.decodeHandle()
		if err != nil {
			return err
		}
		if h.export != r.export.id {
			return errCrossExport
		}
		handles[i] = h
		if h.realm.IsLive() {
			live = append(live, h.ino)
		}
	}
	if err := r.Args.Err(); err != nil {
		return err
	}
	var attrs []fs.Attr
	err := r.fs.In(r.ctx, fs.Realm{}, func(ctx context.Context) (err error) {
		attrs, err = get(ctx, live)
		return err
	})
	if err != nil {
		return err
	}
	for _, h := range handles {
		var attr fs.Attr
		if h.realm.IsLive() {
			attr, attrs = attrs[0], attrs[1:]
		} else if attr, err = r.fs.GetAttrIn(r.ctx, h.realm, h.ino); err != nil && !errors.Is(err, fs.ErrStale) {
			return err
		}
		r.putIn(h.realm, func() { r.putOptionalAttr(attr) })
	}
	return nil
}

var probe = procedure{name: "probe", serve: (*request).probe, effect: reads}

func (r *request) probe(fs.Ino) error {
	r.Reply.Opaque(make([]byte, probeSize))
	return nil
}

var pathBelow = procedure{name: "path", serve: (*request).pathBelow, effect: reads}

func (r *request) pathBelow(dir fs.Ino) error {
	top, err := r.decodeHandle()
	if err != nil {
		return err
	}
	if top.export != r.export.id {
		return errCrossExport
	}
	if err := r.checkHandleInExport(top.ino); err != nil {
		return err
	}
	names, err := r.fs.NamesBelow(r.ctx, top.ino, dir)
	path := strings.Join(names, "/")
	if len(path) > fs.MaxTarget {
		return fs.ErrNameTooLong
	}
	r.Reply.String(path)
	return err
}
