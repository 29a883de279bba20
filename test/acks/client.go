package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"shoal/internal/clusterfile"
	"shoal/internal/failover"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

// maxTransfer is the most that one NFS call carries.
const maxTransfer = 1 << 20

// A digest stands for a file's content.
type digest struct {
	Size int    `json:"size"`
	CRC  uint32 `json:"crc"`
}

func digestOf(content []byte) *digest { return &digest{len(content), crc32.ChecksumIEEE(content)} }

// A client reaches one bucket over both protocols.
type client struct {
	nfs    nfsclient.Client
	s3     *s3client.Client
	bucket string
	dir    nfsclient.Handle
}

// connect makes the bucket if need be. The rank chooses the first front-end to try.
func connect(ctx context.Context, cluster *clusterfile.Cluster, bucket string, rank int) (*client, error) {
	var nfs, s3 []string
	for i := range cluster.Frontends {
		f := cluster.Frontends[(rank+i)%len(cluster.Frontends)]
		nfs, s3 = append(nfs, f.NFS), append(s3, f.S3)
	}
	policy := failover.Policy{Timeout: 5 * time.Second, Patience: 90 * time.Second}
	c := &client{nfs: nfsclient.Client{Transport: nfsclient.NewFailover(nfs, policy)}, bucket: bucket}
	root, err := c.nfs.Mount(ctx, cluster.Export)
	if err != nil {
		return nil, err
	}
	if _, err := c.nfs.Mkdir(ctx, root, bucket, nfsclient.SetAttr{}); err != nil && !errors.Is(err, nfsclient.ErrExist) {
		return nil, err
	}
	dir, err := c.nfs.Lookup(ctx, root, bucket)
	if err != nil {
		return nil, err
	}
	c.dir = dir.Handle
	c.s3, err = s3client.New(s3client.Config{
		Endpoints: s3, Policy: policy, AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey, Region: cluster.Region,
	})
	return c, err
}

// verify reads a name, which must hold want, or be absent if that is nil.
func (c *client) verify(ctx context.Context, name string, want *digest) (nfsclient.Handle, []byte, error) {
	file, err := c.nfs.Lookup(ctx, c.dir, name)
	switch {
	case want == nil && errors.Is(err, nfsclient.ErrNoEnt):
		return nil, nil, nil
	case err != nil:
		return nil, nil, fmt.Errorf("look up %s: %w", name, err)
	case want == nil:
		return nil, nil, fmt.Errorf("%s is back, though its removal was acked", name)
	}
	content := make([]byte, file.Attr.Size)
	for at := 0; at < len(content); at += maxTransfer {
		if _, err := c.nfs.Read(ctx, file.Handle, uint64(at), content[at:min(at+maxTransfer, len(content))]); err != nil {
			return nil, nil, fmt.Errorf("read %s: %w", name, err)
		}
	}
	if got := digestOf(content); *got != *want {
		return nil, nil, fmt.Errorf("%s holds %+v, but %+v was acked", name, *got, *want)
	}
	return file.Handle, content, nil
}
