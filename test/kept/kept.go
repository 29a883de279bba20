// Package kept checks that a build can open the clusters that earlier builds have made.
//
// Each archive in testdata is a small stopped cluster, with one of every kind of record
// and a description of all that it holds. An archive is never made again. A release that
// adds to the formats adds one of its own, with the program in ./make.
package kept

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"shoal/internal/failover"
	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

const (
	// The map records the servers' addresses, so a kept cluster always needs the same
	// ports. They are below those that other tests pick at random.
	basePort = 6170
	// Whoever listens on turnPort has the turn to use them.
	turnPort = basePort - 1

	patience     = 3 * time.Minute
	pollInterval = 100 * time.Millisecond

	manifestName = "manifest.json"
)

// A manifest says what a kept cluster must show. Later builds read it, so it only gains fields.
type manifest struct {
	// Files describes everything in the namespace, by path.
	Files map[string]string
	// Trashed describes the files that 'shoal trash restore' must put back, until their time is up.
	Trashed      map[string]string
	TrashedUntil time.Time
	// Usage has the bytes and files of each project.
	Usage map[string]usage
	// Handle is one that a client was given for HandlePath.
	Handle     nfsclient.Handle
	HandlePath string
	// Listings are words that some commands must still print, by command.
	Listings       map[string][]string
	BucketSettings []bucketSetting
	// SharedFile, if not empty, has a name in another project too. UsageOnceUnshared must follow its deletion.
	SharedFile        string
	UsageOnceUnshared map[string]usage
	// Snapshots describes the files of each snapshot, by its path and then by theirs.
	Snapshots map[string]map[string]string
	// BusyFile, if not empty, was left in a term. That may hide writes, so the file gets a new ETag when it ends.
	BusyFile string
	// WithXattrs has the handle of each path that was given an extended attribute.
	WithXattrs map[string]nfsclient.Handle
	// Diffs has, for a project, what has changed since its snapshot "from": up to its snapshot "to", and up to the cut of power.
	Diffs map[string]diffs
	// UnfinishedJob, if it has an ID, was under way.
	UnfinishedJob listedJob
	// Imported has no URL if nothing was.
	Imported importedBucket
}

// A bucketSetting is some text that a GET of a bucket's subresource must still return.
type bucketSetting struct{ Bucket, Subresource, Text string }

type usage struct{ Bytes, Files int64 }

// An instance is a kept cluster while it runs, with a client for each protocol.
type instance struct {
	*local.Cluster
	binary string
	turn   net.Listener
	nfs    nfsclient.Client
	root   nfsclient.Handle
	s3     *s3client.Client
}

