package kept

import (
	"bytes"
	"context"
	"fmt"

	"shoal/internal/nfsclient"
)

const (
	xattrName = "user.kept"
	// xattrSize takes several records.
	xattrSize = 3000
)

func (f *filler) fillXattrs(paths ...string) map[string]nfsclient.Handle {
	handles := map[string]nfsclient.Handle{}
	for _, path := range paths {
		handles[path] = f.handle(path)
		f.do(func() error {
			return ignoring(f.nfs.ChangeXattr(f.ctx, handles[path], nfsclient.CreateXattr, xattrName, content(path, xattrSize)))
		})
	}
	return handles
}

func (c *instance) expectXattrs(ctx context.Context, handles map[string]nfsclient.Handle) error {
	for path, handle := range handles {
		if value, err := c.nfs.GetXattr(ctx, handle, xattrName); err != nil || !bytes.Equal(value, content(path, xattrSize)) {
			return fmt.Errorf("%s has lost its extended attribute: %v", path, err)
		}
	}
	return nil
}
