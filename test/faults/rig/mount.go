package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"shoal/internal/mount/mounttest"
	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
)

// Mount makes n native mounts. From then on, the workloads make half of their
// operations as system calls on those, on the same objects as the other half. The
// mounts hide every failure, so a call that returns an error ends the test.
func (r *Rig) Mount(n int) {
	for i := range n {
		r.UseMount(r.PrivateMount(i % len(r.File.Frontends)))
	}
}

// UseMount gives the workloads a mount of the export, before they start.
func (r *Rig) UseMount(m mounttest.Mount) { r.mounts = append(r.mounts, filepath.Join(m.Dir, Bucket)) }

// PrivateMount mounts the export through a front-end. The workloads do not use it. Flags override the rig's own.
func (r *Rig) PrivateMount(frontend int, flags ...string) mounttest.Mount {
	// Leases have more ways to go wrong, so they are on unless the run asks otherwise.
	own := []string{fmt.Sprint("--trust-clock=", !*untrusted), fmt.Sprint("--write-behind=", !*durable)}
	return mounttest.Start(r.t, binary, "nfs://"+r.File.Frontends[frontend].NFS+r.File.Export, append(own, flags...)...)
}

// picksMount draws no random number in a test that has no mounts.
func (c *Client) picksMount() bool { return len(c.rig.mounts) > 0 && c.IntN(2) == 0 }

// anyMount returns the bucket's directory in a mount that is picked at random.
func (c *Client) anyMount() string {
	i := c.IntN(len(c.rig.mounts))
	c.via = fmt.Sprintf("%s m%d", c.name, i)
	return c.rig.mounts[i]
}

func (c *Client) pathOf(k Key) string { return filepath.Join(c.anyMount(), k.String()) }

// mustUnlessTrying lets Try meet EIO as it would NFS3ERR_IO: only in a phase that allows it.
func (c *Client) mustUnlessTrying(what string, err error) {
	if c.trying && errors.Is(err, syscall.EIO) {
		const unknownFrontend = -1
		c.rig.noteFailure(Failed, unknownFrontend, err)
		runtime.Goexit()
	}
	c.Must(what, err)
}

// writeAndClose makes one write, from a process of its own. If this process had the
// file open, a front-end that it restarts would inherit the descriptor, and would have
// to flush it before it could run. With every front-end down, that would never end.
func writeAndClose(path string, offset int, data []byte) error {
	dd := exec.Command("dd", "of="+path, fmt.Sprint("bs=", len(data)), fmt.Sprint("seek=", offset),
		"count=1", "iflag=fullblock", "oflag=seek_bytes", "conv=notrunc", "status=none")
	dd.Env = []string{"LC_ALL=C"}
	dd.Stdin = bytes.NewReader(data)
	complaint, err := dd.CombinedOutput()
	if err == nil {
		return nil
	}
	if bytes.Contains(complaint, []byte("No space left on device")) {
		err = syscall.ENOSPC
	}
	return fmt.Errorf("%s: %w", bytes.TrimSpace(complaint), err)
}

// putThroughMount relies on close alone to make the bytes durable.
func (c *Client) putThroughMount(k Key, content []byte, op history.Op) error {
	bucket := c.anyMount()
	draft := filepath.Join(bucket, c.rig.drafts.Prefix, op.Value.String())
	err := writeAndClose(draft, 0, content)
	if err == nil {
		call := c.rig.Record.Now()
		if err = syscall.Rename(draft, filepath.Join(bucket, k.String())); err == nil {
			c.record(op, OverMount, call, history.Done)
			return nil
		}
	}
	os.Remove(draft)
	if errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w: %w", err, nfsclient.ErrNoSpc) // which is how the tests know it
	}
	return err
}

func (c *Client) getThroughMount(k Key) history.Value {
	content, err := os.ReadFile(c.pathOf(k))
	if errors.Is(err, fs.ErrNotExist) {
		return history.Absent
	}
	c.mustUnlessTrying("read "+k.String(), err)
	return history.Identify(content)
}

func (c *Client) listThroughMount(dir Dir) (names []string) {
	entries, err := os.ReadDir(filepath.Join(c.anyMount(), dir.Prefix))
	c.mustUnlessTrying("list "+dir.Prefix, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// recordCall records a system call that must happen once.
func (c *Client) recordCall(op history.Op, call time.Duration, err error, declined syscall.Errno) {
	if errors.Is(err, declined) {
		c.record(op, OverMount, call, history.Declined)
		return
	}
	c.Must(fmt.Sprint(op.Kind, " ", op.Object), err)
	c.record(op, OverMount, call, history.Done)
}

func (c *Client) removeThroughMount(k Key, op history.Op) {
	op.Kind = history.Remove
	call := c.rig.Record.Now()
	c.recordCall(op, call, syscall.Unlink(c.pathOf(k)), syscall.ENOENT)
}

// changeNameThroughMount creates, removes or looks up a name that others fight over.
// It renames none: Linux itself answers a rename whose two lookups found one file,
// as they do if another client makes the same rename between them.
func (c *Client) changeNameThroughMount(k Key, op history.Op) {
	call := c.rig.Record.Now()
	var stat syscall.Stat_t
	switch c.IntN(3) {
	case 0:
		c.removeThroughMount(k, op)
	case 1:
		fd, err := syscall.Open(c.pathOf(k), syscall.O_CREAT|syscall.O_EXCL|syscall.O_WRONLY|syscall.O_CLOEXEC, 0o644)
		if err == nil {
			err = errors.Join(syscall.Fstat(fd, &stat), syscall.Close(fd))
		}
		op.Kind, op.Value = history.Create, history.Value(stat.Ino)
		c.recordCall(op, call, err, syscall.EEXIST)
	default:
		if err := syscall.Stat(c.pathOf(k), &stat); err != syscall.ENOENT {
			c.Must("stat "+k.String(), err)
		}
		op.Kind, op.Value = history.Read, history.Value(stat.Ino)
		c.record(op, OverMount, call, history.Done)
	}
}

func (c *Client) readThroughMount(k Key, offset, size int) ([]byte, error) {
	file, err := os.Open(c.pathOf(k))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	_, err = file.ReadAt(data, int64(offset))
	return data, err
}

// writeThroughMount overwrites bytes in place, and closes the file. However often
// the mount sends them, they must take effect once.
func (c *Client) writeThroughMount(k Key, offset int, data []byte, ops []history.Op) {
	call := c.rig.Record.Now()
	c.Must("write "+k.String(), writeAndClose(c.pathOf(k), offset, data))
	for _, op := range ops {
		c.record(op, OverMount, call, history.Done)
	}
}
