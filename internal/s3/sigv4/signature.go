// Package sigv4 verifies requests that are signed with AWS Signature Version 4,
// in a header or in the URL, and decodes and verifies their bodies. It also
// accepts URLs that are presigned with version 2.
//
// The steps are Parse, which tells whose secret is needed; Verifier.Verify; and
// Signature.Payload, whose reader ends cleanly only if the body is the signed one.
package sigv4

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The reasons to refuse a request. Their texts are meant for the client.
var (
	ErrAnonymous      = errors.New("the request is not signed")
	ErrScheme         = errors.New("this authorization mechanism is not supported; use " + algorithm)
	ErrMalformed      = errors.New("the authorization header is malformed")
	ErrMalformedQuery = errors.New("the authorization parameters are malformed")
	ErrNoDate         = errors.New("a signed request needs a valid Date or x-amz-date header")
	ErrRegion         = errors.New("the signature is for another region")
	ErrSkewed         = errors.New("the request's time is too far from the server's")
	ErrExpired        = errors.New("the request has expired, or is not valid yet")
	ErrUnsignedHeader = errors.New("a header that must be signed is not")
	ErrMismatch       = errors.New("the signature does not match; check the secret key and the signing method")
	ErrPayloadForm    = errors.New("x-amz-content-sha256 must be a SHA-256 in hex, UNSIGNED-PAYLOAD, or a supported STREAMING form")
	ErrPayloadHash    = errors.New("the body does not match x-amz-content-sha256")
	ErrFraming        = errors.New("the aws-chunked body is malformed or incomplete")
)

const (
	algorithm   = "AWS4-HMAC-SHA256"
	scopeSuffix = "/s3/aws4_request"
	stampLayout = "20060102T150405Z"
	dayLength   = len("20060102")

	maxSignedHeaders = 1024

	// MaxSkew is how far the date of a signature may be from the clock, either way.
	MaxSkew     = 15 * time.Minute
	maxLifetime = 7 * 24 * time.Hour // of a presigned URL
)

// A Signature is what a request claims about itself.
type Signature struct {
	KeyID string
	// Presigned says that the signature came in the URL.
	Presigned bool
	// HostBucket must be set before Verify, if the request names its bucket by its host.
	HostBucket string

	// A signature of version 2 has only a stamp, a time, which is when it expires, and a value.
	isVersion2 bool

	scope    string // day/region/s3/aws4_request
	stamp    string // time, in stampLayout
	time     time.Time
	lifetime time.Duration // if Presigned
	headers  string        // the names that are signed, separated by ";"
	payload  string        // the body's hash, or the form that it takes
	value    string        // in hex
	key      *signingKey   // set by Verify
}

// Parse finds the signature of r, whose parsed query is given.
func Parse(r *http.Request, query url.Values) (Signature, error) {
	authorization := first(r.Header, "Authorization")
	switch inURL := query.Has("X-Amz-Algorithm"); {
	case authorization != "" && inURL:
		return Signature{}, fmt.Errorf("%w: the request is signed twice", ErrMalformedQuery)
	case authorization != "":
		return parseHeader(r.Header, authorization)
	case inURL:
		return parseQuery(r.Header, query)
	case query.Has("AWSAccessKeyId"):
		return parseVersion2(query)
	}
	return Signature{}, ErrAnonymous
}

func parseHeader(h http.Header, authorization string) (Signature, error) {
	fields, ok := strings.CutPrefix(authorization, algorithm+" ")
	if !ok {
		return Signature{}, ErrScheme
	}
	s := Signature{stamp: first(h, "X-Amz-Date"), payload: first(h, "X-Amz-Content-Sha256")}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			s.KeyID, s.scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			s.headers = value
		case "Signature":
			s.value = value
		}
	}
	if s.stamp == "" {
		s.stamp = stampOf(first(h, "Date"))
	}
	if !s.parseStamp() {
		return Signature{}, ErrNoDate
	}
	if s.payload == "" {
		return Signature{}, ErrPayloadForm
	}
	return s, s.checkComplete(ErrMalformed)
}

func parseQuery(h http.Header, query url.Values) (Signature, error) {
	if query.Get("X-Amz-Algorithm") != algorithm {
		return Signature{}, ErrScheme
	}
	s := Signature{
		Presigned: true,
		stamp:     query.Get("X-Amz-Date"),
		headers:   query.Get("X-Amz-SignedHeaders"),
		value:     query.Get("X-Amz-Signature"),
		payload:   unsignedPayload,
	}
	s.KeyID, s.scope, _ = strings.Cut(query.Get("X-Amz-Credential"), "/")
	if hash := query.Get("X-Amz-Content-Sha256"); hash != "" {
		s.payload = hash
	} else if strings.Contains(s.headers, "x-amz-content-sha256") {
		s.payload = first(h, "X-Amz-Content-Sha256")
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	if s.lifetime = time.Duration(seconds) * time.Second; err != nil || s.lifetime > maxLifetime {
		return Signature{}, fmt.Errorf("%w: X-Amz-Expires must be a number of seconds, a week at most", ErrMalformedQuery)
	}
	if !s.parseStamp() {
		return Signature{}, fmt.Errorf("%w: X-Amz-Date must look like %s", ErrMalformedQuery, stampLayout)
	}
	return s, s.checkComplete(ErrMalformedQuery)
}

// stampOf converts the value of a Date header, or returns "".
func stampOf(date string) string {
	for _, layout := range []string{http.TimeFormat, time.RFC1123Z, stampLayout} {
		if t, err := time.Parse(layout, date); err == nil {
			return t.UTC().Format(stampLayout)
		}
	}
	return ""
}

func (s *Signature) parseStamp() bool {
	var err error
	s.time, err = time.Parse(stampLayout, s.stamp)
	return err == nil
}

func (s *Signature) checkComplete(malformed error) error {
	day, rest, _ := strings.Cut(s.scope, "/")
	switch {
	case s.KeyID == "" || s.headers == "" || s.value == "":
		return fmt.Errorf("%w: it needs a credential, signed headers and a signature", malformed)
	case day != s.stamp[:dayLength] || !strings.HasSuffix(rest, scopeSuffix):
		return fmt.Errorf("%w: the credential must be KEY/%s/REGION%s", malformed, s.stamp[:dayLength], scopeSuffix)
	case strings.Count(s.headers, ";") >= maxSignedHeaders:
		return fmt.Errorf("%w: it signs more than %d headers", malformed, maxSignedHeaders)
	case repeatsAName(s.headers):
		return fmt.Errorf("%w: it signs a header twice", malformed)
	}
	return nil
}

// repeatsAName reports whether a list of signed headers names one twice, in any case.
// The text to sign has a header's value for each mention, so a short request could
// make it gigabytes long, before anything shows that the client knows the secret.
func repeatsAName(headers string) bool {
	names := make([]string, 0, 16)
	for name := range strings.SplitSeq(strings.ToLower(headers), ";") {
		names = append(names, name)
	}
	slices.Sort(names)
	return len(slices.Compact(names)) < len(names)
}

func (s *Signature) region() string { return s.scope[dayLength+1 : len(s.scope)-len(scopeSuffix)] }

func (s *Signature) checkTime(now time.Time) error {
	switch age := now.Sub(s.time); {
	case s.Presigned && (age < -MaxSkew || age > s.lifetime):
		return ErrExpired
	case !s.Presigned && age.Abs() > MaxSkew:
		return ErrSkewed
	}
	return nil
}

// first is h.Get for a name that is already canonical.
func first(h http.Header, name string) string {
	if values := h[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}
