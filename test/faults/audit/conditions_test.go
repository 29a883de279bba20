package audit

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// Training jobs keep a manifest by reading it, adding a line, and putting it back if its ETag is
// still the same. That must lose no line, whichever request carries the condition.
func TestConditionalWritesLoseNoUpdate(t *testing.T) {
	r := start(t)
	dir := r.Client().Dir("manifests")
	manifests := []*manifest{newManifest(t, r, dir, "first"), newManifest(t, r, dir, "second")}
	r.StartLoad(manifests[0], manifests[1])
	harassFrontends(t, r)
	r.Finish()

	fates := map[fate]int{}
	for _, m := range manifests {
		for _, f := range m.fates {
			fates[f]++
		}
	}
	wantReached(t, "conditional writes that were acked", fates[acked])
	wantReached(t, "conditional writes that were refused", fates[refused])
	wantReached(t, "conditional writes that had no answer", fates[unanswered])
}

// A fate is what a client has learnt of its attempt to add a line.
type fate int

const (
	unanswered fate = iota
	acked
	refused
)

// A manifest is a workload on one key, to which lines are only ever added. Each attempt has a
// line of its own, so no version comes twice, and each is a prefix of all that follow it.
type manifest struct {
	t   *testing.T
	rig *rig.Rig
	key string

	mu sync.Mutex
	// newest is the longest version that has been read or acked.
	newest string
	fates  map[string]fate // by line
}

func newManifest(t *testing.T, r *rig.Rig, dir rig.Dir, name string) *manifest {
	m := &manifest{t: t, rig: r, key: dir.Prefix + name, fates: map[string]fate{}}
	_, err := r.Link(0).S3.Put(t.Context(), rig.Bucket, m.key, nil)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *manifest) Step(c *rig.Client) {
	content, etag := m.read(c)
	replace := []replacer{m.put, m.copy, m.upload}[c.IntN(3)]
	err := c.Send(func(ctx context.Context, l *rig.Link) error {
		line := m.rig.NewValue().String()
		m.setFate(line, unanswered)
		next := content + line + "\n"
		err := replace(ctx, l.S3, []byte(next), s3client.IfMatch(etag))
		if err == nil {
			m.setFate(line, acked)
			m.note(next)
		} else if s3client.StatusOf(err) != 0 {
			m.setFate(line, refused)
		}
		return err
	})
	if s3client.StatusOf(err) != http.StatusPreconditionFailed {
		c.Must("replace "+m.key, err)
	}
}

// A replacer gives the key new content, on a condition.
type replacer func(ctx context.Context, s *s3client.Client, content []byte, condition s3client.Field) error

func (m *manifest) put(ctx context.Context, s *s3client.Client, content []byte, condition s3client.Field) error {
	_, err := s.Put(ctx, rig.Bucket, m.key, content, condition)
	return err
}

func (m *manifest) copy(ctx context.Context, s *s3client.Client, content []byte, condition s3client.Field) error {
	source := m.key + "-" + m.rig.NewValue().String()
	if _, err := s.Put(ctx, rig.Bucket, source, content); err != nil {
		return err
	}
	_, err := s.Copy(ctx, rig.Bucket, source, rig.Bucket, m.key, condition)
	return err
}

func (m *manifest) upload(ctx context.Context, s *s3client.Client, content []byte, condition s3client.Field) error {
	upload, err := s.StartUpload(ctx, rig.Bucket, m.key)
	if err != nil {
		return err
	}
	part, err := s.UploadPart(ctx, upload, 1, content)
	if err != nil {
		return err
	}
	_, err = s.CompleteUpload(ctx, upload, []s3client.Part{part}, condition)
	return err
}

func (m *manifest) setFate(line string, f fate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fates[line] = f
}

// read also checks that the manifest is no older than any version that was known before.
func (m *manifest) read(c *rig.Client) (content, etag string) {
	m.mu.Lock()
	known := m.newest
	m.mu.Unlock()
	reply, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Response, error) {
		return s.Get(ctx, rig.Bucket, m.key)
	})
	c.Must("GET "+m.key, err)
	content = string(reply.Body)
	if len(content) < len(known) {
		m.fail("went back from %d bytes to %d", len(known), len(content))
	}
	m.note(content)
	return content, reply.ETag()
}

// note takes a version that the key has held. Two writers that both replaced one version make a fork.
func (m *manifest) note(version string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if strings.HasPrefix(version, m.newest) {
		m.newest = version
	} else if !strings.HasPrefix(m.newest, version) {
		m.fail("has had two versions, of %d and %d bytes, of which neither follows from the other", len(m.newest), len(version))
	}
}

// fail reports only the test's first breach, since all later reads would repeat it.
func (m *manifest) fail(format string, args ...any) {
	if !m.t.Failed() {
		m.t.Errorf("at %.3f, %s "+format, append([]any{m.rig.Record.Now().Seconds(), m.key}, args...)...)
	}
}

func (m *manifest) ReadBack(c *rig.Client) {
	content, _ := m.read(c)
	lines := strings.Fields(content)
	m.mu.Lock()
	defer m.mu.Unlock()
	for line, f := range m.fates {
		switch isKept := slices.Contains(lines, line); {
		case f == acked && !isKept:
			m.fail("lacks the line %s, which was acked", line)
		case f == refused && isKept:
			m.fail("has the line %s, which was refused", line)
		}
	}
}
