package sigv4

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awssigner "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
)

// The signers of two SDKs are the oracles.

const keyID, secret, region = "SKEXAMPLE", "not a real secret", "eu-north-1"

var credentials = aws.Credentials{AccessKeyID: keyID, SecretAccessKey: secret}

func newRequest(t testing.TB, target string, body []byte) *http.Request {
	r, err := http.NewRequest(http.MethodPut, "http://shoal.test:9000"+target, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func asForS3(o *awssigner.SignerOptions) { o.DisableURIPathEscaping = true }

func signHeader(t testing.TB, r *http.Request, payload string, at time.Time) *http.Request {
	r.Header.Set("X-Amz-Content-Sha256", payload)
	if err := awssigner.NewSigner(asForS3).SignHTTP(t.Context(), credentials, r, payload, "s3", region, at); err != nil {
		t.Fatal(err)
	}
	return r
}

func presign(t testing.TB, target string, at time.Time) *http.Request {
	url, _, err := awssigner.NewSigner(asForS3).PresignHTTP(t.Context(), credentials, newRequest(t, target, nil), unsignedPayload, "s3", region, at)
	if err != nil {
		t.Fatal(err)
	}
	return newRequest(t, strings.TrimPrefix(url, "http://shoal.test:9000"), nil)
}

// onWire returns the two halves of r as a client sends them.
func onWire(t testing.TB, r *http.Request) (head string, body []byte) {
	var b bytes.Buffer
	if err := r.Write(&b); err != nil {
		t.Fatal(err)
	}
	whole := b.Bytes()
	received, err := http.ReadRequest(bufio.NewReader(&b))
	if err == nil {
		body, err = io.ReadAll(received.Body)
	}
	if err != nil {
		t.Fatal(err)
	}
	return string(whole[:bytes.Index(whole, []byte("\r\n\r\n"))+4]), body
}

// receive does what a server does.
func receive(head string, body io.Reader) (content []byte, trailer string, err error) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
	if err != nil {
		return nil, "", err
	}
	s, err := Parse(r, r.URL.Query())
	if err == nil {
		err = NewVerifier(region).Verify(&s, r, r.URL.Query(), secret, time.Now())
	}
	if err != nil {
		return nil, "", err
	}
	p, err := s.Payload(r, body)
	if err != nil {
		return nil, "", err
	}
	content, err = io.ReadAll(p)
	return content, p.Trailer("x-amz-checksum-crc32"), err
}

func TestAwkwardRequestsVerify(t *testing.T) {
	for _, target := range []string{
		"/", "/b/plain", "/b/a%20b%2Bc%25", "/b/%E6%97%A5%E6%9C%AC~", "/b//x/../y", "/b/spelled+by=curl",
		"/b?uploads", "/b?prefix=a%20b%2F&delimiter=%2F&a-b=1&a=2", "/b?x=2&x=1",
	} {
		r := newRequest(t, target, nil)
		r.Header["X-Amz-Meta-Spaces"] = []string{"a   b", "c"}
		separator := map[bool]string{false: "?", true: "&"}[strings.Contains(target, "?")]
		for _, r := range []*http.Request{
			signHeader(t, r, unsignedPayload, time.Now()),
			presign(t, target+separator+"X-Amz-Expires=60", time.Now()),
		} {
			head, _ := onWire(t, r)
			if _, _, err := receive(head, http.NoBody); err != nil {
				t.Errorf("%v: %v", r.URL, err)
			}
		}
	}
}

// A proxy that answers "Expect: 100-continue" itself does not pass that header on.
func TestASignedExpectHeaderMayHaveBeenTakenOut(t *testing.T) {
	r := newRequest(t, "/b/k", nil)
	r.Header.Set("Expect", "100-continue")
	r.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	head, _ := onWire(t, signAllHeaders(r))
	for _, head := range []string{head, strings.Replace(head, "Expect: 100-continue\r\n", "", 1)} {
		if _, _, err := receive(head, http.NoBody); err != nil {
			t.Errorf("%v:\n%s", err, head)
		}
	}
}

func TestASignedExpectHeaderThatWasTakenOutMayHaveHadACapital(t *testing.T) {
	r := newRequest(t, "/b/k", nil)
	r.Header.Set("Expect", "100-Continue")
	r.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	head, _ := onWire(t, signAllHeaders(r))
	if _, _, err := receive(strings.Replace(head, "Expect: 100-Continue\r\n", "", 1), http.NoBody); err != nil {
		t.Error(err)
	}
	if _, _, err := receive(strings.Replace(head, "100-Continue", "100-continue", 1), http.NoBody); !errors.Is(err, ErrMismatch) {
		t.Errorf("a header that has been changed gives %v", err)
	}
}

// signAllHeaders is for those that the SDK's signer leaves out. r must have no query.
func signAllHeaders(r *http.Request) *http.Request {
	stamp := time.Now().UTC().Format("20060102T150405Z")
	r.Header.Set("X-Amz-Date", stamp)
	r.Header.Set("Host", r.Host)
	var names, lines []string
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		names = append(names, strings.ToLower(name))
		lines = append(lines, strings.ToLower(name)+":"+r.Header.Get(name)+"\n")
	}
	signed, scope := strings.Join(names, ";"), stamp[:8]+"/"+region+"/s3/aws4_request"
	canonical := strings.Join([]string{r.Method, r.URL.Path, "", strings.Join(lines, ""), signed, unsignedPayload}, "\n")
	text := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", stamp, scope, sha256.Sum256([]byte(canonical)))
	key := []byte("AWS4" + secret)
	for _, step := range append(strings.Split(scope, "/"), text) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(step))
		key = mac.Sum(nil)
	}
	r.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", keyID, scope, signed, key))
	return r
}

