package rig

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
)

// A Protocol is a way to reach the one namespace.
type Protocol string

const (
	OverNFS Protocol = "nfs"
	OverS3  Protocol = "s3"
	// OverMount is system calls on a native mount. See Rig.Mount.
	OverMount Protocol = "mount"
)

// Protocols is both.
var Protocols = []Protocol{OverNFS, OverS3}

// Either picks a protocol.
func (c *Client) Either() Protocol {
	if c.picksMount() {
		return OverMount
	}
	return Protocols[c.IntN(len(Protocols))]
}

// PartSize is the least that S3 allows. Larger objects are uploaded in parts.
const PartSize = 5 << 20

// A Key is a file that is only ever replaced whole. Requests for it are recorded.
type Key struct {
	Dir  Dir
	Name string
}

func (k Key) String() string { return k.Dir.Prefix + k.Name }

// NewValue returns a value that nothing has held before.
func (r *Rig) NewValue() history.Value { return history.Value(r.values.Add(1)) }

// record adds an operation that ends now.
func (c *Client) record(op history.Op, p Protocol, call time.Duration, outcome history.Outcome) {
	op.Call, op.Return, op.Outcome, op.Via = call, c.rig.Record.Now(), outcome, string(p)+" "+c.via
	c.rig.Record.Add(op)
}

// recordOnce records an NFS call that must happen once, however often it is sent.
func (c *Client) recordOnce(op history.Op, call time.Duration, err error, declined nfsclient.Status) {
	if errors.Is(err, declined) {
		c.record(op, OverNFS, call, history.Declined)
		return
	}
	c.Must(fmt.Sprint(op.Kind, " ", op.Object), err)
	c.record(op, OverNFS, call, history.Done)
}

// overwrite sends a request of which every attempt may take effect, and records each.
func (c *Client) overwrite(p Protocol, q request[struct{}], ops ...history.Op) error {
	recordAll := func(call time.Duration, outcome history.Outcome) {
		for _, op := range ops {
			c.record(op, p, call, outcome)
		}
	}
	q.abandoned = func(call time.Duration) { recordAll(call, history.Abandoned) }
	_, call, err := q.do(c)
	if err == nil {
		recordAll(call, history.Done)
	}
	return err
}

// writeOnce sends a WRITE until it is answered, and records it as one operation from its first
// sending on. Whichever copy gets through first takes effect, and no other may.
func (c *Client) writeOnce(q request[struct{}], ops ...history.Op) error {
	call := c.rig.Record.Now()
	var outcome history.Outcome
	q.abandoned = func(time.Duration) { outcome = history.Abandoned }
	defer func() { // do ends the goroutine if the client gives up for good.
		for i := 0; i < len(ops) && outcome != ""; i++ {
			c.record(ops[i], OverNFS, call, outcome)
		}
	}()
	_, _, err := q.do(c)
	if err == nil {
		outcome = history.Done
	}
	return err
}

func s3Request(payload int, send func(context.Context, *s3client.Client) error) request[struct{}] {
	return request[struct{}]{payload: payload, send: func(ctx context.Context, l *Link) (struct{}, error) {
		return struct{}{}, send(ctx, l.S3)
	}}
}

// Put gives a key new content: by PUT, by multipart upload, or over NFS by
// writing a file and renaming it. A refusal must have left the key alone.
func (c *Client) Put(p Protocol, k Key, size int) error {
	op := history.Op{Object: k.String(), Kind: history.Write, Value: c.rig.NewValue()}
	content := history.Content(op.Value, size)
	switch {
	case p == OverMount:
		return c.putThroughMount(k, content, op)
	case p == OverNFS:
		return c.renameInto(k, content, op)
	case size > PartSize:
		return c.upload(k, content, op)
	}
	return c.overwrite(p, s3Request(size, func(ctx context.Context, s *s3client.Client) error {
		_, err := s.Put(ctx, Bucket, k.String(), content)
		return err
	}), op)
}

