package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// An Object is as a listing shows it. Its key is without the target's prefix.
type Object struct {
	Key, ETag string
	Size      int64
	Modified  time.Time
}

// Objects reads what other programs have put under a target's prefix. It writes nothing.
type Objects struct {
	store *s3Store
	turns chan struct{}
}

// maxObjectRequests is enough for 4,000 small objects a second from a store that takes 30 ms for each.
const maxObjectRequests = 128

// ErrObjectChanged means that an object is no longer what a listing has shown.
var ErrObjectChanged = errors.New("the object has changed since it was listed")

// OpenObjects makes no request.
func (t Target) OpenObjects() (*Objects, error) {
	store, err := t.open(maxObjectRequests)
	return &Objects{store, make(chan struct{}, maxObjectRequests)}, err
}

// List visits the objects in the order of their keys. It fails if there is no such bucket.
func (o *Objects) List(ctx context.Context, visit func(Object) error) error {
	return o.store.list(ctx, "", visit)
}

func (o *Objects) inTurn(ctx context.Context, request func() error) error {
	select {
	case o.turns <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	defer func() { <-o.turns }()
	return patiently(ctx, request)
}

// Read returns exactly a range of an object as that was listed, and its headers.
func (o *Objects) Read(ctx context.Context, object Object, offset, length int64) (data []byte, header http.Header, _ error) {
	err := o.inTurn(ctx, func() (err error) {
		data, header, err = o.store.get(ctx, object.Key, offset, length)
		return err
	})
	switch {
	case err != nil:
		return nil, nil, err
	case strings.Trim(header.Get("ETag"), `"`) != strings.Trim(object.ETag, `"`), int64(len(data)) != length:
		return nil, nil, ErrObjectChanged
	case offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)):
		return nil, nil, errors.New("the store has not sent the range that was asked for")
	}
	return data, header, nil
}

// Tags returns those of an object.
func (o *Objects) Tags(ctx context.Context, key string) (tags map[string]string, _ error) {
	s := o.store
	err := o.inTurn(ctx, func() error {
		ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTooSlow)
		defer cancel()
		found, err := s.client.GetObjectTagging(ctx, s.bucket, s.prefix+key, minio.GetObjectTaggingOptions{})
		if err == nil {
			tags = found.ToMap()
		}
		return s.explain(ctx, "read the tags of", key, err)
	})
	return tags, err
}