func TestRefusals(t *testing.T) {
	now := time.Now()
	header := func(at time.Time) string {
		r := newRequest(t, "/b/k?partNumber=1", nil)
		r.Header.Set("X-Amz-Meta-A", "1")
		head, _ := onWire(t, signHeader(t, r, unsignedPayload, at))
		return head
	}
	url := func(expires string, at time.Time) string {
		head, _ := onWire(t, presign(t, "/b/k?X-Amz-Expires="+expires, at))
		return head
	}
	edit := func(head, old, new string) string { return strings.Replace(head, old, new, 1) }
	add := func(head, line string) string { return edit(head, "\r\n", "\r\n"+line+"\r\n") }

	for name, c := range map[string]struct {
		head string
		want error
	}{
		"unsigned":              {"GET / HTTP/1.1\r\nHost: h\r\n\r\n", ErrAnonymous},
		"version 2":             {add("GET / HTTP/1.1\r\nHost: h\r\n\r\n", "Authorization: AWS id:sig"), ErrScheme},
		"another method":        {edit(header(now), "PUT", "DELETE"), ErrMismatch},
		"another path":          {edit(header(now), "/b/k", "/b/j"), ErrMismatch},
		"another query":         {edit(header(now), "partNumber=1", "partNumber=2"), ErrMismatch},
		"another host":          {edit(header(now), "Host: ", "Host: b."), ErrMismatch},
		"another header":        {edit(header(now), "X-Amz-Meta-A: 1", "X-Amz-Meta-A: 2"), ErrMismatch},
		"a repeated header":     {add(header(now), "X-Amz-Meta-A: 1"), ErrMismatch},
		"another payload":       {edit(header(now), unsignedPayload, emptySHA256), ErrMismatch},
		"another region":        {edit(header(now), region, "us-west-2"), ErrRegion},
		"another service":       {edit(header(now), "/s3/", "/sts/"), ErrMalformed},
		"no signature":          {edit(header(now), "Signature=", "Sign="), ErrMalformed},
		"no date":               {edit(header(now), "X-Amz-Date", "X-Gone"), ErrNoDate},
		"host unsigned":         {edit(header(now), "host;", ""), ErrUnsignedHeader},
		"a name signed twice":   {edit(header(now), "host;", "host;x-amz-meta-a;"), ErrMalformed},
		"twice, in two cases":   {edit(header(now), "host;", "host;X-amz-Meta-a;"), ErrMalformed},
		"twice in a URL":        {edit(url("60", now), "SignedHeaders=host", "SignedHeaders=host%3Bhost"), ErrMalformedQuery},
		"replayed late":         {header(now.Add(-16 * time.Minute)), ErrSkewed},
		"from the future":       {header(now.Add(16 * time.Minute)), ErrSkewed},
		"URL expired":           {url("60", now.Add(-2*time.Minute)), ErrExpired},
		"URL post-dated":        {url("60", now.Add(time.Hour)), ErrExpired},
		"URL prolonged":         {edit(url("60", now), "Expires=60", "Expires=600"), ErrMismatch},
		"URL for over a week":   {url("604801", now), ErrMalformedQuery},
		"URL turned to copying": {add(url("60", now), "X-Amz-Copy-Source: /private/key"), ErrUnsignedHeader},
	} {
		if _, _, err := receive(c.head, http.NoBody); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

type closingHash struct{ hash.Hash }

func (closingHash) Close() {}

const trailingChecksum = "NhCmhg=="

// signedBodies returns content in each form whose bytes are signed.
func signedBodies(t testing.TB, content []byte) map[string]*http.Request {
	stream := func(trailer http.Header) *http.Request {
		r := newRequest(t, "/b/k", content)
		r.Trailer = trailer
		return miniosigner.StreamingSignV4(r, keyID, secret, "", region, int64(len(content)), time.Now().UTC(), closingHash{sha256.New()})
	}
	digest := sha256.Sum256(content)
	return map[string]*http.Request{
		"hashed":            signHeader(t, newRequest(t, "/b/k", content), hex.EncodeToString(digest[:]), time.Now()),
		signedChunks:        stream(nil),
		signedChunksTrailer: stream(http.Header{"X-Amz-Checksum-Crc32": {trailingChecksum}}),
	}
}

func TestSignedBodiesDecode(t *testing.T) {
	for _, size := range []int{1, 64 << 10, 200_000} {
		content := bytes.Repeat([]byte("\n"), size)
		for form, r := range signedBodies(t, content) {
			head, body := onWire(t, r)
			for _, in := range []io.Reader{iotest.OneByteReader(bytes.NewReader(body)), iotest.DataErrReader(bytes.NewReader(body))} {
				got, trailer, err := receive(head, in)
				if err != nil || !bytes.Equal(got, content) || (trailer == trailingChecksum) != (form == signedChunksTrailer) {
					t.Errorf("%s, %d bytes: got %d, trailer %q, %v", form, size, len(got), trailer, err)
				}
			}
		}
	}
}

// Damage anywhere must be refused, unless it is to white space that carries nothing.
func TestNoDamageGoesUnnoticed(t *testing.T) {
	content := []byte("the quick brown fox")
	for form, r := range signedBodies(t, content) {
		head, body := onWire(t, r)
		for i := range body {
			flipped := bytes.Clone(body)
			flipped[i] ^= 1
			if _, _, err := receive(head, bytes.NewReader(flipped)); err == nil {
				t.Errorf("%s: accepted a flip of byte %d of %q", form, i, body)
			}
			if _, _, err := receive(head, bytes.NewReader(body[:i])); err == nil && len(bytes.TrimSpace(body[i:])) > 0 {
				t.Errorf("%s: accepted the first %d bytes of %q", form, i, body)
			}
		}
	}
}

func TestChunksCannotBeReordered(t *testing.T) {
	content := append(bytes.Repeat([]byte("a"), 64<<10), bytes.Repeat([]byte("b"), 64<<10)...)
	head, body := onWire(t, signedBodies(t, content)[signedChunks])
	n := bytes.LastIndex(body, []byte("10000;chunk"))
	swapped := bytes.Join([][]byte{body[n : 2*n], body[:n], body[2*n:]}, nil)
	if _, _, err := receive(head, bytes.NewReader(swapped)); !errors.Is(err, ErrMismatch) {
		t.Errorf("got %v, want %v", err, ErrMismatch)
	}
}

func unsignedChunksHead(t testing.TB, length string) string {
	r := newRequest(t, "/b/k", nil)
	r.Header.Set("X-Amz-Decoded-Content-Length", length)
	head, _ := onWire(t, signHeader(t, r, unsignedChunksTrailer, time.Now()))
	return head
}

func TestUnsignedChunks(t *testing.T) {
	head := unsignedChunksHead(t, "5")
	for body, whole := range map[string]bool{
		"5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n":             true,
		"1\r\nh\r\n4\r\nello\r\n0\r\nx-amz-checksum-crc32: NhCmhg==\n\r\n\r\n": true,
		"5\r\nhello\r\n":                                    false,
		"4\r\nhell\r\n0\r\n\r\n":                            false,
		"4\r\nhello\r\n0\r\n\r\n":                           false,
		"6\r\nhello!\r\n0\r\n\r\n":                          false,
		"-5\r\nhello\r\n0\r\n\r\n":                          false,
		"5\r\nhello\r\n0\r\n" + strings.Repeat("a:b\n", 99): false,
		strings.Repeat("0", 1<<20):                          false,
	} {
		got, trailer, err := receive(head, strings.NewReader(body))
		if whole && (err != nil || string(got) != "hello" || trailer != trailingChecksum) || !whole && !errors.Is(err, ErrFraming) {
			t.Errorf("%.60q: got %q, trailer %q, %v", body, got, trailer, err)
		}
	}
}

func FuzzChunks(f *testing.F) {
	head := unsignedChunksHead(f, "5")
	f.Add("5\r\nhello\r\n0\r\na:b\r\n\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		if got, _, err := receive(head, strings.NewReader(body)); err == nil && len(got) != 5 {
			t.Errorf("accepted %d bytes", len(got))
		}
	})
}

func FuzzRequest(f *testing.F) {
	signed := signedBodies(f, []byte("hello"))
	signed["presigned"] = presign(f, "/b/k?X-Amz-Expires=60", time.Now())
	for _, r := range signed {
		head, body := onWire(f, r)
		f.Add(head, body)
	}
	f.Fuzz(func(_ *testing.T, head string, body []byte) { receive(head, bytes.NewReader(body)) })
}

func BenchmarkVerify(b *testing.B) {
	r := signHeader(b, newRequest(b, "/checkpoints/step-1000/rank-00042.pt", nil), unsignedPayload, time.Now())
	v, now := NewVerifier(region), time.Now()
	b.ReportAllocs()
	for b.Loop() {
		s, err := Parse(r, nil)
		if err != nil || v.Verify(&s, r, nil, secret, now) != nil {
			b.Fatal("refused")
		}
	}
}
