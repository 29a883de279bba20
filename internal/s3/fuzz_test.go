package s3

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"shoal/internal/s3/sigv4"
)

// parseAll takes a request through the parsers that come before its operation, whatever each says of it.
func parseAll(query, name, value string) {
	given := &http.Request{
		Method: "PUT", URL: &url.URL{Path: "/bucket/k", RawQuery: query},
		Header: http.Header{http.CanonicalHeaderKey(name): {value}},
	}
	r := &request{handler: new(handler), http: given}
	if r.parseTarget() != nil {
		return
	}
	r.subresource = r.findSubresource()
	r.operation = r.route()
	if signature, err := sigv4.Parse(given, r.query); err == nil {
		sigv4.NewVerifier(defaultRegion).Verify(&signature, given, r.query, "secret", time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
		if body, err := signature.Payload(given, strings.NewReader("")); err == nil {
			io.Copy(io.Discard, body)
		}
	}
	r.findAttempt()
	r.lowerHoistedHeaders()
	r.checkFields()
	r.claimedChecksum()
}

// signatures are the beginnings of queries that get as far as the comparison of a signature.
var signatures = []string{
	"",
	"AWSAccessKeyId=k&Signature=s&Expires=1767225700&",
	"X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=k/20260101/us-east-1/s3/aws4_request&X-Amz-Date=20260101T000000Z" +
		"&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=s&",
}

func FuzzFields(f *testing.F) {
	for _, signature := range signatures {
		f.Add(signature+"x-amz-meta-a=b", "If-Match", `"a", W/"b"`)
	}
	f.Add("", "Authorization", "AWS4-HMAC-SHA256 Credential=k/20260101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=s")
	f.Fuzz(func(_ *testing.T, query, name, value string) { parseAll(query, name, value) })
}

// The bytes that are allocated stand for the work, since a busy machine does not change them.
func TestParsersDoWorkInProportionToARequest(t *testing.T) {
	const seed, rounds, length, mostPerByte = 1, 300, 20_000, 200
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func(among ...string) string { return among[random.IntN(len(among))] }
	long := func() string {
		pieces := []string{"-", "a", ",", ";", " ", "\"", "=", "&", "/", "%", "\u212a", "x-amz-", "acl"}
		unit := pick(pieces...) + pick(pick(pieces...), "")
		return strings.Repeat(unit, length/len(unit))
	}
	for round := range rounds {
		name := pick("x-amz-", "x-amz-meta-", "x-amz-checksum-", "If-", "If-Match", "Authorization", "Amz-Sdk-Request", "response-expires")
		value := pick("", "AWS4-HMAC-SHA256 SignedHeaders=") + long()
		if random.IntN(2) == 0 {
			name, value = name+long(), "1"
		}
		query := pick(signatures...)
		if random.IntN(2) == 0 {
			query, name, value = query+url.QueryEscape(name)+"="+url.QueryEscape(value), "Accept", ""
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		parseAll(query, name, value)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > mostPerByte*length {
			t.Fatalf("seed %d, round %d: %d bytes were allocated for ?%.300s and %.40s: %.40s", seed, round, used, query, name, value)
		}
	}
}
