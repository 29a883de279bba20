package s3_test

import (
	"bufio"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func TestTheSDKsRetryVoidsItsFirstAttempt(t *testing.T) {
	r := newRig(t)
	var held []byte
	client := r.aws(r.a, func(o *awss3.Options) {
		o.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
		o.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			if held == nil {
				held = onWire(request)
				return nil, syscall.ECONNRESET
			}
			return r.a.client.Do(request)
		})
	})
	must(client.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: strings.NewReader("old")}))
	r.put("k", "new")

	conn := r.dial(r.a)
	conn.Write(held)
	r.want("SlowDown", replyOf(http.ReadResponse(bufio.NewReader(conn), nil)))
	r.wantContent("k", "new")
}
