package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A Store holds objects. A write that has returned is durable, and is seen by all later calls.
type Store interface {
	// Put writes an object.
	Put(ctx context.Context, key string, data []byte) error
	// Create is Put, but fails with ErrKeyExists if there is one.
	Create(ctx context.Context, key string, data []byte) error
	// Get returns up to length bytes of an object, or all of it if length is 0. It fails with ErrNoKey if there is none.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// List visits the keys that start with prefix, in order.
	List(ctx context.Context, prefix string, visit func(key string) error) error
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, key string) error
}

var (
	// These are for a Store to return.
	ErrNoKey     = errors.New("no such object")
	ErrKeyExists = errors.New("the object exists")
)

// A Target says where copies are kept, and how to get there.
type Target struct {
	// URL is s3://BUCKET/PREFIX, with no slash at its end.
	URL      string `json:"url"`
	Endpoint string `json:"endpoint"`
	Region   string `json:"region,omitempty"`

	accessKey, secretKey, sessionToken string
}

// maxURL keeps a replica's record within its bounds.
const maxURL = 255

// CleanURL checks a URL, and returns the form that a Target has.
func CleanURL(text string) (string, error) {
	rest, isS3 := strings.CutPrefix(strings.TrimRight(text, "/"), "s3://")
	for part := range strings.SplitSeq(rest, "/") {
		isS3 = isS3 && part != "" && part != "." && part != ".."
	}
	if bucket, _, _ := strings.Cut(rest, "/"); !isS3 || strings.ContainsAny(bucket, ":@") || len(text) > maxURL {
		// It is not repeated, since it may have a secret in it.
		return "", fmt.Errorf("the URL must be s3://BUCKET/PREFIX, in at most %d bytes", maxURL)
	}
	return "s3://" + rest, nil
}

// TargetFromEnvironment completes a URL with the variables that AWS's own tools read.
func TargetFromEnvironment(text string) (t Target, err error) {
	t = Target{
		Endpoint:  cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"),
		Region:    cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		accessKey: os.Getenv("AWS_ACCESS_KEY_ID"), secretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), sessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if t.URL, err = CleanURL(text); err != nil {
		return Target{}, err
	}
	if t.accessKey == "" || t.secretKey == "" {
		return Target{}, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL unless the store is Amazon's")
	}
	return t, nil
}

// String leaves out the secrets.
func (t Target) String() string { return t.URL }

const (
	// requestTimeout bounds a request with its retries. A pack then needs 60 kB/s.
	requestTimeout = 5 * time.Minute
	maxAttempts    = 6
)

// Open makes no request.
func (t Target) Open() (Store, error) {
	endpoint, err := url.Parse(t.Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST:PORT")
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxRequests
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(t.accessKey, t.secretKey, t.sessionToken), Secure: isSecure,
		Region: t.Region, Transport: transport, MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(t.URL, "s3://")+"/", "/")
	return &s3Store{client, bucket, prefix, t.Region}, nil
}

type s3Store struct {
	client                 *minio.Core
	bucket, prefix, region string
}

// explain says which request has failed.
func (s *s3Store) explain(verb, key string, err error) error {
	switch refusal := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case refusal.Code == minio.NoSuchKey || (refusal.Code == minio.NoSuchBucket && verb != "write"):
		err = ErrNoKey
	case refusal.StatusCode == http.StatusPreconditionFailed:
		err = ErrKeyExists
	case refusal.Code != "":
		err = fmt.Errorf("%s: %w", refusal.Code, err)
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
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	o.DisableMultipart, o.SendContentMd5, o.DisableContentSha256 = true, true, true
	put := func() error {
		_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(data), int64(len(data)), o)
		return err
	}
	err := put()
	if minio.ToErrorResponse(err).Code == minio.NoSuchBucket {
		if refusal := s.client.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{Region: s.region}); refusal != nil {
			return fmt.Errorf("make the bucket %s: %w", s.bucket, refusal)
		}
		err = put()
	}
	return s.explain("write", key, err)
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var o minio.GetObjectOptions
	if length > 0 {
		if err := o.SetRange(offset, offset+length-1); err != nil {
			return nil, err
		}
	}
	// The client repeats a request that fails, but not one whose body breaks off.
	for range maxAttempts {
		body, _, _, refusal := s.client.GetObject(ctx, s.bucket, s.prefix+key, o)
		if minio.ToErrorResponse(refusal).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		}
		if refusal != nil {
			return nil, s.explain("read", key, refusal)
		}
		into := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
		_, err = into.ReadFrom(io.LimitReader(body, cmp.Or(length, maxManifest)))
		body.Close()
		if err == nil {
			return into.Bytes(), nil
		}
	}
	return nil, s.explain("read", key, err)
}

func (s *s3Store) List(ctx context.Context, prefix string, visit func(string) error) error {
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return ignoring(s.explain("list", prefix, object.Err), ErrNoKey)
		}
		if err := visit(strings.TrimPrefix(object.Key, s.prefix)); err != nil {
			return err
		}
	}
	return context.Cause(ctx) // The listing ends early without a word.
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return ignoring(s.explain("delete", key, s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{})), ErrNoKey)
}

func ignoring(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
