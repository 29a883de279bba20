package s3client

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"time"
)

const algorithm = "AWS4-HMAC-SHA256"

// signer signs with SigV4. It serves one connection, and reuses its buffers.
type signer struct {
	config *Config
	second int64
	stamp  string    // that second, as x-amz-date
	scope  string    // its day, region and service
	mac    hash.Hash // keyed for that scope
	fields []Field
	names  []byte
	text   []byte
}

// appendHead appends the request line and the signed headers.
func (s *signer) appendHead(head []byte, host string, req *Request, now time.Time) []byte {
	s.setTime(now)
	payload := "UNSIGNED-PAYLOAD"
	if s.config.SignPayload && req.Stream == nil {
		sum := sha256.Sum256(req.Body)
		payload = hex.EncodeToString(sum[:])
	}

	// What is sent is already canonical, so each part goes to both.
	head = join(head, req.Method, " ")
	start := len(head)
	head = appendEscaped(append(head, '/'), req.Bucket, false)
	if req.Key != "" {
		head = appendEscaped(append(head, '/'), req.Key, true)
	}
	text := append(append(join(s.text[:0], req.Method, "\n"), head[start:]...), '\n')
	start = len(head) + 1
	for i, param := range s.sorted(req.Query) {
		head = appendEscaped(append(head, "?&"[min(i, 1)]), param.Name, false)
		head = appendEscaped(append(head, '='), param.Value, false)
	}
	text = append(append(text, head[min(start, len(head)):]...), '\n')
	head = append(head, " HTTP/1.1\r\n"...)

	s.names = s.names[:0]
	for _, f := range s.sorted(req.Header, Field{"host", host}, Field{"x-amz-content-sha256", payload}, Field{"x-amz-date", s.stamp}) {
		head = join(head, f.Name, ": ", f.Value, "\r\n")
		text = join(text, f.Name, ":", f.Value, "\n")
		s.names = join(s.names, ";", f.Name)
	}
	names := s.names[1:]
	sum := sha256.Sum256(join(append(append(text, '\n'), names...), "\n", payload))

	s.text = hex.AppendEncode(join(text[:0], algorithm, "\n", s.stamp, "\n", s.scope, "\n"), sum[:])
	s.mac.Reset()
	s.mac.Write(s.text)
	head = join(head, "authorization: ", algorithm, " Credential=", s.config.AccessKey, "/", s.scope, ", SignedHeaders=")
	head = hex.AppendEncode(join(append(head, names...), ", Signature="), s.mac.Sum(s.text[:0]))
	return append(head, "\r\n"...)
}

func (s *signer) setTime(now time.Time) {
	if now.Unix() == s.second {
		return
	}
	s.second, s.stamp = now.Unix(), now.UTC().Format("20060102T150405Z")
	day := s.stamp[:len("20060102")]
	if strings.HasPrefix(s.scope, day) {
		return
	}
	scope := []string{day, s.config.Region, "s3", "aws4_request"}
	s.scope = strings.Join(scope, "/")
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.config.SecretKey))
	for _, part := range scope {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

// sorted returns the fields by name, in a slice that the next call reuses.
func (s *signer) sorted(fields []Field, more ...Field) []Field {
	s.fields = append(append(s.fields[:0], fields...), more...)
	slices.SortFunc(s.fields, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	return s.fields
}

func join(to []byte, parts ...string) []byte {
	for _, part := range parts {
		to = append(to, part...)
	}
	return to
}

func appendEscaped(to []byte, s string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for _, b := range []byte(s) {
		switch {
		case 'a' <= b && b <= 'z', 'A' <= b && b <= 'Z', '0' <= b && b <= '9',
			b == '-', b == '.', b == '_', b == '~', b == '/' && keepSlash:
			to = append(to, b)
		default:
			to = append(to, '%', digits[b>>4], digits[b&15])
		}
	}
	return to
}
