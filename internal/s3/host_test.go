package s3_test

import (
	"os"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestAVirtualHostOutsideTheDomainsActsOnNothingElse(t *testing.T) {
	r := newRig(t)
	r.put("k", "kept")
	for _, name := range []string{"meant", "with.dots", "empty"} {
		r.want("200", r.do(r.a, "PUT", "/"+name, ""))
	}
	for _, host := range []string{"Host: meant.localhost:9000", "Host: MEANT.s3.test.", "Host: with.dots.s3.test"} {
		r.want("InvalidRequest", r.do(r.a, "GET", "/", "", host))
		r.want("InvalidRequest", r.do(r.a, "GET", "/?list-type=2", "", host))
		r.want("InvalidRequest", r.do(r.a, "GET", "/bucket/k", "", host))
		r.want("InvalidRequest", r.do(r.a, "PUT", "/bucket/k", "astray", host))
		r.want("InvalidRequest", r.do(r.a, "DELETE", "/bucket/k", "", host))
		r.want("InvalidRequest", r.do(r.a, "DELETE", "/empty", "", host))
	}
	r.wantContent("k", "kept")
	r.want("200", r.do(r.a, "HEAD", "/empty", ""))
}

func TestAVirtualHostOfAMissingBucketIsRefusedIfItsQueryShowsIt(t *testing.T) {
	r := newRig(t)
	client := r.aws(r.a, func(o *awss3.Options) { o.BaseEndpoint, o.UsePathStyle = new("http://s3.test"), false })
	_, err := client.ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: new("missing")})
	r.wantCode("InvalidRequest", err)
	_, err = client.ListObjects(t.Context(), &awss3.ListObjectsInput{Bucket: new("missing"), Delimiter: new("/")})
	r.wantCode("InvalidRequest", err)
	_, err = client.DeleteObject(t.Context(), &awss3.DeleteObjectInput{Bucket: new("missing"), Key: new(bucket)})
	r.wantCode("InvalidRequest", err)
	r.want("200", r.do(r.a, "HEAD", "/bucket", ""))
}

func TestPathStyleWorksUnderEveryNameThatCanMeanNothingElse(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/example", "")) // The configured domain begins with it.
	r.want("200", r.do(r.a, "PUT", "/127", ""))
	for _, host := range []string{"bucket", "bucket:9000", domain, "127.0.0.1", "[::1]:9000", "[::ffff:127.0.0.1]", must(os.Hostname())} {
		r.want("200", r.do(r.a, "PUT", "/bucket/k", host, "Host: "+host))
		r.wantContent("k", host)
	}
}

// The request is the very one that a client in path style would send to a front-end of that name.
func TestAVirtualHostOfAMissingBucketActsOnNothingElse(t *testing.T) {
	r := newRig(t)
	r.put("k", "kept")
	if got := r.want("InvalidRequest", r.do(r.a, "PUT", "/bucket/k", "astray", "Host: storage.lab.test")); !strings.Contains(got.body, "--s3-domain") {
		t.Errorf("the refusal does not name the flag: %s", got.body)
	}
	r.wantContent("k", "kept")
}

func TestAMissingBucketUnderLocalhostActsOnNothingElse(t *testing.T) {
	r := newRig(t)
	r.put("k", "kept")
	r.want("InvalidRequest", r.do(r.a, "PUT", "/bucket/k", "astray", "Host: missing.localhost:9000"))
	r.want("InvalidRequest", r.do(r.a, "GET", "/", "", "Host: missing.localhost:9000"))
	r.wantContent("k", "kept")
}
