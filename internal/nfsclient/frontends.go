package nfsclient

import (
	"context"
	"time"

	"shoal/internal/lane"
)

// ProgramFrontends is Shoal's own RPC program, which lists a cluster's front-ends.
const ProgramFrontends = 0x20534801

const (
	frontendsVersion = 1
	frontendsList    = 1
	frontendsAttrs   = 2
	frontendsHold    = 3
	frontendsProbe   = 4
	frontendsPath    = 5
	frontendsDirs    = 6
	frontendsRenew   = 7

	// probeSize is more than a jumbo frame holds.
	probeSize = 10 << 10

	// MaxGetAttrs bounds the files of one GetAttrs or Hold.
	MaxGetAttrs = 256
	// MaxViewDirs bounds the directories of one ViewDirs.
	MaxViewDirs = 64
)

// Frontends returns the NFS addresses of the cluster's front-ends. Any handle
// that the client may use shows its right to know them.
func (c Client) Frontends(ctx context.Context, h Handle) (addresses []string, err error) {
	d := c.run(ctx, c.headerFor(ProgramFrontends, frontendsVersion, frontendsList).opaque(h))
	for count := d.Uint32(); count > 0 && d.Err() == nil; count-- {
		addresses = append(addresses, d.string())
	}
	return addresses, d.end()
}

// GetAttrs returns the attributes of many files of the export that h is in. One that has gone has
// none. An older front-end answers with an RPCError.
func (c Client) GetAttrs(ctx context.Context, h Handle, files []Handle) ([]Attr, error) {
	return c.askAfter(ctx, frontendsAttrs, h, files)
}

// Hold is GetAttrs for the files that a mount has open: see Cred.Mount. It must be called every second
// or so. It fails with ErrNotSupp if the cluster lacks the feature lingering-files.
func (c Client) Hold(ctx context.Context, h Handle, files []Handle) ([]Attr, error) {
	return c.askAfter(ctx, frontendsHold, h, files)
}

func (c Client) aboutMany(procedure uint32, h Handle, files []Handle) encoder {
	e := c.headerFor(ProgramFrontends, frontendsVersion, procedure).opaque(h).u32(uint32(len(files)))
	for _, file := range files {
		e = e.opaque(file)
	}
	return e
}

func (c Client) askAfter(ctx context.Context, procedure uint32, h Handle, files []Handle) ([]Attr, error) {
	d := c.run(ctx, c.aboutMany(procedure, h, files))
	attrs := make([]Attr, len(files))
	for i := range attrs {
		attrs[i] = d.optionalAttr()
	}
	if err := d.end(); err != nil {
		return nil, err
	}
	return attrs, nil
}

// Probe sends more bytes than one packet holds, and gets as many back. h is as for Frontends.
func (c Client) Probe(ctx context.Context, h Handle) error {
	d := c.run(ctx, c.headerFor(ProgramFrontends, frontendsVersion, frontendsProbe).opaque(h).opaque(make([]byte, probeSize)))
	d.string()
	return d.end()
}

// PathBelow returns the relative path from top down to a directory. It fails with ErrNoEnt if there is none.
func (c Client) PathBelow(ctx context.Context, top, dir Handle) (string, error) {
	d := c.run(ctx, c.headerFor(ProgramFrontends, frontendsVersion, frontendsPath).opaque(dir).opaque(top))
	return d.string(), d.end()
}

// A DirView is what is needed to walk through a directory.
type DirView struct {
	// Attr is missing, with all the rest, if only GetAttr can tell of the directory.
	Attr Attr
	// Name leads to it from the directory whose FileID is Parent. It is empty if only Lookup can tell.
	Parent uint64
	Name   string
	// Lease is how long all this will hold, from the moment before it was asked for.
	Lease time.Duration
	// IsBusy says that its mtime and ctime follow the clock meanwhile.
	IsBusy bool
	// LaneKey, if not nil, says that a crowd is changing it, and that calls about its names should go by their lanes.
	LaneKey *lane.Key
	// MayBeRemoved says that only Lookup can tell whether it is in a removed tree.
	MayBeRemoved bool
	// SquashesRoot says that its export takes user and group 0 for nobody.
	SquashesRoot bool
}

// ViewDirs returns the views of many directories of the export that h is in.
func (c Client) ViewDirs(ctx context.Context, h Handle, dirs []Handle) ([]DirView, error) {
	return c.viewDirs(ctx, c.aboutMany(frontendsDirs, h, dirs).bool(false), len(dirs))
}

// LeaseDirs is ViewDirs for a client that can time a lease.
func (c Client) LeaseDirs(ctx context.Context, h Handle, dirs []Handle) ([]DirView, error) {
	return c.viewDirs(ctx, c.aboutMany(frontendsDirs, h, dirs).bool(true), len(dirs))
}

// RenewDirs is LeaseDirs for leases that are in use. It is not held back for the sake of other jobs.
func (c Client) RenewDirs(ctx context.Context, h Handle, dirs []Handle) ([]DirView, error) {
	return c.viewDirs(ctx, c.aboutMany(frontendsRenew, h, dirs).bool(true), len(dirs))
}

func (c Client) viewDirs(ctx context.Context, call encoder, count int) ([]DirView, error) {
	d := c.run(ctx, call)
	views := make([]DirView, count)
	for i := range views {
		v := &views[i]
		if v.Attr = d.optionalAttr(); v.Attr.Type == 0 {
			continue
		}
		v.Parent = d.Uint64()
		v.Name = d.string()
		v.Lease = time.Duration(d.Uint32()) * time.Microsecond
		v.IsBusy = d.Bool()
		if key := []byte(d.string()); len(key) == len(v.LaneKey) {
			v.LaneKey = (*lane.Key)(key)
		}
		v.MayBeRemoved = d.Bool()
		v.SquashesRoot = d.Bool()
	}
	if err := d.end(); err != nil {
		return nil, err
	}
	return views, nil
}

const frontendsClone = 32

// Clone extends a file that ends at offset with up to length of the bytes that another has there, without copying
// them. It returns how many, and the file's attributes. It fails with ErrNotSupp if they must be copied.
func (c Client) Clone(ctx context.Context, from, to Handle, offset, length uint64) (uint64, Attr, error) {
	d := c.run(ctx, c.headerFor(ProgramFrontends, frontendsVersion, frontendsClone).opaque(to).opaque(from).u64(offset).u64(length))
	return d.Uint64(), d.optionalAttr(), d.end()
}
