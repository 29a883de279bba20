package s3_test

import (
	"strings"
	"testing"

	"shoal/internal/access"
)

func TestAPlusInTheSourceOfACopyIsASpace(t *testing.T) {
	r := newRig(t)
	etags := map[string]string{"a+b": r.put("a%20b", "space"), "a%2Bb": r.put("a%2Bb", "plus"), "a%3Fb": r.put("a%3Fb", "question")}
	etags["a%20b?versionId=null"] = etags["a+b"]
	part := "/bucket/k?partNumber=1&uploadId=" + *r.startUpload("k", "", "").id
	for _, target := range []string{"/bucket/k", part} {
		for source, etag := range etags {
			if got := r.do(r.b, "PUT", target, "", "X-Amz-Copy-Source: bucket/"+source); !strings.Contains(got.body, etag) {
				t.Errorf("a copy of %s to %s: got %s, want the ETag %s", source, target, got.body, etag)
			}
		}
		r.want("InvalidArgument", r.do(r.b, "PUT", target, "", "X-Amz-Copy-Source: bucket/a?b"))
	}
}

func TestAPlusInAPathIsASpaceUnlessItIsSignedAsAPlus(t *testing.T) {
	r := newRig(t)
	for signed, key := range map[string]string{"a%20b": "a%20b", "a%2Bb": "a%2Bb", "a+b": "a%2Bb"} {
		request := r.request(r.a, "PUT", "/bucket/"+signed, signed)
		request.URL.Path, request.URL.RawPath = "/bucket/a+b", ""
		r.want("200", replyOf(r.a.client.Do(request)))
		r.wantContent(key, signed)
	}
	if err := r.a.keys.Grant(t.Context(), access.Anonymous, bucket, access.Read); err != nil {
		t.Fatal(err)
	}
	if got := replyOf(r.a.client.Get(r.a.server.URL + "/bucket/a+b")); got.body != "a%20b" {
		t.Errorf("a request with no signature got %q", got.body)
	}
}
