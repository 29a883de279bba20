package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"shoal/internal/s3"
)

const (
	// requestTimeout bounds a request with its retries. A pack then needs 60 kB/s.
	requestTimeout = 5 * time.Minute
	maxAttempts    = 6
)

var errTooSlow = fmt.Errorf("the store has not answered within %v", requestTimeout)

// Open makes no request.
func (t Target) Open() (Store, error) {
	s, err := t.open(maxRequests)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (t Target) open(connections int) (*s3Store, error) {
	endpoint, err := t.parseEndpoint()
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.MaxIdleConns = connections, connections
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(t.accessKey, t.secretKey, t.sessionToken), Secure: isSecure,
		Region: t.Region, Transport: wholeListings{privateBuckets{transport}}, MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(t.URL, "s3://")+"/", "/")
	return &s3Store{client, bucket, prefix, t}, nil
}

// privateBuckets asks a second Shoal to keep a bucket that it makes from its NFS users. Other stores ignore the header.
type privateBuckets struct{ http.RoundTripper }

func (p privateBuckets) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		r = r.Clone(r.Context())
		r.Header.Set(s3.PrivateBucketHeader, "true")
	}
	return p.RoundTripper.RoundTrip(r)
}

// wholeListings fails a request for a page of a listing unless all of that page has come, so that the client asks again.
// It would take any other XML for the last page: an error that a store or a proxy has sent with status 200, for example.
type wholeListings struct{ http.RoundTripper }

// maxListingPage is well above a thousand keys of the greatest length, with every byte escaped.
const maxListingPage = 64 << 20

func (w wholeListings) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := w.RoundTripper.RoundTrip(r)
	if err != nil || response.StatusCode != http.StatusOK || !strings.Contains(r.URL.RawQuery, "list-type=") {
		return response, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(io.LimitReader(response.Body, maxListingPage))
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(page, []byte("ListBucketResult")) && !bytes.Contains(page, []byte("IsTruncated")) {
		return nil, errors.New("what it has sent is no listing")
	}
	whole := *response
	whole.Body = io.NopCloser(bytes.NewReader(page))
	return &whole, nil
}

// An s3Store speaks to its target's endpoint alone. The client follows no redirect.
type s3Store struct {
	client         *minio.Core
	bucket, prefix string
	target         Target
}

// maxComplaint bounds how much is repeated of what a store has said.
const maxComplaint = 200

// explain says which request has failed. Every error of the client passes through it, and so loses its secrets.
func (s *s3Store) explain(ctx context.Context, verb, key string, err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case refusal.Code == minio.NoSuchKey || (refusal.Code == minio.NoSuchBucket && verb != "write"):
		err = ErrNoKey
	case refusal.StatusCode == http.StatusPreconditionFailed:
		err = ErrKeyExists
	case refusal.StatusCode >= http.StatusBadGateway && refusal.StatusCode <= http.StatusGatewayTimeout:
		err = fmt.Errorf("%w, but for %d %.*q", ErrNoAnswer, refusal.StatusCode, maxComplaint, s.target.redact(refusal.Code+": "+refusal.Message))
	case refusal.StatusCode != 0:
		err = fmt.Errorf("the store answers %d %.*q", refusal.StatusCode, maxComplaint, s.target.redact(refusal.Code+": "+refusal.Message))
	default:
		err = fmt.Errorf("%w: %.*q", ErrNoAnswer, maxComplaint, s.target.redact(err.Error()))
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", verb, s.bucket, s.prefix, key, err)
}

func (s *s3Store) Put(ctx context.Context, key string, data []byte) error {
	return s.put(ctx, key, data, minio.PutObjectOptions{})
}

func (s *s3Store) Create(ctx context.Context, key string, data []byte) error {
	var o minio.PutObjectOptions
	o.SetMatchETagExcept("*")
	return s.put(ctx, key, data, o)
}

// put makes the bucket if need be.
func (s *s3Store) put(ctx context.Context, key string, data []byte, o minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTooSlow)
	defer cancel()
	o.DisableMultipart, o.SendContentMd5, o.DisableContentSha256 = true, true, true
	put := func() error {
		_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(data), int64(len(data)), o)
		return err
	}
	err := put()
	if minio.ToErrorResponse(err).Code == minio.NoSuchBucket {
		refusal := s.client.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{Region: s.target.Region})
		if refusal != nil && minio.ToErrorResponse(refusal).Code != minio.BucketAlreadyOwnedByYou {
			return s.explain(ctx, "make the bucket for", "", refusal)
		}
		err = put()
	}
	return s.explain(ctx, "write", key, err)
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, _, err := s.get(ctx, key, offset, length)
	return data, err
}

func (s *s3Store) get(ctx context.Context, key string, offset, length int64) (_ []byte, _ http.Header, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTooSlow)
	defer cancel()
	var o minio.GetObjectOptions
	if length > 0 {
		if err := o.SetRange(offset, offset+length-1); err != nil {
			return nil, nil, err
		}
	}
	// The client repeats a request that fails, but not one whose body breaks off.
	for range maxAttempts {
		body, _, header, refusal := s.client.GetObject(ctx, s.bucket, s.prefix+key, o)
		if minio.ToErrorResponse(refusal).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil, nil
		}
		if refusal != nil {
			return nil, nil, s.explain(ctx, "read", key, refusal)
		}
		into := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
		_, err = into.ReadFrom(io.LimitReader(body, cmp.Or(length, maxManifest)))
		body.Close()
		if err == nil {
			return into.Bytes(), header, nil
		}
	}
	return nil, nil, s.explain(ctx, "read", key, err)
}

func (s *s3Store) List(ctx context.Context, prefix string, visit func(string) error) error {
	return ignoring(s.list(ctx, prefix, func(o Object) error { return visit(o.Key) }), errNoBucket)
}

var errNoBucket = errors.New("no such bucket")

func (s *s3Store) list(ctx context.Context, prefix string, visit func(Object) error) error {
	// A listing may have any length, so the limit is on each wait for the store.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := time.AfterFunc(requestTimeout, func() { cancel(errTooSlow) })
	defer patience.Stop()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			err := s.explain(ctx, "list", prefix, object.Err)
			if errors.Is(err, ErrNoKey) {
				return fmt.Errorf("s3://%s: %w", s.bucket, errNoBucket)
			}
			return err
		}
		patience.Stop()
		if err := visit(Object{strings.TrimPrefix(object.Key, s.prefix), object.ETag, object.Size, object.LastModified}); err != nil {
			return err
		}
		patience.Reset(requestTimeout)
	}
	return s.explain(ctx, "list", prefix, ctx.Err()) // The listing ends early without a word.
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errTooSlow)
	defer cancel()
	return ignoring(s.explain(ctx, "delete", key, s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{})), ErrNoKey)
}
