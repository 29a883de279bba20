package s3_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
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
