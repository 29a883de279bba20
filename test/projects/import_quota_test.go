package projects

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/importer"
	"shoal/internal/project"
	"shoal/internal/replica"
)

// A slowBucket serves ten objects a second.
type slowBucket struct {
	*fakeBucket
	mu   sync.Mutex
	next time.Time
}

func (b *slowBucket) Read(ctx context.Context, o replica.Object, offset, length int64) ([]byte, http.Header, error) {
	b.mu.Lock()
	b.next = b.next.Add(time.Second / 10)
	due := b.next
	b.mu.Unlock()
	select {
	case <-time.After(time.Until(due)):
		return b.fakeBucket.Read(ctx, o, offset, length)
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// A quota is not exact, but must bite within seconds, although a command's session has no upkeep.
func TestAQuotaStopsAnImportWithinSeconds(t *testing.T) {
	play(t, func(l *lab) {
		const size, fitting = 5000, 10
		l.Must(l.b.addProject("/in", project.Settings{Quota: fitting * size}))
		b := &fakeBucket{objects: contents{}}
		for i := range 300 {
			b.objects[fmt.Sprint(i)] = noise(1, size)
		}
		tool, began := user{l.StartTool(), root}, time.Now()
		done, _, err := tool.importTo("/in", importer.Bucket("s3://old", &slowBucket{fakeBucket: b, next: began}, importer.Owner{}), importer.Options{})
		l.expectError("the import", err, fs.ErrQuota)
		if took := time.Since(began); done.Files < fitting || took > maxAge {
			l.Errorf("the import was stopped after %v, and %d files", took, done.Files)
		}
		done, _, err = user{l.StartTool(), root}.importTo("/in", b.source(), importer.Options{})
		if l.expectError("the next import", err, fs.ErrQuota); done.Files > 0 {
			l.Errorf("the next import has added %d files", done.Files)
		}
	})
}
