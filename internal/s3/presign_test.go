package s3_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
)

func TestAPresignedChecksumCountsUnlessItIsThatOfNoBody(t *testing.T) {
	r := newRig(t)
	for checksum, want := range map[string]string{"AAAAAA==": "200", "AAAAAQ==": "BadDigest"} {
		query := "?X-Amz-Expires=900&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=" + url.QueryEscape(checksum)
		unsigned := must(http.NewRequest("PUT", r.a.server.URL+"/bucket/k"+query, nil))
		signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), must(r.credentials(t.Context())), unsigned, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
		put := must(http.NewRequest("PUT", must(signed, err), strings.NewReader("content")))
		r.want(want, replyOf(r.a.client.Do(put)))
	}
	r.wantContent("k", "content")
}

func TestAURLOfVersion2ListsNothingAndLastsAWeekAtMost(t *testing.T) {
	const day = 24 * 60 * 60
	r := newRig(t)
	r.put("shared/k", "content")
	key := must(r.credentials(t.Context()))
	get := func(target string, seconds int64) reply {
		unsigned := must(http.NewRequest("GET", r.a.server.URL+target, nil))
		return replyOf(r.a.client.Do(miniosigner.PreSignV2(*unsigned, key.AccessKeyID, key.SecretAccessKey, seconds, false)))
	}
	r.want("200", get("/bucket/shared/k", 7*day))
	r.want("AuthorizationQueryParametersError", get("/bucket/shared/k", 8*day))
	for _, listing := range []string{"/?", "/bucket/?", "/bucket/?list-type=2&", "/bucket/?versions&", "/bucket/?uploads&"} {
		r.want("InvalidRequest", get(listing+"prefix=shared", 60))
	}
}

func TestAPresignedPutIsCheckedAgainstTheHashThatItGives(t *testing.T) {
	r := newRig(t)
	key := must(r.credentials(t.Context()))
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("content")))
	unsigned := func() *http.Request {
		return must(http.NewRequest("PUT", r.a.server.URL+"/bucket/k?X-Amz-Expires=900", nil))
	}
	version4, _, err := v4.NewSigner().PresignHTTP(t.Context(), key, unsigned(), "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	hashed := unsigned()
	hashed.URL.RawQuery = ""
	hashed.Header.Set("X-Amz-Content-Sha256", hash)
	version2 := miniosigner.PreSignV2(*hashed, key.AccessKeyID, key.SecretAccessKey, 60, false).URL.String()
	for _, signed := range []string{must(version4, err), version2} {
		for body, want := range map[string]string{"content": "200", "another": "XAmzContentSHA256Mismatch"} {
			put := must(http.NewRequest("PUT", signed, strings.NewReader(body)))
			put.Header.Set("X-Amz-Content-Sha256", hash)
			r.want(want, replyOf(r.a.client.Do(put)))
		}
	}
	r.wantContent("k", "content")
}

func TestAParameterThatOnlyFoldsToAHeaderIsRefused(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"x-amz-chec\u212asum-crc32", "x-amz-tagg\u0130ng", "x-amz-meta-a b"} {
		r.want("InvalidArgument", r.do(r.a, "PUT", "/bucket/k?"+url.QueryEscape(name)+"=a", "content"))
	}
}
