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

func TestSheddingRefusesADownloadOnlyIfAllowedAndNeverRedirectsIt(t *testing.T) {
	// This boto3 takes a redirection for one to Amazon.
	const named, boto, first = "Host: " + domain, "User-Agent: Boto3/1.24.59 Botocore/1.27.59", "Amz-Sdk-Request: attempt=1"
	for name, c := range map[string]struct {
		isForcible bool
		headers    []string
		outcome    string
	}{
		"boto3":                 {false, []string{named, boto, first}, "200"},
		"boto3, forcibly":       {true, []string{named, boto, first}, "ServiceUnavailable"},
		"its second attempt":    {true, []string{named, boto, "Amz-Sdk-Request: attempt=2"}, "200"},
		"another SDK":           {false, []string{named, first}, "200"},
		"another SDK, forcibly": {true, []string{named, first}, "ServiceUnavailable"},
		"no SDK, forcibly":      {true, []string{named}, "200"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			content, f := random(1<<20), r.b
			r.put("key", content)
			if c.isForcible {
				f = r.a
			}
			// The download waits for memory until its connection has been shed.
			holder := f.budget.Join("key "+r.root.ID, func(error) {})
			account, all := holder.Under(flow.Limit{}), f.budget.ClientLimit(flow.Downloads)
			if err := account.Acquire(t.Context(), flow.Downloads, all); err != nil {
				t.Fatal(err)
			}
			shedtest.ShedAll(t, &f.shedder)
			go func() {
				defer holder.Leave()
				defer account.Release(flow.Downloads, all)
				for t.Context().Err() == nil {
					if conn, _ := f.conn.Load().(*flow.Conn); conn != nil && conn.Shed.IsLeaving() {
						return
					}
					time.Sleep(time.Millisecond)
				}
			}()
			response, err := f.client.Transport.RoundTrip(r.request(f, "GET", "/bucket/key", "", c.headers...))
			got := replyOf(response, err)
			if got.outcome != c.outcome || !response.Close || (c.outcome == "200" && got.body != content) {
				t.Fatalf("it got %s: %+v", got.outcome, response)
			}
			if response.Header.Get("X-Amz-Bucket-Region") != "" {
				t.Errorf("it got the headers %v", response.Header)
			}
		})
	}
}

func TestAFrontendThatStandsAsideEndsAConnectionAfterASmallRequest(t *testing.T) {
	r := newRig(t)
	r.put("key", "small")
	closes := func(conn net.Conn, headers ...string) bool {
		conn.SetDeadline(time.Now().Add(time.Minute))
		r.request(r.b, "GET", "/bucket/key", "", headers...).Write(conn)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if got := replyOf(response, err); got.body != "small" {
			t.Fatalf("it got %s", got.outcome)
		}
		return response.Close
	}
	direct, named := r.dial(r.b), r.dial(r.b)
	closes(direct)
	closes(named) // Both have now been accepted.
	shedtest.StandAside(t, &r.b.shedder)
	for !closes(named, "Host: "+domain) {
		time.Sleep(100 * time.Millisecond)
	}
	if closes(direct) {
		t.Error("a client that has named this very front-end was let go")
	}
}
