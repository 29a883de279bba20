package nfsclient

import "context"

const (
	mountMnt = iota + 1
	mountDump
	mountUmnt
	mountUmntAll
	mountExport
)

// Export is a path that may be mounted, and by whom.
type Export struct {
	Path   string
	Groups []string
}

// Mounted is an entry in a server's list of mounts.
type Mounted struct{ Host, Path string }

// Mount returns the handle of an exported directory.
func (c Client) Mount(ctx context.Context, path string) (Handle, error) {
	return c.MountWithSecret(ctx, path, "")
}

// MountWithSecret is Mount for an export that may demand a secret. That follows the path, where other servers pass over it.
func (c Client) MountWithSecret(ctx context.Context, path, secret string) (Handle, error) {
	call := c.header(ProgramMount, mountMnt).string(path)
	if secret != "" {
		call = call.string(secret)
	}
	d := c.run(ctx, call)
	root := d.opaque()
	d.Skip(4 * int(d.Uint32())) // authentication flavours
	return root, d.end()
}

// Mounts lists the mounts that the server remembers.
func (c Client) Mounts(ctx context.Context) (mounts []Mounted, err error) {
	d := c.exchange(ctx, &Call{Message: c.header(ProgramMount, mountDump)})
	for d.Bool() {
		mounts = append(mounts, Mounted{Host: d.string(), Path: d.string()})
	}
	return mounts, d.end()
}

// Unmount tells the server that path is no longer mounted here.
func (c Client) Unmount(ctx context.Context, path string) error {
	_, err := c.Raw(ctx, ProgramMount, mountUmnt, encoder{}.string(path))
	return err
}

// UnmountAll tells the server that nothing is mounted here.
func (c Client) UnmountAll(ctx context.Context) error {
	_, err := c.Raw(ctx, ProgramMount, mountUmntAll, nil)
	return err
}

// Exports lists what may be mounted.
func (c Client) Exports(ctx context.Context) (exports []Export, err error) {
	d := c.exchange(ctx, &Call{Message: c.header(ProgramMount, mountExport)})
	for d.Bool() {
		export := Export{Path: d.string()}
		for d.Bool() {
			export.Groups = append(export.Groups, d.string())
		}
		exports = append(exports, export)
	}
	return exports, d.end()
}
