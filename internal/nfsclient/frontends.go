package nfsclient

import "context"

// ProgramFrontends is Shoal's own RPC program, which lists a cluster's front-ends.
const ProgramFrontends = 0x20534801

const (
	frontendsVersion = 1
	frontendsList    = 1
	frontendsAttrs   = 2
	frontendsHold    = 3
	frontendsProbe   = 4
	frontendsPath    = 5

	// probeSize is more than a jumbo frame holds.
	probeSize = 10 << 10

	// MaxGetAttrs bounds the files of one GetAttrs or Hold.
	MaxGetAttrs = 256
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

func (c Client) askAfter(ctx context.Context, procedure uint32, h Handle, files []Handle) ([]Attr, error) {
	e := c.headerFor(ProgramFrontends, frontendsVersion, procedure).opaque(h).u32(uint32(len(files)))
	for _, file := range files {
		e = e.opaque(file)
	}
	d := c.run(ctx, e)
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
