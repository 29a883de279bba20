package s3_test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"shoal/internal/flow"
	"shoal/internal/shed/shedtest"
)

func TestSheddingRefusesOnlyAFirstAttemptAtAPartAndOnlyIfAllowed(t *testing.T) {
	r := newRig(t)
	content := random(1 << 20)
	client := r.aws(r.a)
	upload := must(client.CreateMultipartUpload(r.Context(), &awss3.CreateMultipartUploadInput{Bucket: aws.String(bucket), Key: aws.String("key")}))
	const named, sdk, first = "Host: " + domain, "Amz-Sdk-Invocation-Id: id", "Amz-Sdk-Request: attempt=1; max=3"
	type exchange struct {
		name     string
		isPart   bool
		to       *frontend // nil means a
		headers  []string
		sent     int // of the body, before the front-end sheds
		outcome  string
		isClosed bool

		conn   net.Conn
		server *flow.Conn
		rest   string
	}
	exchanges := []*exchange{
		{name: "a first attempt", isPart: true, headers: []string{named, sdk, first}, sent: 100 << 10, outcome: "ServiceUnavailable", isClosed: true},
		{name: "one with no body yet", isPart: true, headers: []string{named, sdk, first}, outcome: "ServiceUnavailable", isClosed: true},
		{name: "one with the default options", to: r.b, isPart: true, headers: []string{named, sdk, first}, outcome: "200", isClosed: true},
		{name: "a retry", isPart: true, headers: []string{named, sdk, "Amz-Sdk-Request: attempt=2; max=3"}, outcome: "200", isClosed: true},
		{name: "the only attempt", isPart: true, headers: []string{named, sdk, "Amz-Sdk-Request: attempt=1; max=1"}, outcome: "200", isClosed: true},
		{name: "a part from no SDK", isPart: true, headers: []string{named}, outcome: "200", isClosed: true},
		{name: "a whole object", headers: []string{named, sdk, first}, outcome: "200", isClosed: true},
		{name: "a part for this very front-end", isPart: true, headers: []string{sdk, first}, outcome: "200"},
	}
	for i, e := range exchanges {
		target := "/bucket/whole"
		if e.isPart {
			target = fmt.Sprintf("/bucket/key?uploadId=%s&partNumber=%d", *upload.UploadId, i+1)
		}
		f := cmp.Or(e.to, r.a)
		var text strings.Builder
		r.request(f, "PUT", target, content, e.headers...).Write(&text)
		cut := text.Len() - len(content) + e.sent
		previous := f.conn.Load()
		e.conn, e.rest = r.dial(f), text.String()[cut:]
		e.conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(e.conn, text.String()[:cut])
		for f.conn.Load() == previous {
			time.Sleep(time.Millisecond)
		}
		e.server = f.conn.Load().(*flow.Conn)
	}

	shedtest.ShedAll(t, &r.a.shedder)
	shedtest.ShedAll(t, &r.b.shedder)
	for _, e := range exchanges {
		for e.isClosed && !e.server.Shed.IsLeaving() {
			time.Sleep(time.Millisecond)
		}
	}
	served := 0
	for _, e := range exchanges {
		if e.outcome == "200" {
			io.WriteString(e.conn, e.rest)
		}
		response, err := http.ReadResponse(bufio.NewReader(e.conn), nil)
		if got := replyOf(response, err); got.outcome != e.outcome || response.Close != e.isClosed {
			t.Fatalf("%s got %s: %+v", e.name, got.outcome, response)
		}
		if e.isPart && e.outcome == "200" {
			served++
		}
	}
	parts := must(client.ListParts(r.Context(), &awss3.ListPartsInput{Bucket: aws.String(bucket), Key: aws.String("key"), UploadId: upload.UploadId}))
	if len(parts.Parts) != served {
		t.Errorf("the upload has %d parts, and %d were acked", len(parts.Parts), served)
	}
	r.wantContent("whole", content)
}
