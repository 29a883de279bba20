package rig

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

// These are requests that leave nothing in the record.

const (
	nfsTransfer = 1 << 20
	// Pages are short, so that a listing crosses front-ends.
	nfsPageBytes = 4 << 10
	s3PageKeys   = 100
)

// A Dir is a directory of the bucket, as both protocols name it.
type Dir struct {
	Prefix string // of its keys
	Handle nfsclient.Handle
}

// Mkdir makes a directory.
func (c *Client) Mkdir(parent Dir, name string) (Dir, error) {
	made, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.Mkdir(ctx, parent.Handle, name, nfsclient.SetAttr{})
	})
	return Dir{Prefix: parent.Prefix + name + "/", Handle: made.Handle}, err
}

// Dir makes a directory at the top of the bucket.
func (c *Client) Dir(name string) Dir {
	dir, err := c.Mkdir(c.rig.Top, name)
	c.Must("MKDIR "+name, err)
	return dir
}

// Create makes a file, unless the name is taken.
func (c *Client) Create(dir Dir, name string) (nfsclient.Object, error) {
	return NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.CreateGuarded(ctx, dir.Handle, name, nfsclient.SetAttr{})
	})
}

// Lookup finds a name.
func (c *Client) Lookup(dir Dir, name string) (nfsclient.Object, error) {
	return NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.Lookup(ctx, dir.Handle, name)
	})
}

// Remove unlinks a file.
func (c *Client) Remove(dir Dir, name string) error {
	_, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.Remove(ctx, dir.Handle, name)
	})
	return err
}

// Rmdir removes a directory.
func (c *Client) Rmdir(dir Dir, name string) error {
	_, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.Rmdir(ctx, dir.Handle, name)
	})
	return err
}

// Rename moves a name.
func (c *Client) Rename(from Dir, name string, to Dir, newName string) error {
	_, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		change, _, err := n.Rename(ctx, from.Handle, name, to.Handle, newName)
		return change, err
	})
	return err
}

// Truncate sets a file's size.
func (c *Client) Truncate(file nfsclient.Handle, size uint64) error {
	_, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.SetAttr(ctx, file, nfsclient.SetAttr{Size: &size}, nil)
	})
	return err
}

var errShortWrite = errors.New("WRITE was short, or not stable")

func writeRequest(file nfsclient.Handle, offset int, data []byte) request[struct{}] {
	return request[struct{}]{payload: len(data), send: sameXID(func(ctx context.Context, n nfsclient.Client) (struct{}, error) {
		wrote, err := n.Write(ctx, file, uint64(offset), data, nfsclient.FileSync)
		if err == nil && (wrote.Count != len(data) || wrote.Committed != nfsclient.FileSync) {
			err = errShortWrite
		}
		return struct{}{}, err
	})}
}

// WriteAt writes to a file, durably.
func (c *Client) WriteAt(file nfsclient.Handle, offset int, data []byte) error {
	for piece := range slices.Chunk(data, nfsTransfer) {
		if _, _, err := writeRequest(file, offset, piece).do(c); err != nil {
			return err
		}
		offset += len(piece)
	}
	return nil
}

// ReadAt reads a file up to its end, or until it has size bytes.
func (c *Client) ReadAt(file nfsclient.Handle, offset, size int) (data []byte, _ error) {
	for len(data) < size {
		at, count := offset+len(data), min(size-len(data), nfsTransfer)
		piece, err := NFS(c, func(ctx context.Context, n nfsclient.Client) ([]byte, error) {
			piece := make([]byte, count)
			got, err := n.Read(ctx, file, uint64(at), piece)
			return piece[:got.Count], err
		})
		if err != nil || len(piece) == 0 {
			return data, err
		}
		data = append(data, piece...)
	}
	return data, nil
}

// ReadDir lists a directory over NFS, without "." and "..".
func (c *Client) ReadDir(dir Dir) (names []string) {
	for page := (nfsclient.Page{}); !page.EOF; {
		at := page.Next
		var err error
		page, err = NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Page, error) {
			return n.ReadDir(ctx, dir.Handle, at, nfsPageBytes)
		})
		c.Must("READDIR "+dir.Prefix, err)
		for _, entry := range page.Entries {
			if entry.Name != "." && entry.Name != ".." {
				names = append(names, entry.Name)
			}
		}
	}
	return names
}

// ListKeys lists a directory over S3.
func (c *Client) ListKeys(dir Dir) (names []string) {
	for page := (s3client.Page{Truncated: true}); page.Truncated; {
		options := s3client.ListOptions{Prefix: dir.Prefix, Token: page.NextToken, MaxKeys: s3PageKeys}
		var err error
		page, err = S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Page, error) {
			return s.List(ctx, Bucket, options)
		})
		c.Must("list "+dir.Prefix, err)
		for _, object := range page.Objects {
			if object.Key != dir.Prefix { // the directory itself
				names = append(names, object.Key[len(dir.Prefix):])
			}
		}
	}
	if !slices.IsSorted(names) {
		c.rig.t.Errorf("the listing of %s is out of order: %q", dir.Prefix, names)
	}
	return names
}

// Usage returns the cluster's size and free space.
func (c *Client) Usage() nfsclient.FSStat {
	usage, err := NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.FSStat, error) {
		return n.FSStat(ctx, c.rig.Top.Handle)
	})
	c.Must("FSSTAT", err)
	return usage
}