func (c *Client) renameInto(k Key, content []byte, op history.Op) error {
	drafts, draft := c.rig.drafts, op.Value.String()
	file, err := c.Create(drafts, draft)
	if err != nil {
		return fmt.Errorf("CREATE: %w", err)
	}
	if err = c.WriteAt(file.Handle, 0, content); err == nil {
		call := c.rig.Record.Now()
		if err = c.Rename(drafts, draft, k.Dir, k.Name); err == nil {
			c.record(op, OverNFS, call, history.Done)
			return nil
		}
	}
	c.Must(fmt.Sprintf("REMOVE of a draft, after %v", err), c.Remove(drafts, draft))
	return err
}

func (c *Client) upload(k Key, content []byte, op history.Op) error {
	upload, err := S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Upload, error) {
		return s.StartUpload(ctx, Bucket, k.String())
	})
	if err != nil {
		return err
	}
	var parts []s3client.Part
	for body := range slices.Chunk(content, PartSize) {
		number := len(parts) + 1
		part, _, err := request[s3client.Part]{payload: len(body), send: func(ctx context.Context, l *Link) (s3client.Part, error) {
			return l.S3.UploadPart(ctx, upload, number, body)
		}}.do(c)
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	start := c.rig.Record.Now()
	err = c.overwrite(OverS3, s3Request(0, func(ctx context.Context, s *s3client.Client) error {
		_, err := s.CompleteUpload(ctx, upload, parts)
		return err
	}), op)
	if s3client.CodeOf(err) == "NoSuchUpload" { // so an earlier attempt must have completed it
		c.record(op, OverS3, start, history.Done)
		return nil
	}
	return err
}

// Delete removes a key, if it is there.
func (c *Client) Delete(p Protocol, k Key) {
	if p == OverMount {
		c.removeThroughMount(k, history.Op{Object: k.String()})
		return
	}
	if p == OverNFS {
		call := c.rig.Record.Now()
		c.recordOnce(history.Op{Object: k.String(), Kind: history.Remove}, call, c.Remove(k.Dir, k.Name), nfsclient.ErrNoEnt)
		return
	}
	c.Must("DELETE "+k.String(), c.overwrite(p, s3Request(0, func(ctx context.Context, s *s3client.Client) error {
		return s.Delete(ctx, Bucket, k.String())
	}), history.Op{Object: k.String(), Kind: history.Write, Value: history.Absent}))
}

// Get reads a key whole.
func (c *Client) Get(p Protocol, k Key) history.Value {
	op, call := history.Op{Object: k.String(), Kind: history.Read}, c.rig.Record.Now()
	switch p {
	case OverMount:
		op.Value = c.getThroughMount(k)
	case OverNFS:
		op.Value = c.getFile(k)
	default:
		op.Value = c.getObject(k)
	}
	c.record(op, p, call, history.Done)
	return op.Value
}

func (c *Client) getFile(k Key) history.Value {
	for stale := nfsclient.Handle(nil); ; {
		file, err := c.Lookup(k.Dir, k.Name)
		if errors.Is(err, nfsclient.ErrNoEnt) {
			return history.Absent
		}
		c.Must("LOOKUP "+k.String(), err)
		content, err := c.ReadAt(file.Handle, 0, int(file.Attr.Size))
		// A file may be replaced while it is read, but then its name leads elsewhere.
		if errors.Is(err, nfsclient.ErrStale) && !slices.Equal(stale, file.Handle) {
			stale = file.Handle
			continue
		}
		c.Must("READ "+k.String(), err)
		return history.Identify(content)
	}
}

func (c *Client) getObject(k Key) history.Value {
	reply, err := S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Response, error) {
		return s.Get(ctx, Bucket, k.String())
	})
	if s3client.StatusOf(err) == http.StatusNotFound {
		return history.Absent
	}
	c.Must("GET "+k.String(), err)
	return history.Identify(reply.Body)
}

// List lists a directory of keys.
func (c *Client) List(p Protocol, dir Dir) []string {
	l := history.Listing{Dir: dir.Prefix, Call: c.rig.Record.Now(), Via: string(p) + " " + c.name}
	switch p {
	case OverMount:
		l.Names = c.listThroughMount(dir)
	case OverNFS:
		l.Names = c.ReadDir(dir)
	default:
		l.Names = c.ListKeys(dir)
	}
	l.Return = c.rig.Record.Now()
	c.rig.Record.AddListing(l)
	return l.Names
}
