package crowd

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"sync/atomic"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// A client makes the requests that an NFS client would.
type client struct {
	frontend *stack.Frontend
	refusals *atomic.Int64
}

// request has the front-end charged for a request that sends and gets back so many
// bytes of data. It sends the request again if that is refused as too old.
func (c client) request(sent, returned int, do func(context.Context, *fs.FS) error) (err error) {
	f := c.frontend
	for {
		f.Host.Serve(sent, returned, func() { err = do(f.Session.Context(), f.FS) })
		if !errors.Is(err, fs.ErrTooOld) {
			return err
		}
		c.refusals.Add(1)
	}
}

func (c client) create(dir fs.Ino, name string, kind fs.Kind) (fs.Ino, error) {
	var made fs.Attr
	err := c.request(0, 0, func(ctx context.Context, f *fs.FS) (err error) {
		made, _, err = f.Create(ctx, fs.Caller{}, dir, name, fs.Spec{Kind: kind})
		return err
	})
	return made.Ino, err
}

// put creates a file, and writes it in one request unless it is empty.
func (c client) put(dir fs.Ino, name string, data []byte) error {
	ino, err := c.create(dir, name, fs.Regular)
	if err != nil || len(data) == 0 {
		return err
	}
	return c.write(ino, 0, data)
}

// putAsLinux is put after the LOOKUP with which Linux begins.
func (c client) putAsLinux(dir fs.Ino, name string, data []byte) error {
	err := c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
		_, _, err := f.Lookup(ctx, fs.Caller{}, dir, name)
		return err
	})
	if !errors.Is(err, fs.ErrNotFound) {
		return fmt.Errorf("the lookup of %s before its create gives %v", name, err)
	}
	return c.put(dir, name, data)
}

// putByRename is put under a temporary name, and a rename.
func (c client) putByRename(dir fs.Ino, name string, data []byte) error {
	if err := c.put(dir, name+".tmp", data); err != nil {
		return err
	}
	return c.rename(dir, name+".tmp", name)
}

func (c client) rename(dir fs.Ino, from, to string) error {
	return c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
		_, _, err := f.Rename(ctx, fs.Caller{}, dir, from, dir, to)
		return err
	})
}

// bucket is the one that objects are put in.
const bucket = "bucket"

func (c client) putObject(key string, data []byte) error {
	return c.request(len(data), 0, func(ctx context.Context, f *fs.FS) error {
		draft, err := f.Stage(ctx, bytes.NewReader(data), int64(len(data)), nil)
		if err != nil {
			return err
		}
		defer draft.Discard()
		_, err = f.Put(ctx, fs.Caller{}, bucket, key, draft, fs.Label{Tag: make([]byte, md5.Size+2)}, nil)
		return err
	})
}

func (c client) write(ino fs.Ino, offset int64, data []byte) error {
	return c.request(len(data), 0, func(ctx context.Context, f *fs.FS) error {
		_, err := f.Write(ctx, fs.Caller{OpID: c.frontend.Session.Random()}, ino, offset, data)
		return err
	})
}

// verify looks a file up, and reads it in one request.
func (c client) verify(dir fs.Ino, name string, want []byte) error {
	var file fs.Attr
	err := c.request(0, 0, func(ctx context.Context, f *fs.FS) (err error) {
		file, _, err = f.Lookup(ctx, fs.Caller{}, dir, name)
		return err
	})
	if err != nil {
		return err
	}
	found := make([]byte, file.Size)
	err = c.request(0, len(found), func(ctx context.Context, f *fs.FS) error {
		_, _, err := f.Read(ctx, fs.Caller{}, file.Ino, 0, found)
		return err
	})
	if err == nil && !bytes.Equal(found, want) {
		return fmt.Errorf("%s is not what was written", name)
	}
	return err
}

func (c client) touch(ino fs.Ino) error {
	return c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
		_, err := f.SetAttr(ctx, fs.Caller{OpID: c.frontend.Session.Random()}, ino, fs.Change{AtimeNow: true, MtimeNow: true})
		return err
	})
}

func (c client) remove(dir fs.Ino, name string) error {
	return c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
		_, err := f.Remove(ctx, fs.Caller{}, dir, name)
		return err
	})
}

func (c client) rmdir(dir fs.Ino, name string) error {
	return c.request(0, 0, func(ctx context.Context, f *fs.FS) error {
		_, err := f.Rmdir(ctx, fs.Caller{}, dir, name)
		return err
	})
}

// count lists a directory.
func (c client) count(dir fs.Ino) (names int, err error) {
	const pageLength = 1000
	f := c.frontend
	for cookie := uint64(0); ; {
		page, err := f.ReadDir(f.Session.Context(), fs.Caller{}, dir, cookie, pageLength)
		names += len(page.Entries)
		if err != nil || page.End {
			return names, err
		}
		cookie = page.Entries[len(page.Entries)-1].Cookie
	}
}