// start formats dir if it is new.
func start(ctx context.Context, binary, dir string, shape local.Shape) (_ *instance, err error) {
	c := &instance{binary: binary}
	if c.turn, err = takeTurn(ctx); err != nil {
		return nil, err
	}
	c.Cluster, err = local.Start(ctx, local.Options{Binary: binary, Dir: dir, Shape: shape, BasePort: basePort, DieWithParent: true})
	if err != nil {
		c.turn.Close()
		return nil, err
	}
	frontend, policy := c.File.Frontends[0], failover.Policy{Patience: patience}
	c.nfs = nfsclient.Client{Transport: nfsclient.NewFailover([]string{frontend.NFS}, policy)}
	c.s3, err = s3client.New(s3client.Config{
		Endpoints: []string{frontend.S3}, AccessKey: c.File.AccessKey, SecretKey: c.File.SecretKey, Region: c.File.Region, Policy: policy,
	})
	if err == nil {
		c.root, err = c.nfs.Mount(ctx, "/")
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func takeTurn(ctx context.Context) (turn net.Listener, err error) {
	err = eventually(ctx, func() (err error) {
		turn, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", turnPort))
		return err
	})
	return turn, err
}

// upgradeWithoutFrontends follows docs/upgrading.md, for a cluster that is older than the last release.
func upgradeWithoutFrontends(ctx context.Context, binary, dir string, upgrade func(*instance, context.Context) error) error {
	turn, err := takeTurn(ctx)
	if err != nil {
		return err
	}
	defer turn.Close()
	c := &instance{binary: binary}
	c.Cluster, err = local.Start(ctx, local.Options{Binary: binary, Dir: dir, BasePort: basePort, DieWithParent: true, NoFrontends: true})
	if err != nil {
		return err
	}
	defer c.Stop()
	return upgrade(c, ctx)
}

func (c *instance) stop() {
	c.nfs.Close()
	if c.s3 != nil {
		c.s3.Close()
	}
	c.Stop()
	c.turn.Close()
}

// eventually returns the last failure of a check that does not pass in time.
func eventually(ctx context.Context, check func() error) error {
	for began := time.Now(); ; time.Sleep(pollInterval) {
		if err := check(); err == nil || ctx.Err() != nil || time.Since(began) > patience {
			return err
		}
	}
}

func run(ctx context.Context, program string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s%s", filepath.Base(program), strings.Join(args, " "), err, stdout, &stderr)
	}
	return string(stdout), err
}

// tool runs a shoal command, whose words are divided by spaces.
func (c *instance) tool(ctx context.Context, command string) (string, error) {
	return run(ctx, c.binary, append(strings.Fields(command), "--cluster", c.Path)...)
}

func (c *instance) awaitHealth(ctx context.Context) error {
	return eventually(ctx, func() error {
		_, err := c.tool(ctx, "status")
		return err
	})
}

// survey describes all that is below a directory, as both protocols show it.
func (c *instance) survey(ctx context.Context, dir nfsclient.Handle, dirPath string, into map[string]string) error {
	for page := (nfsclient.Page{}); !page.EOF; {
		var err error
		if page, err = c.nfs.ReadDirPlus(ctx, dir, page.Next, 64<<10); err != nil {
			return fmt.Errorf("list %s/: %w", dirPath, err)
		}
		for _, e := range page.Entries {
			if e.Name == "." || e.Name == ".." {
				continue
			}
			path := dirPath + "/" + e.Name
			if into[path], err = c.describe(ctx, path, e); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if e.Attr.Type == nfsclient.Directory {
				if err := c.survey(ctx, e.Handle, path, into); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// describe must never change, since the archives hold what it once returned.
func (c *instance) describe(ctx context.Context, path string, e nfsclient.Entry) (string, error) {
	a := e.Attr
	text := fmt.Sprintf("inode %d, type %d, mode %o, owner %d:%d", a.FileID, a.Type, a.Mode, a.UID, a.GID)
	switch a.Type {
	case nfsclient.Symlink:
		target, err := c.nfs.ReadLink(ctx, e.Handle)
		return text + ", to " + target, err
	case nfsclient.Regular:
		bucket, key, _ := strings.Cut(path[1:], "/")
		object, err := c.s3.Get(ctx, bucket, key)
		return fmt.Sprintf("%s, links %d, modified %d.%09d, etag %s, tags %q, note %q, %s", text, a.Links, a.Mtime.Sec, a.Mtime.Nsec,
			object.Header("etag"), object.Header("x-amz-tagging-count"), object.Header("x-amz-meta-note"), describeContent(object.Body)), err
	}
	return text, nil
}

func describeContent(content []byte) string {
	return fmt.Sprintf("%d bytes, sha256 %x", len(content), sha256.Sum256(content))
}

func (c *instance) expectFiles(ctx context.Context, want map[string]string) error {
	found := make(map[string]string)
	if err := c.survey(ctx, c.root, "", found); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(want)) {
		if found[path] != want[path] {
			return fmt.Errorf("%s\n  was %s\n  is  %s", path, want[path], found[path])
		}
	}
	if len(found) > len(want) {
		return fmt.Errorf("there are %d files, and were %d", len(found), len(want))
	}
	return nil
}

func (c *instance) expectUsage(ctx context.Context, projects map[string]usage) error {
	for path, want := range projects {
		var got usage
		out, err := c.tool(ctx, "du --json "+path)
		if err != nil {
			return err
		}
		if json.Unmarshal([]byte(out), &got) != nil || got != want {
			return fmt.Errorf("%s should hold %+v, but du says %s", path, want, out)
		}
	}
	return nil
}

func (c *instance) expectListings(ctx context.Context, listings map[string][]string) error {
	for command, words := range listings {
		out, err := c.tool(ctx, command)
		if err != nil {
			return err
		}
		for _, word := range words {
			if !strings.Contains(out, word) {
				return fmt.Errorf("shoal %s no longer shows %q:\n%s", command, word, out)
			}
		}
	}
	return nil
}

// Check unpacks an archive into an empty directory, and runs it with the given build.
// The cluster must show all that it held, take an upgrade and new writes, and pass fsck.
func Check(ctx context.Context, binary, archive, dir string) error {
	if err := unpack(ctx, binary, archive, dir); err != nil {
		return err
	}
	return checkUnpacked(ctx, binary, dir)
}

func unpack(ctx context.Context, binary, archive, dir string) error {
	if _, err := run(ctx, "tar", "--extract", "--no-same-owner", "--file", archive, "--directory", dir); err != nil {
		return err
	}
	drives, _ := filepath.Glob(filepath.Join(dir, "enc*", "drive*")) // The pattern is well formed.
	_, err := run(ctx, binary, append([]string{"adopt"}, drives...)...)
	return err
}

func checkUnpacked(ctx context.Context, binary, dir string) error {
	var m manifest
	text, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return err
	}
	c, err := start(ctx, binary, dir, local.Shape{})
	if err != nil && strings.Contains(err.Error(), "run 'shoal upgrade'") {
		if err := upgradeWithoutFrontends(ctx, binary, dir, (*instance).upgrade); err != nil {
			return err
		}
		c, err = start(ctx, binary, dir, local.Shape{})
	}
	if err != nil {
		return err
	}
	defer c.stop()
	if err := c.checkAsKept(ctx, m); err != nil {
		return fmt.Errorf("as it was kept: %w", err)
	}
	if err := c.checkInUse(ctx, m); err != nil {
		return fmt.Errorf("after the upgrade: %w", err)
	}
	return nil
}

func (c *instance) checkAsKept(ctx context.Context, m manifest) error {
	if err := c.expectJobToEnd(ctx, m.UnfinishedJob); err != nil {
		return err
	}
	if err := c.expectNewETag(ctx, m); err != nil {
		return err
	}
	if err := c.expectFiles(ctx, m.Files); err != nil {
		return err
	}
	if err := c.expectSnapshots(ctx, m); err != nil {
		return err
	}
	if err := c.expectDiffs(ctx, m.Diffs); err != nil {
		return err
	}
	if err := c.expectXattrs(ctx, m.WithXattrs); err != nil {
		return err
	}
	attr, err := c.nfs.GetAttr(ctx, m.Handle)
	if err != nil || !strings.HasPrefix(m.Files[m.HandlePath], fmt.Sprintf("inode %d,", attr.FileID)) {
		return fmt.Errorf("an old handle of %s leads to inode %d: %v", m.HandlePath, attr.FileID, err)
	}
	if err := c.expectListings(ctx, m.Listings); err != nil {
		return err
	}
	for _, s := range m.BucketSettings {
		reply, err := c.s3.Do(ctx, s3client.Request{Method: http.MethodGet, Bucket: s.Bucket, Query: []s3client.Field{{Name: s.Subresource}}})
		if err != nil || !strings.Contains(string(reply.Body), s.Text) {
			return fmt.Errorf("the %s of %s has lost %s: %v\n%s", s.Subresource, s.Bucket, s.Text, err, reply.Body)
		}
	}
	return eventually(ctx, func() error { return c.expectUsage(ctx, m.Usage) })
}

func (c *instance) upgrade(ctx context.Context) error {
	// The map may still list a session of the build that made the cluster. Until that has been
	// evicted, an upgrade to features which it lacks is rightly refused.
	var failure error
	err := eventually(ctx, func() error {
		_, failure = c.tool(ctx, "upgrade --yes")
		if failure != nil && strings.Contains(failure.Error(), "lacks the feature") {
			return failure
		}
		return nil
	})
	return cmp.Or(err, failure)
}

func (c *instance) checkInUse(ctx context.Context, m manifest) error {
	if err := c.upgrade(ctx); err != nil {
		return err
	}
	if time.Now().After(m.TrashedUntil) {
		m.Trashed = nil
	}
	want := maps.Clone(m.Files)
	for path, description := range m.Trashed {
		if _, err := c.tool(ctx, "trash restore "+path); err != nil {
			return err
		}
		want[path] = description
	}
	if err := c.expectImport(ctx, m.Imported, 0); err != nil {
		return err
	}
	// New data must find room without taking any that old data has.
	const bucket = "later"
	if err := c.s3.CreateBucket(ctx, bucket); err != nil {
		return err
	}
	for _, size := range tierSizes {
		key := fmt.Sprint(size)
		if _, err := c.s3.Put(ctx, bucket, key, content(key, size)); err != nil {
			return err
		}
		if err := c.s3.Delete(ctx, bucket, key); err != nil {
			return err
		}
	}
	if err := c.s3.DeleteBucket(ctx, bucket); err != nil {
		return err
	}
	if err := c.expectFiles(ctx, want); err != nil {
		return err
	}
	if err := c.checkSharedFile(ctx, m); err != nil {
		return err
	}
	if err := c.awaitHealth(ctx); err != nil {
		return err
	}
	_, err := c.tool(ctx, "fsck")
	return err
}

func (c *instance) checkSharedFile(ctx context.Context, m manifest) error {
	if m.SharedFile == "" {
		return nil
	}
	bucket, key, _ := strings.Cut(m.SharedFile[1:], "/")
	if err := c.s3.Delete(ctx, bucket, key); err != nil {
		return err
	}
	return eventually(ctx, func() error { return c.expectUsage(ctx, m.UsageOnceUnshared) })
}
