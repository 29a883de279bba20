package bench

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"shoal/internal/s3client"
)

const maxParts = 10_000

// s3Store moves large objects as the AWS SDKs do: in parts, several at a time,
// each on a connection of its own.
type s3Store struct {
	*s3client.Client
	depth    int
	partSize int64
	traffic  *traffic
}

func s3Failed(operation, path string, err error) error {
	if s3client.StatusOf(err) == http.StatusNotFound {
		err = errMissing
	}
	return failed(operation, path, err)
}

// mkdir makes buckets. Keys imply the directories below them.
func (s *s3Store) mkdir(ctx context.Context, dir string) error {
	if strings.Contains(dir, "/") {
		return nil
	}
	err := s.CreateBucket(ctx, dir)
	if code := s3client.CodeOf(err); code == "BucketAlreadyOwnedByYou" || code == "BucketAlreadyExists" {
		return nil
	}
	return failed("create bucket", dir, err)
}

func (s *s3Store) rmdir(ctx context.Context, dir string) error {
	if strings.Contains(dir, "/") {
		return nil
	}
	// A failover can leave an upload that was started twice. If these steps
	// fail and it matters, the last one says so.
	uploads, _ := s.Uploads(ctx, dir)
	for _, upload := range uploads {
		s.AbortUpload(ctx, upload)
	}
	return s3Failed("delete bucket", dir, s.DeleteBucket(ctx, dir))
}

func (s *s3Store) put(ctx context.Context, path string, data *io.SectionReader) (err error) {
	bucket, key, _ := strings.Cut(path, "/")
	if data.Size() > s.partSize {
		err = s.putParts(ctx, bucket, key, data)
	} else {
		_, err = s.send(ctx, s3client.Request{Method: http.MethodPut, Bucket: bucket, Key: key, Stream: data})
	}
	return failed("put", path, err)
}

func (s *s3Store) send(ctx context.Context, req s3client.Request) (s3client.Response, error) {
	began := time.Now()
	resp, err := s.Do(ctx, req)
	if err == nil {
		s.traffic.noteWrite(ctx, began, req.Stream.Size())
	}
	return resp, err
}

func (s *s3Store) putParts(ctx context.Context, bucket, key string, data *io.SectionReader) error {
	upload, err := s.StartUpload(ctx, bucket, key)
	if err != nil {
		return err
	}
	whole, partSize := span{0, data.Size()}, max(s.partSize, data.Size()/maxParts+1)
	parts := make([]s3client.Part, whole.pieces(partSize))
	err = inFlight(ctx, len(parts), s.depth, func(ctx context.Context, i int) error {
		piece, req := whole.piece(i, partSize), upload.PartRequest(i+1)
		req.Stream = io.NewSectionReader(data, piece.offset, piece.length)
		req.NumbersAttempts = true
		resp, err := s.send(ctx, req)
		parts[i] = s3client.Part{Number: i + 1, ETag: resp.ETag()}
		return err
	})
	if err != nil {
		return err
	}
	_, err = s.CompleteUpload(ctx, upload, parts)
	if s3client.CodeOf(err) == "NoSuchUpload" {
		// An earlier attempt may have completed it, and lost its answer.
		if resp, failure := s.Head(ctx, bucket, key); failure == nil {
			return checkSize(resp.Size, data.Size())
		}
	}
	return err
}

func (s *s3Store) publish(ctx context.Context, path string, data *io.SectionReader) error {
	return s.put(ctx, path, data)
}

func (s *s3Store) touch(ctx context.Context, path string, data *io.SectionReader) error {
	return s.put(ctx, path, data)
}

func (s *s3Store) stat(ctx context.Context, path string) (int64, error) {
	bucket, key, _ := strings.Cut(path, "/")
	resp, err := s.Head(ctx, bucket, key)
	return resp.Size, s3Failed("head", path, err)
}

func (s *s3Store) read(ctx context.Context, path string, size int64, part span, sink io.WriterAt) error {
	bucket, key, _ := strings.Cut(path, "/")
	return s3Failed("get", path, inFlight(ctx, max(1, part.pieces(s.partSize)), s.depth, func(ctx context.Context, i int) error {
		piece := part.piece(i, s.partSize)
		req := s3client.Request{Method: http.MethodGet, Bucket: bucket, Key: key, Sink: io.NewOffsetWriter(sink, piece.offset)}
		req.NumbersAttempts = true
		ranged := piece.length < size
		if ranged {
			req.Header = []s3client.Field{s3client.Range(piece.offset, piece.length)}
		}
		began := time.Now()
		resp, err := s.Do(ctx, req)
		if err != nil {
			return err
		}
		if got := resp.Header("content-range"); ranged && !strings.HasSuffix(got, "/"+strconv.FormatInt(size, 10)) {
			return wrong("Content-Range is %q in an object of %d bytes", got, size)
		}
		s.traffic.noteRead(ctx, began, resp.Size)
		return checkSize(resp.Size, piece.length)
	}))
}

func (s *s3Store) list(ctx context.Context, dir string, visit func([]entry) error) error {
	return s3Failed("list over S3", dir, s.listPages(ctx, dir, visit))
}

func (s *s3Store) listPages(ctx context.Context, dir string, visit func([]entry) error) error {
	bucket, prefix, _ := strings.Cut(dir+"/", "/")
	options := s3client.ListOptions{Prefix: prefix, Delimiter: "/"}
	for previous, empty := "", 0; empty <= maxEmptyPages; {
		page, err := s.List(ctx, bucket, options)
		if err != nil {
			return err
		}
		entries := make([]entry, 0, len(page.Objects)+len(page.Prefixes))
		for _, object := range page.Objects {
			name, inside := strings.CutPrefix(object.Key, prefix)
			if !inside || object.Key <= previous {
				return wrong("key %q follows %q", object.Key, previous)
			}
			if previous = object.Key; name != "" { // otherwise it marks the directory itself
				entries = append(entries, entry{name: name, size: object.Size})
			}
		}
		for _, sub := range page.Prefixes {
			entries = append(entries, entry{name: strings.TrimSuffix(strings.TrimPrefix(sub, prefix), "/"), isDir: true})
		}
		if err := visit(entries); err != nil || !page.Truncated {
			return err
		}
		if options.Token = page.NextToken; len(entries) == 0 {
			empty++
		}
	}
	return wrong("the listing does not end")
}

func (s *s3Store) remove(ctx context.Context, path string) error {
	bucket, key, _ := strings.Cut(path, "/")
	return s3Failed("delete", path, s.Delete(ctx, bucket, key))
}

func (s *s3Store) removeAll(ctx context.Context, dir string, names []string) error {
	bucket, prefix, _ := strings.Cut(dir+"/", "/")
	for batch := range slices.Chunk(names, s3client.MaxBatch) {
		keys := make([]string, len(batch))
		for i, name := range batch {
			keys[i] = prefix + name
		}
		if err := s.DeleteBatch(ctx, bucket, keys); err != nil {
			return s3Failed("delete from", dir, err)
		}
	}
	return nil
}
