package s3_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
)

var algorithms = []types.ChecksumAlgorithm{
	types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmCrc32c, types.ChecksumAlgorithmCrc64nvme,
	types.ChecksumAlgorithmSha1, types.ChecksumAlgorithmSha256,
}

// checksums picks the checksums out of a response, whose body the SDK verifies against them.
func checksums(o *awss3.GetObjectOutput) (found []string) {
	for _, sum := range []*string{o.ChecksumCRC32, o.ChecksumCRC32C, o.ChecksumCRC64NVME, o.ChecksumSHA1, o.ChecksumSHA256} {
		if sum != nil {
			found = append(found, *sum)
		}
	}
	return found
}

// In the clear the SDK signs the body's hash and sends its checksum in a header;
// over TLS it sends one unsigned chunk and a trailer.
func TestAWSSDKRoundTrips(t *testing.T) {
	r := newRig(t)
	metadata := map[string]string{"step": "1000", "empty": ""}
	for _, ends := range [][2]*frontend{{r.a, r.b}, {r.b, r.a}} {
		writer, reader := r.aws(ends[0]), r.aws(ends[1])
		for i, size := range []int{0, 1, 5000, 150_000, 3<<20 + 1} {
			key, content := fmt.Sprintf("a b/ü+%%?#&=/%d", size), random(size)
			put := must(writer.PutObject(t.Context(), &awss3.PutObjectInput{
				Bucket: new(bucket), Key: &key, Body: strings.NewReader(content), ChecksumAlgorithm: algorithms[i],
				Metadata: metadata, ContentType: new("text/x-test"), ContentEncoding: new("identity"),
			}))
			got := must(reader.GetObject(t.Context(), &awss3.GetObjectInput{Bucket: new(bucket), Key: &key}))
			if string(must(io.ReadAll(got.Body))) != content {
				t.Errorf("%s came back changed", key)
			}
			if etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))); *put.ETag != etag || *got.ETag != etag {
				t.Errorf("%s has ETags %s and %s, want %s", key, *put.ETag, *got.ETag, etag)
			}
			if !maps.Equal(got.Metadata, metadata) || *got.ContentType != "text/x-test" || *got.ContentEncoding != "identity" || len(checksums(got)) != 1 {
				t.Errorf("%s has %v, %s, %s, checksums %v", key, got.Metadata, *got.ContentType, *got.ContentEncoding, checksums(got))
			}
		}
	}
}

// In the clear minio-go signs each chunk, and the trailer if there is one.
func TestMinioRoundTrips(t *testing.T) {
	r := newRig(t)
	small, large := random(200_000), random(5<<20+12345)
	for _, f := range []*frontend{r.a, r.b} {
		for name, c := range map[string]struct {
			content string
			options minio.PutObjectOptions
		}{
			"empty":     {"", minio.PutObjectOptions{}},
			"default":   {small, minio.PutObjectOptions{}},
			"md5":       {small, minio.PutObjectOptions{SendContentMd5: true}},
			"unsigned":  {small, minio.PutObjectOptions{DisableContentSha256: true}},
			"trailer":   {small, minio.PutObjectOptions{Checksum: minio.ChecksumSHA256}},
			"multipart": {large, minio.PutObjectOptions{PartSize: 5 << 20}},
			"full-crc":  {large, minio.PutObjectOptions{PartSize: 5 << 20, Checksum: minio.ChecksumFullObjectCRC32C}},
		} {
			client := r.minio(f)
			if _, err := client.PutObject(t.Context(), bucket, name, strings.NewReader(c.content), int64(len(c.content)), c.options); err != nil {
				t.Errorf("%s to %s: %v", name, f.server.URL, err)
			}
			if got := must(io.ReadAll(must(client.GetObject(t.Context(), bucket, name, minio.GetObjectOptions{})))); string(got) != c.content {
				t.Errorf("%s came back changed", name)
			}
		}
	}

	client := r.minio(r.a)
	for failure := range client.RemoveObjects(t.Context(), bucket, client.ListObjects(t.Context(), bucket, minio.ListObjectsOptions{}), minio.RemoveObjectsOptions{}) {
		t.Error(failure.Err)
	}
	if err := client.RemoveBucket(t.Context(), bucket); err != nil {
		t.Error(err)
	}
}

func TestPresignedURLs(t *testing.T) {
	r := newRig(t)
	put := must(awss3.NewPresignClient(r.aws(r.a)).PresignPutObject(t.Context(), &awss3.PutObjectInput{
		Bucket: new(bucket), Key: new("k"), Metadata: map[string]string{"by": "url"},
	}))
	request := must(http.NewRequest(put.Method, put.URL, strings.NewReader("shared")))
	request.Header = put.SignedHeader
	r.want("200", replyOf(r.a.client.Do(request)))

	get := must(r.minio(r.b).PresignedGetObject(t.Context(), bucket, "k", time.Minute, map[string][]string{"response-content-type": {"a/b"}}))
	got := r.want("200", replyOf(r.b.client.Get(get.String())))
	if got.body != "shared" || got.header.Get("Content-Type") != "a/b" || got.header.Get("X-Amz-Meta-By") != "url" {
		t.Errorf("got %q, %v", got.body, got.header)
	}
	r.want("SignatureDoesNotMatch", replyOf(r.b.client.Do(must(http.NewRequest("DELETE", get.String(), nil)))))
}

func TestVirtualHosts(t *testing.T) {
	r := newRig(t)
	client := r.aws(r.b, func(o *awss3.Options) { o.BaseEndpoint, o.UsePathStyle = new("https://"+domain+":9000"), false })
	must(client.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: new(bucket), Key: new("d/k"), Body: strings.NewReader("hosted")}))
	r.wantContent("d/k", "hosted")
	if listed := must(client.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: new(bucket)})); *listed.KeyCount != 1 {
		t.Errorf("listed %d keys, want 1", *listed.KeyCount)
	}
	if listed := must(client.ListBuckets(t.Context(), nil)); len(listed.Buckets) != 1 {
		t.Errorf("listed %d buckets, want 1", len(listed.Buckets))
	}
}
