package nfs

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
)

const (
	mountNull = iota
	mountMount
	mountDump
	mountUnmount
	mountUnmountAll
	mountExport
)

const maxMountPath = 1024

// serveMount keeps no list of mounts. The protocol calls that list advisory, and
// a front-end could know only of those that happened to come its way.
func (s *Server) serveMount(ctx context.Context, c *rpc.Call) error {
	switch c.Procedure {
	case mountNull, mountUnmount, mountUnmountAll:
		return nil
	case mountDump:
		c.Reply.Bool(false)
		return nil
	case mountMount:
		return s.mount(ctx, c)
	case mountExport:
		return s.showExports(ctx, c)
	}
	return rpc.ErrNoProcedure
}

func (s *Server) mount(ctx context.Context, c *rpc.Call) error {
	dir := path.Clean("/" + string(c.Args.Opaque(maxMountPath)))
	var secret []byte
	if len(c.Args.Rest()) > 0 { // Only native mounts send one.
		secret = c.Args.Opaque(maxSecret)
	}
	if err := c.Args.Err(); err != nil {
		return err
	}
	h, err := s.resolve(ctx, c, dir, secret)
	if errors.Is(err, fs.ErrStale) {
		err = fs.ErrNotFound // MOUNT has no status for it
	}
	if err != nil {
		status, known := statusOf(err)
		if !known {
			return err
		}
		s.refusals.Info("refused a mount", "client", c.Client, "path", dir, "reason", err)
		c.Reply.Uint32(uint32(status))
		return nil
	}
	c.Reply.Uint32(uint32(statusOK))
	c.Reply.Opaque(s.sealer.seal(h, new(sealScratch)))
	c.Reply.Uint32(1, rpc.AuthSys) // the list of flavours
	return nil
}

// resolve goes through the deepest export above dir that admits the client, and
// from there on needs the same permissions as LOOKUP.
func (s *Server) resolve(ctx context.Context, c *rpc.Call, dir string, secret []byte) (handle, error) {
	table, err := s.exports.fresh(ctx)
	if err != nil {
		return handle{}, err
	}
	for _, e := range slices.Backward(table.byPath) {
		below, within := strings.CutPrefix(dir+"/", strings.TrimSuffix(e.Path, "/")+"/")
		if !within || e != table.ruleFor(e.id, c.Client.Addr()) || !e.admits(c.Client) || !e.opensTo(secret) {
			continue
		}
		var caller fs.Caller
		e.identify(&caller, c)
		found, err := s.fs.FindAcross(ctx, caller, e.root, below)
		if err == nil && found.Kind != fs.Directory {
			err = fs.ErrNotDir
		}
		return handle{e.id, found.Ino, kindIn(found.Realm), found.Realm, s.newMountTag(c)}, err
	}
	return handle{}, fmt.Errorf("no export admits this address and port, with the secret that it gave, if any: %w", fs.ErrAccess)
}

// showExports tells a client of the exports that are open to its address.
func (s *Server) showExports(ctx context.Context, c *rpc.Call) error {
	table, err := s.exports.fresh(ctx)
	if err != nil {
		return err
	}
	for _, e := range table.byPath {
		if e != table.ruleFor(e.id, c.Client.Addr()) || !e.reaches(c.Client.Addr()) {
			continue
		}
		c.Reply.Bool(true)
		c.Reply.String(e.Path)
		for _, network := range e.Networks {
			c.Reply.Bool(true)
			c.Reply.String(network.String())
		}
		c.Reply.Bool(false)
	}
	c.Reply.Bool(false)
	return nil
}
