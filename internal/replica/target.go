package replica

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A Target says where copies are kept, and how to get there.
type Target struct {
	// URL is s3://BUCKET/PREFIX, with no slash at its end.
	URL      string `json:"url"`
	Endpoint string `json:"endpoint"`
	Region   string `json:"region,omitempty"`

	accessKey, secretKey, sessionToken string
}

// maxURL keeps a replica's record within its bounds.
const maxURL = 255

// CleanURL checks a URL, and returns the form that a Target has.
func CleanURL(text string) (string, error) {
	rest, isS3 := strings.CutPrefix(strings.TrimRight(text, "/"), "s3://")
	for part := range strings.SplitSeq(rest, "/") {
		isS3 = isS3 && part != "" && part != "." && part != ".."
	}
	if bucket, _, _ := strings.Cut(rest, "/"); !isS3 || strings.ContainsAny(bucket, ":@") || len(text) > maxURL {
		// It is not repeated, since it may have a secret in it.
		return "", fmt.Errorf("the URL must be s3://BUCKET/PREFIX, in at most %d bytes", maxURL)
	}
	return "s3://" + rest, nil
}

// TargetFrom completes a URL with the variables that AWS's own tools read. getenv is os.Getenv, but for tests.
//
// Unlike those tools it has no default for the endpoint, and no other source of keys, such as a profile or
// the machine's own role. A variable that was forgotten must not send a lab's files to somebody else's store.
func TargetFrom(text string, getenv func(string) string) (t Target, err error) {
	t = Target{
		Endpoint:  strings.TrimRight(cmp.Or(getenv("AWS_ENDPOINT_URL_S3"), getenv("AWS_ENDPOINT_URL")), "/"),
		Region:    cmp.Or(getenv("AWS_REGION"), getenv("AWS_DEFAULT_REGION")),
		accessKey: getenv("AWS_ACCESS_KEY_ID"), secretKey: getenv("AWS_SECRET_ACCESS_KEY"), sessionToken: getenv("AWS_SESSION_TOKEN"),
	}
	if t.URL, err = CleanURL(text); err != nil {
		return Target{}, err
	}
	if _, err := t.parseEndpoint(); err != nil {
		return Target{}, err
	}
	if t.accessKey == "" || t.secretKey == "" {
		return Target{}, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to a key of the store")
	}
	return t, nil
}

// parseEndpoint refuses all but a scheme and a host, since status shows the endpoint, and the rest might be a secret.
func (t Target) parseEndpoint() (*url.URL, error) {
	u, err := url.Parse(t.Endpoint)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || t.Endpoint != u.Scheme+"://"+u.Host {
		return nil, errors.New("set AWS_ENDPOINT_URL to the store's address, as http://HOST:PORT or https://HOST:PORT")
	}
	return u, nil
}

// series is the same for each start at one place, so that the first run into a store that has been emptied deletes the old snapshot.
func (t Target) series() string {
	return fmt.Sprintf("%08x", uint32(xxhash.Sum64String(t.Endpoint+" "+t.URL)))
}

// String leaves out the secrets.
func (t Target) String() string { return t.URL }

// redact takes the keys out of what a store has said, since some repeat the request in their errors.
func (t Target) redact(text string) string {
	for _, secret := range []string{t.sessionToken, t.secretKey, t.accessKey} {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "[key]")
		}
	}
	return text
}
